package org.crosswalk.lab.rivals;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.IntStream;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.process.Ports;

/** Beside each PostgreSQL server, one SymmetricDS process, which renames the grade on its way to the next. */
final class SymmetricDs extends PostgresChain {
    /** {@code changes} replace settings of {@code symmetricds.properties}. */
    record Installation(Path jars, Map<String, String> changes) {}

    /** Its queue tables start empty, and a plan that is made then would go on scanning them as they grow. */
    private static final List<String> POSTGRES_SETTINGS = List.of("enable_seqscan = off");

    private static final String CHANNEL = "channel.";

    private final Installation installation;
    private final List<Integer> ports;

    SymmetricDs(Yard yard, int peers, Postgres.Installation postgres, Installation installation) throws IOException {
        super(yard, peers, postgres.with(POSTGRES_SETTINGS));
        this.installation = installation;
        ports = IntStream.range(0, peers).mapToObj(_ -> Ports.free()).toList();
        for (int peer = 0; peer < peers; peer++) {
            describeChain(peer);
            start(yard, peer);
        }
        // A row that is entered before its table has a trigger would never leave.
        for (Postgres server : servers.subList(0, peers - 1)) {
            Patience.await(
                    "SymmetricDS has made its triggers",
                    () -> !server.run("SELECT 1 FROM pg_trigger WHERE tgrelid = 'exam'::regclass")
                            .isEmpty());
        }
    }

    private void describeChain(int peer) throws IOException {
        query(peer, Exam.table(Exam.gradeColumn(peer)));
        query(peer, "CREATE TABLE chain (place INTEGER, node TEXT, url TEXT, grade TEXT, here BOOLEAN)");
        for (int other = 0; other < ports.size(); other++) {
            query(
                    peer,
                    "INSERT INTO chain VALUES (%d, 'p%d', '%s', '%s', %b)"
                            .formatted(other, other, url(other), Exam.gradeColumn(other), other == peer));
        }
    }

    private void start(Yard yard, int peer) throws IOException {
        String name = "p" + peer;
        Path home = Files.createDirectory(yard.folder.resolve(name));
        Properties settings = new Properties();
        settings.load(new StringReader(resource("symmetricds.properties")));
        settings.putAll(installation.changes());

        StringBuilder script = new StringBuilder("INSERT INTO sym_channel (channel_id) VALUES ('exams');\n");
        for (String key : settings.stringPropertyNames()) {
            if (key.startsWith(CHANNEL)) {
                script.append("UPDATE sym_channel SET %s = '%s' WHERE channel_id = 'exams';\n"
                        .formatted(key.substring(CHANNEL.length()), settings.remove(key)));
            }
        }
        Files.writeString(home.resolve("setup.sql"), script + resource("symmetricds.sql"));
        settings.putAll(Map.of(
                "auto.config.registration.svr.sql.script",
                "setup.sql",
                "engine.name",
                name,
                "group.id",
                name,
                "external.id",
                name,
                "sync.url",
                url(peer),
                "db.driver",
                "org.postgresql.Driver",
                "db.url",
                servers.get(peer).url(),
                "db.user",
                Postgres.USER,
                "db.password",
                "",
                "http.port",
                ports.get(peer).toString()));
        Path engine = Files.createDirectory(home.resolve("engines")).resolve(name + ".properties");
        try (Writer out = Files.newBufferedWriter(engine)) {
            settings.store(out, null);
        }

        // The web server reads its settings from the system's properties, and the engine from its file.
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(java, "-Xms2g", "-Xmx2g", "-Djava.io.tmpdir=" + home));
        settings.forEach((key, value) -> command.add("-D" + key + "=" + value));
        command.addAll(
                List.of("-cp", installation.jars().toAbsolutePath() + "/*", "org.jumpmind.symmetric.SymmetricBoot"));
        yard.start(name, new ProcessBuilder(command).directory(home.toFile()));
    }

    private String url(int peer) {
        return "http://127.0.0.1:" + ports.get(peer) + "/sync/p" + peer;
    }

    private static String resource(String name) throws IOException {
        try (InputStream in = Objects.requireNonNull(SymmetricDs.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
