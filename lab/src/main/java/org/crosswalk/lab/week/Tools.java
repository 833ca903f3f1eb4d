package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.client.PeerClient;

/**
 * Times a registrar's commands and the console's calls at the largest campus, which is of the classic family. It takes
 * back all that it enters, so the model stays right.
 */
final class Tools {
    private static final int ROUNDS = 3;
    private static final int MOST_IMPORTED_ROWS = 20_000;
    private static final int SETTLE_SECONDS = 3600;
    /** The imported exams are in a course of their own. */
    private static final String COURSE = "IMPORTED";

    private final Site site;
    private final Rows rows;
    private final PeerClient client;
    private final Report report;
    private final Stopwatch watch;
    private final String peer;
    private final long exams;
    /** The visitor with a grade on whose route this campus comes latest. */
    private final Student visitor;

    Tools(Site site, Registers registers, Peers peers, Report report) {
        this.site = site;
        this.report = report;
        watch = new Stopwatch(report);
        rows = new Rows(registers, registers.consortium.campus(Consortium.LARGEST));
        client = peers.at(Consortium.LARGEST);
        peer = rows.campus().name();
        exams = registers.known(rows.campus()).stream()
                .mapToLong(student -> student.liveGrades().size())
                .sum();
        visitor = registers.visitors(rows.campus()).stream()
                .filter(student -> !student.grades.isEmpty())
                .max(Comparator.comparingInt(student -> student.route.placeOf(Consortium.LARGEST)))
                .orElseThrow();
    }

    void time() throws IOException, InterruptedException {
        for (int round = 0; round < ROUNDS; round++) {
            console();
            read();
            copy();
            edit();
        }
        apply();
        watch.summarize();
    }

    private void console() throws IOException, InterruptedException {
        String row = "table=exam&key=" + encoded(Peers.JSON.valueToTree(visitorsExam()));
        for (String path : List.of("network", "status", "held?limit=50", "why?" + row, "history?" + row)) {
            watch.time("console: " + path.replaceAll("\\?.*", ""), () -> client.get("/v1/" + path));
        }
        String page = "SELECT * FROM exam WHERE %s ORDER BY student, course LIMIT 51";
        query("console: a table's first page", page.formatted("TRUE"));
        query("console: a page's row numbers", "SELECT count(*) FROM exam WHERE (student, course) <= ('T', '')");
        query(
                "console: filter, no match",
                page.formatted(
                        "unaccent(student) ILIKE '%zz%' ESCAPE '!' OR unaccent(course) ILIKE '%zz%' ESCAPE '!'"));
        watch.time("console: conflicts in all exams", () -> {
            JsonNode found = client.get("/v1/conflicts?table=exam");
            while (found.hasNonNull("next")) {
                found = client.get("/v1/conflicts?table=exam&after=" + encoded(found.path("next")));
            }
            return found;
        });
    }

    private void read() throws IOException, InterruptedException {
        String transcript =
                sql("sql: a transcript", Readers.transcript(rows.campus().family(), visitor));
        expect(
                "lines of the transcript",
                transcript.lines().count(),
                1 + visitor.liveGrades().size());
        String sums = sql(
                "sql: join and sum all exams",
                "SELECT count(*), sum(credits * grade) FROM exam JOIN course ON code = exam.course");
        expect(
                "exams in the sum",
                Long.parseLong(sums.lines().toList().getLast().replaceAll(",.*", "")),
                exams);
        Map<String, Object> key = visitorsExam();
        String why =
                command("why", "why", peer, "exam", "student=" + key.get("student"), "course=" + key.get("course"));
        if (!why.contains(visitor.home().name() + ":")) {
            report.fault("why does not lead to " + visitor.home().name() + ":\n" + why);
        }
    }

    private void copy() throws IOException, InterruptedException {
        Path file = site.folder().resolve("copy");
        command("export of " + Report.count(exams) + " exams", "export", peer, "exam", file.toString());
        try (Stream<String> lines = Files.lines(file)) {
            expect("exported lines", lines.count(), 1 + exams);
        }
        Files.delete(file);
        command("backup", "backup", peer, file.toString());
        Files.delete(file);
    }

    private void edit() throws IOException, InterruptedException {
        List<String> numbers = rows.registers().own(rows.campus()).stream()
                .filter(student -> !student.grades.isEmpty())
                .limit(MOST_IMPORTED_ROWS)
                .map(student -> Rows.number(student))
                .toList();
        Path sheet = Files.write(
                site.folder().resolve("sheet.csv"),
                Stream.concat(
                                Stream.of("student,course,grade,taken_on"),
                                numbers.stream().map(number -> number + "," + COURSE + ",75,2026-06-30"))
                        .toList());
        String size = Report.count(numbers.size()) + " exams";
        String imported = " WHERE course = '" + COURSE + "'";
        sql("sql: insert a row", "INSERT INTO course VALUES ('" + COURSE + "', 'An imported sheet', 5)");
        command("import of " + size, "import", peer, "exam", sheet.toString());
        command("  and wait for all registries", "wait", "--timeout", Integer.toString(SETTLE_SECONDS));
        expect(
                "imported exams",
                client.query(List.of("SELECT count(*) FROM exam" + imported))
                        .at("/0/rows/0/0")
                        .asLong(),
                numbers.size());
        List<Edit> regrades = numbers.stream()
                .limit(100)
                .map(number -> Edit.update("exam", Map.of("student", number, "course", COURSE), "grade", 85))
                .toList();
        String id = client.commit(Peers.JSON.writeValueAsBytes(Map.of("edits", regrades)))
                .path("transaction")
                .asText();
        site.settle(SETTLE_SECONDS);
        command("arrived, for " + regrades.size() + " grades", "arrived", id);
        sql(
                "sql: delete " + size,
                "DELETE FROM exam" + imported + "; DELETE FROM course WHERE code = '" + COURSE + "'");
        site.settle(SETTLE_SECONDS);
    }

    /** The new table stays, empty, since none can be dropped. */
    private void apply() throws IOException, InterruptedException {
        Path schema = site.network().resolve("peers").resolve(peer).resolve("schema.sql");
        String table = "distinction_" + Files.size(schema);
        Files.writeString(
                schema,
                "CREATE TABLE " + table
                        + " (student VARCHAR(12), course VARCHAR(12), PRIMARY KEY (student, course));\n",
                StandardOpenOption.APPEND);
        command("apply: a new table", "apply");
        Path mapping = Files.writeString(
                site.network().resolve("mappings").resolve(table + ".map"),
                "mapping %2$s: %1$s.exam(student: s, course: c, grade: 99) -> %1$s.%2$s(student: s, course: c).\n"
                        .formatted(peer, table));
        command("apply: a mapping of all exams", "apply");
        command("  and wait for its rows", "wait", "--timeout", Integer.toString(SETTLE_SECONDS));
        Files.delete(mapping);
        command("apply: remove that mapping", "apply", "--drop-rows");
        command("  and wait until they have gone", "wait", "--timeout", Integer.toString(SETTLE_SECONDS));
    }

    private Map<String, Object> visitorsExam() {
        return rows.examKey(visitor, visitor.liveGrades().getFirst());
    }

    private String sql(String name, String statements) throws IOException, InterruptedException {
        return command(name, "sql", peer, statements, "--format", "csv");
    }

    private String command(String name, String command, String... arguments) throws IOException, InterruptedException {
        String[] line = Stream.concat(Stream.of(command, site.network().toString()), Stream.of(arguments))
                .toArray(String[]::new);
        return watch.time(name, () -> site.crosswalk(line));
    }

    private void query(String name, String sql) throws IOException, InterruptedException {
        watch.time(name, () -> client.query(List.of(sql)));
    }

    private void expect(String what, long found, long expected) {
        if (found != expected) {
            report.fault(Report.count(found) + " " + what + ", not " + Report.count(expected));
        }
    }

    private static String encoded(JsonNode key) {
        return URLEncoder.encode(key.toString(), UTF_8);
    }
}
