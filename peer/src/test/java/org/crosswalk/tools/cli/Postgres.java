package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Strings;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.crosswalk.host.process.TestNetwork;

/** A real PostgreSQL on the loopback address. Its superuser is trusted, and every other role needs a password. */
final class Postgres implements AutoCloseable {
    /** PostgreSQL refuses to run as root. */
    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

    final int port = TestNetwork.freePort();

    private final Path programs;
    private final Path data;

    /** @param folder an empty one, whose parents every user may pass through */
    Postgres(Path folder) throws IOException, InterruptedException {
        Optional<Path> found = findPrograms();
        assumeTrue(found.isPresent() || System.getenv("CI") != null, "PostgreSQL is not installed");
        programs = found.orElseThrow(() -> new AssertionError("CI needs PostgreSQL"))
                .resolve("initdb")
                .toRealPath()
                .resolveSibling(".");
        data = folder.resolve("data");
        if (IS_ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        server("initdb", "-U", "admin", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync");
        Files.writeString(
                data.resolve("pg_hba.conf"),
                "host all admin 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n");
        start();
    }

    /** Also after {@link #close}, which is a crash. */
    void start() throws IOException, InterruptedException {
        String settings = "-h 127.0.0.1 -p " + port + " -c unix_socket_directories= -c fsync=off -c wal_level=logical";
        server(
                "pg_ctl",
                "start",
                "-w",
                "-o",
                settings,
                "-l",
                data.resolveSibling("log").toString());
    }

    /** From now on, all but the superuser need TLS. Gives the server's certificate. */
    Path requireTls() throws IOException, InterruptedException {
        Path certificate = data.resolve("server.crt");
        String request =
                "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1";
        run(
                asOwner(("openssl " + request).split(" ")),
                "-keyout",
                data.resolve("server.key").toString(),
                "-out",
                certificate.toString());
        Files.writeString(
                data.resolve("pg_hba.conf"),
                "host all admin 127.0.0.1/32 trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n");
        Files.writeString(data.resolve("postgresql.auto.conf"), "ssl = on\n");
        close();
        start();
        return certificate;
    }

    /** Starts PgBouncer before this server, with one server process for each database, lent for a transaction at a time. The caller ends it. */
    Process startPool(int poolPort) throws IOException {
        Optional<Path> program = Stream.of((System.getenv("PATH") + ":/usr/sbin").split(File.pathSeparator))
                .map(folder -> Path.of(folder, "pgbouncer"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent() || System.getenv("CI") != null, "PgBouncer is not installed");
        Path settings = Files.writeString(data.resolveSibling("pool.ini"), """
                [databases]
                * = host=127.0.0.1 port=%d user=admin
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = any
                pool_mode = transaction
                default_pool_size = 1
                ignore_startup_parameters = extra_float_digits
                """.formatted(port, poolPort));
        return new ProcessBuilder(asOwner(program.orElseThrow().toString(), "-q", settings.toString())).start();
    }

    static boolean isListening(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Debian keeps them off the path. */
    private static Optional<Path> findPrograms() {
        File[] versions = new File("/usr/lib/postgresql").listFiles();
        return Stream.concat(
                        Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .map(Path::of),
                        Stream.ofNullable(versions)
                                .flatMap(Stream::of)
                                .map(version -> version.toPath().resolve("bin")))
                .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
                .findFirst();
    }

    String url(String user) {
        return "postgresql://" + user + "@127.0.0.1:" + port + "/postgres";
    }

    /** Gives their rows, as psql prints them. */
    String sql(String database, String statements) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Connection connection = connect(database);
                Statement statement = connection.createStatement()) {
            for (boolean hasRows = statement.execute(statements);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                for (ResultSet rows = statement.getResultSet(); hasRows && rows.next(); ) {
                    StringJoiner line = new StringJoiner("|");
                    for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                        line.add(Strings.nullToEmpty(rows.getString(i)));
                    }
                    lines.add(line.toString());
                }
            }
        }
        return String.join("\n", lines);
    }

    /** Runs psql or pg_dump, and gives what it prints. */
    String client(String program, String... arguments) throws IOException, InterruptedException {
        return run(List.of(programs.resolve(program).toString(), "-d", url("admin")), arguments);
    }

    Connection connect() throws SQLException {
        return connect("postgres");
    }

    Connection connect(String database) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=admin&sslmode=disable");
    }

    /** Tells whether it was acknowledged. */
    boolean tryStatement(String sql) {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    private void server(String program, String... arguments) throws IOException, InterruptedException {
        run(asOwner(programs.resolve(program).toString(), "-D", data.toString()), arguments);
    }

    private static List<String> asOwner(String... words) {
        List<String> command = new ArrayList<>(
                IS_ROOT ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : List.of());
        command.addAll(List.of(words));
        return command;
    }

    private static String run(List<String> command, String... arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Stream.concat(command.stream(), Stream.of(arguments)).toList())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    @Override
    public void close() throws IOException {
        try {
            server("pg_ctl", "stop", "-w", "-m", "immediate");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
