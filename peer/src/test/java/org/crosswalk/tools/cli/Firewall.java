package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Passes connections on to a port of the loopback address, and can forget those that it has without telling either end. */
final class Firewall implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile int forgettings;
    private volatile int bytesASecond = Integer.MAX_VALUE;
    private volatile String fatalWords = "";
    private volatile Map.Entry<String, Integer> laterRate = Map.entry("", Integer.MAX_VALUE);

    Firewall(int target) throws IOException {
        Thread.ofVirtual().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), target);
                    sockets.addAll(List.of(client, server));
                    int era = forgettings;
                    Thread.ofVirtual().start(() -> pass(client, server, era));
                    Thread.ofVirtual().start(() -> pass(server, client, era));
                }
            } catch (IOException _) {
                // It has been closed.
            }
        });
    }

    private void pass(Socket from, Socket to, int era) {
        byte[] bytes = new byte[8 << 10];
        try {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            for (int count = in.read(bytes); era == forgettings; count = in.read(bytes)) {
                if (count < 0) {
                    to.close();
                    return;
                }
                int fatal = fatalWords.isEmpty() ? -1 : new String(bytes, 0, count, ISO_8859_1).indexOf(fatalWords);
                if (fatal >= 0) {
                    fatalWords = "";
                    forgetAll();
                    to.getOutputStream().write(bytes, 0, fatal);
                    return;
                }
                if (!laterRate.getKey().isEmpty()
                        && new String(bytes, 0, count, ISO_8859_1).contains(laterRate.getKey())) {
                    slowDownTo(laterRate.getValue());
                }
                to.getOutputStream().write(bytes, 0, count);
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(count) / bytesASecond);
            }
        } catch (IOException _) {
            // The other direction has closed both.
        }
    }

    int port() {
        return listener.getLocalPort();
    }

    void slowDownTo(int rate) {
        bytesASecond = rate;
    }

    void slowDownAfter(String words, int rate) {
        laterRate = Map.entry(words, rate);
    }

    /** Once these words come, it passes on what stands before them, and forgets all. */
    void forgetAllAt(String words) {
        fatalWords = words;
    }

    synchronized void forgetAll() {
        forgettings++;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
