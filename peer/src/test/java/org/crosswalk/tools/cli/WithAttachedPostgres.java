package org.crosswalk.tools.cli;

import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** North keeps a real PostgreSQL, attached over TLS without a superuser. South, which it ranks higher, mirrors its students and has no ids for courses. */
@Timeout(600)
abstract class WithAttachedPostgres {
    private static final String SCHEMA = """
            CREATE TABLE student (id bigint PRIMARY KEY, name text NOT NULL, locker integer UNIQUE, credits integer NOT NULL DEFAULT 0);
            CREATE TABLE course (id serial PRIMARY KEY, code varchar(8) NOT NULL UNIQUE, title text NOT NULL);
            CREATE TABLE exam (student bigint REFERENCES student ON DELETE CASCADE, course integer REFERENCES course, grade numeric(3, 1),
              PRIMARY KEY (student, course));
            CREATE TABLE "Sample" (code char(4), at timestamptz, born date, paid boolean, share float8, body text, extra jsonb, PRIMARY KEY (code, at));
            """;
    private static final String STUDENTS = "SELECT id, name, locker, credits FROM student ORDER BY id";

    @TempDir
    Path scratch;

    static Postgres postgres;
    Site site;
    private static String url;
    final List<Process> attaches = new ArrayList<>();

    @BeforeAll
    static void startPostgres(@TempDir Path home) throws Exception {
        postgres = new Postgres(home);
        url = postgres.url("registrar") + "?sslmode=verify-full&sslrootcert=" + postgres.requireTls();
        postgres.sql("postgres", "CREATE USER registrar REPLICATION PASSWORD 'secret'");
    }

    @AfterAll
    static void stopPostgres() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @BeforeEach
    void start() throws Exception {
        site = new Site(scratch.resolve("net"), scratch.resolve("data"));
        sql("""
                GRANT CREATE ON DATABASE postgres TO registrar;
                GRANT SET ON PARAMETER session_replication_role TO registrar; GRANT CREATE ON SCHEMA public TO registrar;
                SET ROLE registrar;""" + SCHEMA + "INSERT INTO student VALUES (1, 'Ada', 1), (2, 'Bo', 2)");
        Site.run(0, "init", site.net(), "north", "--postgres", postgres.url("admin"));
        Applied.writeFiles(
                site.net(),
                Map.of(
                        "peers/north/peer.toml",
                        addresses() + "[trust]\nrank = { south = 1 }\n",
                        "peers/south/peer.toml",
                        addresses(),
                        "peers/south/schema.sql",
                        """
                CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, locker INTEGER, credits INTEGER, note TEXT);
                CREATE TABLE mark (student INTEGER, code TEXT, grade DECIMAL(3, 1), PRIMARY KEY (student, code));
                """,
                        "mappings/all.map",
                        """
                mapping out: north.student(id: i, name: n, locker: l, credits: c) -> south.student(id: i, name: n, locker: l, credits: c).
                mapping back: south.student(id: i, name: n, locker: l, credits: c) -> north.student(id: i, name: n, locker: l, credits: c).
                mapping marks: south.mark(student: s, code: k, grade: g) -> north.course(id: c, code: k), north.exam(student: s, course: c, grade: g).
                """));
        site.up();
    }

    @AfterEach
    void stop() throws Exception {
        killAttach();
        System.out.print(output());
        site.down();
        awaitRows("SELECT count(*) FROM pg_replication_slots WHERE active", "0");
        postgres.sql("template1", "DROP DATABASE postgres (FORCE)");
        postgres.sql("template1", "CREATE DATABASE postgres");
    }

    void awaitStudents(String rows) throws Exception {
        awaitRows(STUDENTS, rows);
        for (String peer : List.of("north", "south")) {
            awaitRows(
                    peer,
                    STUDENTS,
                    rows.lines()
                            .map(row -> row.replace("||", "|null|")
                                    .replaceFirst("\\|(.*?)\\|", "|\"$1\"|")
                                    .replace('|', ','))
                            .collect(Collectors.joining("],[", "[[", "]]")));
        }
    }

    void awaitRows(String query, String rows) throws Exception {
        awaitText(() -> sql(query), rows);
    }

    void awaitRows(String peer, String query, String rows) throws Exception {
        awaitText(() -> site.rows(peer, query), rows);
    }

    static void awaitText(Callable<String> actual, String expected) throws Exception {
        try {
            await("it is " + expected, () -> actual.call().equals(expected));
        } catch (AssertionError e) {
            throw new AssertionError("it is " + actual.call(), e);
        }
    }

    String sql(String statements) throws Exception {
        return postgres.sql("postgres", statements);
    }

    /** Until it has started that often, and made both sides equal. */
    void awaitAttached(int times) throws Exception {
        await(
                "attach has started",
                () -> output().lines()
                                .filter(line -> line.startsWith("Attached"))
                                .count()
                        >= times);
    }

    void awaitReport(String words) throws Exception {
        await(
                "the status has " + words,
                () -> site.client("north")
                        .attachment()
                        .filter(report -> report.inWords().contains(words))
                        .isPresent());
    }

    void at(String peer, String statements) {
        Site.run(0, "sql", site.net(), peer, statements);
    }

    void attach(String... options) throws IOException {
        Path passwords = Files.writeString(scratch.resolve("pgpass"), "*:*:*:registrar:secret\n");
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "attach",
                site.net().toString(),
                "north",
                "--postgres",
                url);
        command.command().addAll(List.of(options));
        command.environment().put("PGPASSFILE", passwords.toString());
        attaches.add(command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        scratch.resolve("output").toFile()))
                .start());
    }

    void killAttach() throws InterruptedException {
        for (Process attach : attaches) {
            attach.destroyForcibly().waitFor();
        }
    }

    String output() throws IOException {
        return attaches.isEmpty() ? "" : Files.readString(scratch.resolve("output"));
    }

    private static String addresses() throws IOException {
        return "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n"
                .formatted(TestNetwork.freePort(), TestNetwork.freePort());
    }
}
