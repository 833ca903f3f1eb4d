package org.crosswalk.host.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** A network folder for tests, whose peers have one schema and free ports on this machine. */
public record TestNetwork(Path folder) {
    public static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, name VARCHAR(20) NOT NULL);
            CREATE TABLE exam (
              student INTEGER REFERENCES student, course TEXT DEFAULT 'L101', grade DECIMAL(30,20), weight REAL,
              passed BOOLEAN, day DATE, entered TIMESTAMP, PRIMARY KEY (student, course));
            """;

    /** Tests run in several JVMs at once, and each keeps to its own ports. */
    private static final int MOST_FORKS = 8;

    /** Below the ports that the system gives to outgoing connections, which could take one while its peer is down. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(
            14_000 + MOST_FORKS * ThreadLocalRandom.current().nextInt(500) + Integer.getInteger("crosswalk.fork", 0));

    public TestNetwork campus(String name) throws IOException {
        return peer(name, "api = \"127.0.0.1:" + freePort() + "\"\nlink = \"127.0.0.1:" + freePort() + "\"\n");
    }

    public TestNetwork laptop(String name) throws IOException {
        return peer(name, "api = \"127.0.0.1:" + freePort() + "\"\n");
    }

    public TestNetwork peer(String name, String toml) throws IOException {
        Path peer = Files.createDirectories(folder.resolve("peers").resolve(name));
        Files.writeString(peer.resolve("schema.sql"), SCHEMA);
        Files.writeString(peer.resolve("peer.toml"), toml);
        return this;
    }

    public TestNetwork students(String from, String to) throws IOException {
        return mapping(
                from + "_students_" + to, from + ".student(id: s, name: n) -> " + to + ".student(id: s, name: n)");
    }

    public TestNetwork mapping(String name, String rule) throws IOException {
        Path mappings = Files.createDirectories(folder.resolve("mappings"));
        Files.writeString(mappings.resolve(name + ".map"), "mapping " + name + ": " + rule + ".\n");
        return this;
    }

    public Network read() {
        return NetworkReader.read(folder);
    }

    /** A transaction whose id is fixed by its content. */
    public static byte[] insertStudents(int firstId, int count) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(id ->
                        "{\"op\": \"insert\", \"table\": \"student\", \"row\": {\"id\": %d, \"name\": \"student %1$d\"}}"
                                .formatted(id))
                .collect(Collectors.joining(",", "{\"id\": \"" + firstId + "+" + count + "\", \"edits\": [", "]}"))
                .getBytes(StandardCharsets.UTF_8);
    }

    public static int freePort() {
        while (true) {
            try (ServerSocket socket =
                    new ServerSocket(NEXT_PORT.addAndGet(MOST_FORKS), 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException _) {
                // It is taken, so the next is tried.
            }
        }
    }

    /** The limit is only there to end a test that has failed. */
    public static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new AssertionError("waited in vain until " + what);
            }
            Thread.sleep(20);
        }
    }
}
