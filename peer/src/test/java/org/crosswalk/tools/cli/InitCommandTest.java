package org.crosswalk.tools.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.Applied;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real PostgreSQL's schema, by {@code init} and by {@code pg_dump -s}. */
@Timeout(240)
class InitCommandTest {
    @TempDir
    static Path home;

    @AutoClose
    static Postgres postgres;

    @TempDir
    Path scratch;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        postgres = new Postgres(home);
        String script = Path.of("src/test/resources/postgres/campus.sql").toString();
        postgres.client(
                "psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", script, "-c", "CREATE USER clerk PASSWORD 'se:cret'");
    }

    @Test
    void aDumpAndInitGiveTheSameTablesAndNameEachRuleThatIsLeftOut() throws IOException, InterruptedException {
        assertThat(init("north").exitCode()).isZero();
        Map<String, Table> live = tables("north");
        String told = run("check", network().toString()).out();
        Applied.writeFiles(network(), Map.of("peers/north/schema.sql", postgres.client("pg_dump", "-s", "--create")));
        Map<String, Table> dumped = tables("north");

        assertThat(dumped.keySet())
                .containsExactlyInAnyOrder("student", "course", "exam", "note", "memo", "archive_student", "diploma");
        dumped.forEach((name, table) ->
                assertThat(inAnyOrder(requireNonNull(live.get(name)))).isEqualTo(inAnyOrder(table)));
        for (String output : List.of(told, run("check", network().toString()).out())) {
            assertThat(output)
                    .contains("table registry.login: it has no PRIMARY KEY", "note: FOREIGN KEY (author)")
                    .contains("EXCLUDE USING gist", "NULLS NOT DISTINCT", "INDEX one_dean", "INDEX student_email")
                    .contains("'^[0-9]{4}$'", "extra ? 'a'", "marks[1] > 0", "since <= CURRENT_DATE")
                    .contains("column student.initial", "student.code: DEFAULT", "student.expires: DEFAULT")
                    .contains("citext", "timestamp(3)", "smallint", "TRIGGER (1): touch", "ROW LEVEL SECURITY");
        }
    }

    @Test
    void aPeerTakesAndRefusesWhatPostgresDoes() throws IOException, InterruptedException {
        init("north");
        try (Registry registry = new Registry(scratch.resolve("run"), network())) {
            String rows = """
                    INSERT INTO %1$sstudent (id, name, code) VALUES (1, 'Ada', 'a');
                    INSERT INTO %1$s"Course" (id, "Code") OVERRIDING SYSTEM VALUE VALUES (1, 'LAW1');""";
            postgres.client("psql", "-X", "-c", rows.formatted("registry."));
            registry.ok("sql", "north", rows.formatted(""));
            String student = "student (id, name, code, %s) VALUES (2, 'Bo', 'b', %s)";
            String exam = "exam (student, course, year, %s) VALUES (1, 1, 2025, %s)";
            for (String insert : List.of(
                    "student (id, name, code) VALUES (2, '  ', 'b')",
                    "student (id, name, code) VALUES (2, 'Bo', 'xb')",
                    "student (id, name, code) VALUES (2, 'Bo', 'a')",
                    student.formatted("standing", "'expelled'"),
                    student.formatted("kind", "'night'"),
                    student.formatted("level", "13"),
                    student.formatted("mentor", "9"),
                    exam.formatted("grade", "10.1"),
                    exam.formatted("grade", "7.7"),
                    exam.formatted("resit", "5.4"),
                    exam.formatted("resit", "7.7"),
                    exam.formatted("resit", "NULL"),
                    "exam (student, course, year) VALUES (1, 1, 1900)",
                    "memo (id) VALUES (0)")) {
                String attempt = "DO $$ BEGIN INSERT INTO registry." + insert
                        + "; EXCEPTION WHEN integrity_constraint_violation OR data_exception THEN RAISE NOTICE 'refused'; END $$";
                assertThat(postgres.client("psql", "-X", "-c", attempt))
                        .as(insert)
                        .contains("refused");
                assertThat(registry.failure("sql", "north", "INSERT INTO " + insert))
                        .containsAnyOf("CHECK", "UNIQUE", "NULL", "refers to");
            }
            registry.ok("sql", "north", "INSERT INTO " + exam.formatted("grade", "10"));
            String query = "SELECT standing, kind, level, tags, extra, arrives, grade, resit"
                    + " FROM %1$sstudent JOIN %1$sexam ON student = id";
            postgres.client("psql", "-X", "-c", "INSERT INTO registry." + exam.formatted("grade", "10"));
            assertThat(registry.rows("north", query.formatted("")))
                    .containsExactly(postgres.client("psql", "-X", "--csv", "-t", "-c", query.formatted("registry."))
                            .strip());
        }
    }

    @Test
    void tablesAreChosenAndNoFileIsLost() throws IOException {
        assertThat(init("north", "--tables", "student").err()).contains("archive.student or registry.student");
        assertThat(init("north", "--tables", "login").err()).contains("no primary key");
        assertThat(init("north", "--tables", "exams").err()).contains("no table exams");
        assertThat(init("../north").err()).contains("a peer's name");
        assertThat(network()).doesNotExist();

        String toml = "api = \"127.0.0.1:7001\" # ours\n";
        Applied.writeFiles(network(), Map.of("peers/north/peer.toml", toml, "peers/north/schema.sql", "-- by hand"));
        assertThat(init("north", "--tables", "exam,registry.student").out())
                .contains("2 tables", "registry.course is not among the tables");
        assertThat(network().resolve("peers/north/peer.toml")).hasContent(toml);
        assertThat(network().resolve("peers/north/schema.sql.old")).hasContent("-- by hand");
        init("south", "--tables", "course");
        assertThat(tables("north")).containsOnlyKeys("exam", "student");
        assertThat(tables("south")).containsOnlyKeys("course");
    }

    @Test
    void aUserWithoutRightsSignsInByTheEnvironmentOrAFile() throws IOException, InterruptedException {
        Path file = Files.writeString(scratch.resolve("pgpass"), "127.0.0.1:" + postgres.port + ":*:clerk:se\\:cret\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        assertThat(asClerk("PGPASSWORD", "wrong")).contains("could not read postgres at", "password authentication");
        assertThat(asClerk("PGPASSWORD", "se:cret")).contains("7 tables");
        assertThat(asClerk("PGPASSFILE", file.toString())).contains("7 tables");

        for (String[] refused : new String[][] {
            {postgres.url("clerk:secret"), "PGPASSWORD"},
            {postgres.url("clerk") + "?password=secret", "only the options"},
            {postgres.url("admin") + "?sslmode=require", "SSL"},
            {"mysql://clerk:secret@127.0.0.1/registry", "such as postgresql://"}
        }) {
            assertThat(run("init", network().toString(), "north", "--postgres", refused[0])
                            .err())
                    .contains(refused[1])
                    .doesNotContain("secret");
        }
    }

    private String asClerk(String variable, String value) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "init",
                        network().toString(),
                        "north",
                        "--postgres",
                        postgres.url("clerk"))
                .redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
        builder.environment().put(variable, value);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }

    private static List<Object> inAnyOrder(Table table) {
        return List.of(
                table.columns(),
                table.key(),
                table.generators(),
                new HashSet<>(table.uniques()),
                new HashSet<>(table.foreignKeys()),
                new HashSet<>(table.checks()),
                new HashSet<>(table.indexes()));
    }

    private Map<String, Table> tables(String peer) {
        return NetworkReader.readProposal(network()).peer(peer).tables();
    }

    private Path network() {
        return scratch.resolve("network");
    }

    private Registry.Outcome init(String peer, String... options) {
        Stream<String> command = Stream.of("init", network().toString(), peer, "--postgres", postgres.url("admin"));
        return run(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    }

    private static Registry.Outcome run(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments);
        return new Registry.Outcome(exitCode, out.toString(), err.toString());
    }
}
