package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** Runs two throw-away peers through a little of everything, while the JVM of one records the classes that it needs. */
final class Rehearsal {
    private static final String SCHEMA = """
            CREATE TABLE course (id INTEGER PRIMARY KEY, code VARCHAR(9) NOT NULL UNIQUE);
            CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade DECIMAL(4,1) CHECK (grade >= 0),
                taken DATE, PRIMARY KEY (student, course));
            """;
    private static final String MAPPING = """
            mapping %1$s: %1$s.exam(student: s, course: c, grade: g), %1$s.course(id: c, code: code), g >= 0
              -> %2$s.course(id: d, code: code), %2$s.exam(student: s, course: d, grade: round(g * 1, 1)).
            """;
    private static final List<String> PEERS = List.of("a", "b");
    private static final int TRANSACTIONS = 40;

    private Rehearsal() {}

    /** Works in an empty folder, and returns the cache that it made there. */
    static Path record(Path folder, List<String> options) throws IOException, InterruptedException {
        Network network = writeNetwork(folder);
        new Issuer(folder, network).ensure(PEERS);
        Path cache = folder.resolve("classes.aot");
        List<String> recording = new ArrayList<>(options);
        recording.add("-XX:AOTCacheOutput=" + cache);
        List<Process> processes = new ArrayList<>();
        try {
            List<PeerClient> clients = new ArrayList<>();
            for (String name : PEERS) {
                processes.add(new Background(folder, name).start(folder, processes.isEmpty() ? recording : options));
                clients.add(PeerClient.of(folder, network.peer(name)).withTimeout(Duration.ofSeconds(30)));
            }
            for (int i = 0; i < PEERS.size(); i++) {
                Starter.awaitAnswer(new Background(folder, PEERS.get(i)), clients.get(i), processes.get(i)::isAlive);
            }
            exercise(clients);
            processes.getFirst().destroy();
            if (!processes.getFirst().waitFor(2, MINUTES)) {
                throw new IOException("the JVM did not finish its cache");
            }
            return cache;
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private static void exercise(List<PeerClient> clients) throws IOException, InterruptedException {
        PeerClient recorded = clients.getFirst();
        try (InputStream _ = recorded.changes(null)) {
            for (int i = 0; i < TRANSACTIONS; i++) {
                clients.get(i % 2).commit(transaction(i).getBytes(UTF_8));
                recorded.status();
                Thread.sleep(25);
            }
            recorded.query(List.of(
                    "SELECT code, count(*), avg(grade) FROM exam JOIN course ON course = id GROUP BY code ORDER BY 1"));
            recorded.held(null, 1);
        }
    }

    private static String transaction(int number) {
        return """
            {"id": "%1$d", "edits": [
              {"op": "upsert", "table": "course", "row": {"id": %1$d, "code": "c%1$d"}},
              {"op": "insert", "table": "exam", "row": {"student": 1, "course": %1$d, "grade": 7.5, "taken": "2026-01-31"}},
              {"op": "insert", "table": "exam", "row": {"student": 2, "course": %1$d}},
              {"op": "update", "table": "exam", "key": {"student": 1, "course": %1$d}, "set": {"grade": 8}},
              {"op": "delete", "table": "exam", "key": {"student": 2, "course": %1$d}}]}""".formatted(number);
    }

    private static Network writeNetwork(Path folder) throws IOException {
        for (String name : PEERS) {
            Path peer = Files.createDirectories(folder.resolve("peers").resolve(name));
            Files.writeString(peer.resolve("schema.sql"), SCHEMA);
            Files.writeString(
                    peer.resolve("peer.toml"),
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n"
                            .formatted(freeAddress().port(), freeAddress().port()));
        }
        Files.writeString(
                Files.createDirectories(folder.resolve("mappings")).resolve("both.map"),
                MAPPING.formatted("a", "b") + MAPPING.formatted("b", "a"));
        return NetworkReader.read(folder);
    }

    static Peer.Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return new Peer.Address("127.0.0.1", socket.getLocalPort());
        }
    }
}
