package org.crosswalk.tools.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGConnection;
import org.postgresql.ssl.LibPQFactory;

/**
 * Finds the time zone that a session has if it asks for none, as those of psql do.
 *
 * <p>The driver always asks for the JVM's zone when it signs in, and from then on only a superuser can read the server's. So one connection
 * signs in through sockets that give this request another name. The driver loads their factories by name, so those are public.
 */
public final class ServerZone {
    private static final String REQUEST = "\0TimeZone\0";

    /** It is as long, so the message keeps its length. PostgreSQL takes any name with a dot, and gives it no meaning. */
    private static final String NO_REQUEST = "\0jvm.zone\0";

    private ServerZone() {}

    static String of(Database database) throws SQLException {
        try (Connection connection =
                database.connect(Map.of("socketFactory", Plain.class.getName(), "sslfactory", Tls.class.getName()))) {
            return Objects.requireNonNull(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"));
        }
    }

    /** The driver writes its first message in one piece. */
    private static OutputStream withoutTheRequest(OutputStream stream) {
        return new FilterOutputStream(stream) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(new String(bytes, offset, length, ISO_8859_1)
                        .replace(REQUEST, NO_REQUEST)
                        .getBytes(ISO_8859_1));
            }
        };
    }

    /** For a connection with TLS. It checks the server as the driver's own does. */
    public static final class Tls extends LibPQFactory {
        public Tls(Properties options) throws SQLException {
            super(options);
        }

        @Override
        public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
            return new ForwardingTlsSocket((SSLSocket) super.createSocket(plain, host, port, autoClose)) {
                @Override
                public OutputStream getOutputStream() throws IOException {
                    return withoutTheRequest(super.getOutputStream());
                }
            };
        }
    }

    /** For a connection without TLS. */
    public static final class Plain extends UnconnectedSockets {
        @Override
        public Socket createSocket() {
            return new Socket() {
                @Override
                public OutputStream getOutputStream() throws IOException {
                    return withoutTheRequest(super.getOutputStream());
                }
            };
        }
    }
}
