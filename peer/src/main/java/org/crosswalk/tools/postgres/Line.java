package org.crosswalk.tools.postgres;

import com.google.common.collect.Comparators;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.input.ProxyInputStream;

/** The socket of one connection, which knows when bytes have last moved on it. The driver loads its factory by name, so that is public. */
public final class Line {
    private static final ScopedValue<Line> BEING_OPENED = ScopedValue.newInstance();
    private static final int BYTES_A_WRITE = 8 << 10;

    /** What has been written may lie in buffers on the way, where nothing shows how it moves. It is given the time that a slow line needs. */
    private static final long SLOWEST_BYTES_A_SECOND = 16_000;

    private static final Duration MOST_TIME_IN_BUFFERS = Duration.ofMinutes(4);

    private volatile long dueNs = System.nanoTime();
    private volatile long usedNs = dueNs;
    private volatile Runnable afterARead = () -> {};

    /** For how long so many bytes may be on their way after they were written. */
    static Duration timeInBuffers(long bytes) {
        return Comparators.min(Duration.ofSeconds(bytes).dividedBy(SLOWEST_BYTES_A_SECOND), MOST_TIME_IN_BUFFERS);
    }

    /** The first connection that this opens is the line's. */
    Connection open(Database database, Map<String, String> driverOptions) throws SQLException {
        Map<String, String> options = new HashMap<>(driverOptions);
        options.put("socketFactory", Sockets.class.getName());
        return ScopedValue.where(BEING_OPENED, this).call(() -> database.connectDirectly(options));
    }

    /** For how long nothing has moved. It is negative while bytes may still be on their way out. */
    Duration silence() {
        return Duration.ofNanos(System.nanoTime() - dueNs);
    }

    /** How long ago the driver began to read or write. */
    Duration idleness() {
        return Duration.ofNanos(System.nanoTime() - usedNs);
    }

    /** It runs in the reading thread, also amid one of the server's messages. */
    void afterEachRead(Runnable action) {
        afterARead = action;
    }

    private void noteRead() {
        dueNs = System.nanoTime();
        afterARead.run();
    }

    /** A few bytes fit into the buffer also if the line is dead, so they are no sign of life. */
    private void noteWritten(int bytes) {
        long nowNs = System.nanoTime();
        long fromNs = bytes == BYTES_A_WRITE && nowNs - dueNs > 0 ? nowNs : dueNs;
        dueNs = nowNs + Math.min(fromNs - nowNs + timeInBuffers(bytes).toNanos(), MOST_TIME_IN_BUFFERS.toNanos());
    }

    /** Makes the socket of the line that is being opened. */
    public static final class Sockets extends UnconnectedSockets {
        private final Line line = BEING_OPENED.get();

        @Override
        public Socket createSocket() {
            return new Socket() {
                @Override
                public InputStream getInputStream() throws IOException {
                    return line.watched(super.getInputStream());
                }

                @Override
                public OutputStream getOutputStream() throws IOException {
                    return line.watched(super.getOutputStream());
                }
            };
        }
    }

    private InputStream watched(InputStream stream) {
        return new ProxyInputStream(stream) {
            @Override
            protected void beforeRead(int bytes) {
                usedNs = System.nanoTime();
            }

            @Override
            protected void afterRead(int bytes) {
                noteRead();
            }
        };
    }

    private OutputStream watched(OutputStream stream) {
        return new FilterOutputStream(stream) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int done = 0; done < length; done += BYTES_A_WRITE) {
                    int count = Math.min(BYTES_A_WRITE, length - done);
                    usedNs = System.nanoTime();
                    out.write(bytes, offset + done, count);
                    noteWritten(count);
                }
            }
        };
    }
}
