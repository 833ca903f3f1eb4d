package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.crosswalk.lab.process.Ports;

/** One PostgreSQL server on loopback, with its own data and log, as each Crosswalk peer has. */
final class Postgres {
    /** {@code programs} is the folder with {@code pg_ctl}, and {@code settings} are lines of postgresql.conf. */
    record Installation(Path programs, Driver driver, List<String> settings) {
        Installation with(List<String> defaults) {
            return new Installation(
                    programs,
                    driver,
                    Stream.concat(defaults.stream(), settings.stream()).toList());
        }
    }

    static final String USER = "bench";

    /** Commits wait for the disk, as they do by default. */
    private static final String SETTINGS = """
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        shared_buffers = 1GB
        max_wal_size = 8GB
        jit = off
        """;

    final int port = Ports.free();

    private final Driver driver;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

    Postgres(Yard yard, Installation installation) throws IOException {
        driver = installation.driver();
        String name = "postgres-" + port;
        Path data = Files.createDirectory(yard.folder.resolve(name));
        List<String> asOwner = new ArrayList<>();
        // PostgreSQL refuses to run as root.
        if (System.getProperty("user.name").equals("root")) {
            yard.run(name, List.of("chown", "nobody", data.toString()));
            asOwner.addAll(List.of("runuser", "-u", "nobody", "--"));
        }
        Path control = installation.programs().resolve("pg_ctl").toAbsolutePath();
        asOwner.addAll(List.of(control.toString(), "-D", data.toString()));
        yard.run(name, with(asOwner, "initdb", "-o", "--no-sync --no-locale -E UTF8 -A trust -U " + USER));
        Files.writeString(
                data.resolve("postgresql.conf"),
                SETTINGS + "port = " + port + "\n" + String.join("\n", installation.settings()) + "\n",
                StandardOpenOption.APPEND);
        yard.run(name, with(asOwner, "start"));
        yard.atClose(() -> yard.run(name, with(asOwner, "stop", "-m", "immediate")));
    }

    /** The JDBC driver comes from a folder of jars, so that the build does not need it. */
    static Driver driverIn(Path jars) throws IOException {
        try (Stream<Path> files = Files.list(jars)) {
            Path jar = files.filter(file -> file.getFileName().toString().startsWith("postgresql-"))
                    .findAny()
                    .orElseThrow(() -> new IOException(jars + " has no postgresql-*.jar"));
            ClassLoader loader =
                    new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
            return ServiceLoader.load(Driver.class, loader).findFirst().orElseThrow();
        }
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
    }

    void commit(List<Exam> exams) throws IOException {
        use(connection -> {
            try (PreparedStatement insert =
                    connection.prepareStatement("INSERT INTO exam SELECT * FROM unnest(?, ?, ?, ?)")) {
                insert.setObject(1, exams.stream().mapToLong(Exam::id).toArray());
                insert.setObject(2, exams.stream().mapToLong(Exam::student).toArray());
                insert.setObject(3, exams.stream().map(Exam::course).toArray(String[]::new));
                insert.setObject(4, exams.stream().mapToLong(Exam::grade).toArray());
                insert.execute();
            }
        });
    }

    /** Returns the rows, if the statement has any. */
    List<List<String>> run(String sql) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        use(connection -> {
            try (Statement statement = connection.createStatement()) {
                if (statement.execute(sql)) {
                    ResultSet result = statement.getResultSet();
                    while (result.next()) {
                        List<String> row = new ArrayList<>();
                        while (row.size() < result.getMetaData().getColumnCount()) {
                            row.add(result.getString(row.size() + 1));
                        }
                        rows.add(row);
                    }
                }
            }
        });
        return rows;
    }

    private interface Work {
        void on(Connection connection) throws SQLException;
    }

    private void use(Work work) throws IOException {
        try {
            Connection pooled = idle.poll();
            Connection connection = pooled != null ? pooled : driver.connect(url() + "?user=" + USER, new Properties());
            work.on(connection);
            idle.push(connection);
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private static List<String> with(List<String> command, String... more) {
        List<String> whole = new ArrayList<>(command);
        whole.addAll(List.of(more));
        return whole;
    }
}
