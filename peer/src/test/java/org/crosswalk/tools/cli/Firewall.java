package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes connections on to a port of the loopback address, and can forget those that it has without telling either end. */
final class Firewall implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile int forgettings;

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
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // The other direction has closed both.
        }
    }

    int port() {
        return listener.getLocalPort();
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
