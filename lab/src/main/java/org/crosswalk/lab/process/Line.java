package org.crosswalk.lab.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * A TCP relay on loopback, through which one peer dials another. While a direction is cut, nothing passes that way, not
 * even a close, so the peers meet the same silence as in a real partition.
 */
public final class Line implements AutoCloseable {
    private static final int LOOK_EVERY_MS = 10;

    private final ServerSocket listener;
    private final String targetHost;
    private final int targetPort;
    private final BooleanSupplier cutOutward;
    private final BooleanSupplier cutBack;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    public Line(String targetHost, int targetPort, BooleanSupplier cutOutward, BooleanSupplier cutBack)
            throws IOException {
        this.listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        this.targetHost = targetHost;
        this.targetPort = targetPort;
        this.cutOutward = cutOutward;
        this.cutBack = cutBack;
        Thread.startVirtualThread(this::accept);
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void accept() {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> relay(caller));
            }
        } catch (IOException _) {
            // The line was closed.
        }
    }

    private void relay(Socket caller) {
        sockets.add(caller);
        try (caller;
                Socket target = new Socket(targetHost, targetPort)) {
            Thread.startVirtualThread(() -> pump(target, caller, cutBack));
            pump(caller, target, cutOutward);
        } catch (IOException _) {
            // The target is down, which the caller learns from the close.
        }
        sockets.remove(caller);
    }

    private void pump(Socket from, Socket to, BooleanSupplier cut) {
        byte[] buffer = new byte[16 << 10];
        try (to) {
            to.setTcpNoDelay(true);
            for (int length = 0; length >= 0; ) {
                to.getOutputStream().write(buffer, 0, length);
                length = readOrEnd(from, buffer);
                while (cut.getAsBoolean() && !listener.isClosed()) {
                    Patience.sleep(LOOK_EVERY_MS);
                }
            }
        } catch (IOException _) {
            // The receiver has gone, which the pump of the other direction passes on.
        }
    }

    private static int readOrEnd(Socket from, byte[] buffer) {
        try {
            return from.getInputStream().read(buffer);
        } catch (IOException _) {
            return -1;
        }
    }
}
