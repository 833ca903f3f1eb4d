package org.crosswalk.host.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.crosswalk.host.sql.FakeEngine.ask;
import static org.crosswalk.host.sql.FakeEngine.put;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.sql.QueryException.Reason;
import org.crosswalk.host.sql.translate.Callbacks;
import org.crosswalk.host.sql.translate.TranslatedQuery;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteConfig;

class QueryTest {
    private static final String COUNTING = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) ";

    @TempDir
    private static Path folder;

    private static SqlTables tables;

    @BeforeAll
    static void fill() {
        FakeEngine engine = new FakeEngine();
        tables = engine.open(folder);
        tables.publish(engine.step(
                put("student", 1, "Ada", "Law", true, "2001-02-03"),
                put("student", 2, "Bo", "?1", false, "1999-12-31"),
                put("student", 3, "Cy", "?1", "?4", "?5"),
                put("student", 4, "Éli"),
                put("student", "?3", "Fay", "Art"),
                put("exam", 1, "L1", "8.5", "2025-06-30T14:05"),
                put("exam", 2, "L1", "10", "2025-06-30T14:05:00.25"),
                put("exam", 3, "L1", "?2"),
                put("exam", "?3", "L1", "9"),
                put("exam", 1, "M2", "2.5"),
                put("exam", 2, "M2"),
                put("account", "100000000000000000000000000001", "123456789012345678901234567890.12345678"),
                put("account", "100000000000000000000000000002", "0.00000001"),
                put("account", 3, "-10.5", "0.1"),
                put("account", 4, "-10", "0.2")));
        ask(tables, "SELECT 1");
    }

    @AfterAll
    static void close() {
        tables.close();
    }

    @TestFactory
    Stream<DynamicTest> answersAsTheExamplesSay() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/sql/queries.txt")).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();
        return IntStream.range(0, lines.size() / 2)
                .mapToObj(i ->
                        DynamicTest.dynamicTest(lines.get(2 * i), () -> check(lines.get(2 * i), lines.get(2 * i + 1))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM student WHERE id = 7",
                "SELECT * FROM student WHERE name IN ('a', 'b')",
                "SELECT * FROM student WHERE id BETWEEN 7 AND 9",
                "SELECT * FROM account WHERE number = 7",
                "WITH a AS (SELECT id, upper(name) n FROM student), b AS (SELECT id, n || '!' n FROM a) SELECT * FROM b WHERE id = 7",
                "SELECT * FROM exam WHERE (course, student) > ('L1', 7) ORDER BY course, student LIMIT 9",
                "SELECT * FROM exam WHERE (student, course) IN ((1, 'a'), (2, 'b'))",
                "SELECT * FROM student, exam LEFT JOIN account ON number = student WHERE student = id AND name = 'Ada'",
                "SELECT (SELECT name FROM student WHERE id = student) FROM exam WHERE course = 'L1'",
                "SELECT * FROM student JOIN exam ON student = id JOIN account ON number = id WHERE name = 'Ada'"
            })
    void lookUpsAndJoinsUseIndexes(String query) throws SQLException {
        try (Connection connection = new SQLiteConfig()
                        .createConnection(
                                "jdbc:sqlite:" + folder.resolve("tables.db").toUri() + "?vfs=unix-excl");
                Statement statement = connection.createStatement()) {
            TranslatedQuery translation = new TranslatedQuery(query, FakeEngine.NORTH);
            new Callbacks(connection).serve(translation, () -> false);
            StringBuilder plan = new StringBuilder();
            for (ResultSet rows = statement.executeQuery("EXPLAIN QUERY PLAN " + translation.sql()); rows.next(); ) {
                plan.append(rows.getString("detail")).append('\n');
            }
            assertThat(plan).contains("SEARCH t").doesNotContain("SCAN t", "AUTOMATIC", "TEMP B-TREE");
        }
    }

    @Test
    void anAnswerMayHaveAHundredThousandRowsAndNoMore() {
        assertThat(ask(tables, COUNTING + "SELECT i FROM n LIMIT 100000")).endsWith("[100000]]");
        assertThat(failure(tables, COUNTING + "SELECT i FROM n LIMIT 100001").reason())
                .isEqualTo(Reason.TOO_LARGE);
    }

    @Test
    void memoryIsBounded() {
        String text = "'" + "x".repeat(100_000) + "'";
        assertThat(failure(tables, COUNTING + "SELECT " + text + " FROM n")).hasMessageContaining("64 MiB");
        assertThat(failure(
                        tables,
                        COUNTING + "SELECT length(group_concat(" + text + ")) FROM (SELECT i FROM n LIMIT 900)"))
                .hasMessageContaining("too much memory");
    }

    @Test
    void hugeStatementsAreRefused() {
        String named = "SELECT '" + "x".repeat(500_000) + "' AS a WHERE a IN (a" + ",a".repeat(9000) + ")";
        assertThat(failure(tables, named)).hasMessage("the query is too large");
        assertThat(failure(tables, "SELECT " + "(".repeat(200) + "1" + ")".repeat(200)))
                .hasMessageContaining("nested");
        assertThat(failure(tables, "SELECT " + "NOT ".repeat(50_000) + "1").reason())
                .isEqualTo(Reason.INVALID);
        assertThat(failure(tables, "SELECT 1" + ",1".repeat(50_000))).hasMessageContaining("100000 words");
        assertThat(ask(tables, "SELECT count(*) FROM student WHERE id IN (1" + ",2".repeat(40_000) + ")"))
                .isEqualTo("[[2]]");
    }

    @Test
    void aQueryIsStoppedAtTheTimeLimit(@TempDir Path other) {
        try (SqlTables hasty = new FakeEngine().open(other, FakeEngine.NORTH, 1, Duration.ofSeconds(2))) {
            assertThat(failure(hasty, COUNTING + "SELECT count(*) FROM n").reason())
                    .isEqualTo(Reason.TOO_SLOW);
            assertThat(ask(hasty, "SELECT 1")).isEqualTo("[[1]]");
        }
    }

    @Test
    void slowFunctionsAreStoppedAtTheTimeLimitToo(@TempDir Path other) {
        // Each takes a good part of a second, and only a few of SQLite's instructions.
        String slow = "replace(replace(%s, 'a', '" + "a".repeat(900) + "'), 'a', '" + "a".repeat(999) + "') LIKE '%%"
                + "a".repeat(990) + "b'";
        String constants = String.join(", ", Collections.nCopies(600, slow.formatted("'a'")));
        try (SqlTables hasty = new FakeEngine().open(other, FakeEngine.NORTH, 1, Duration.ofSeconds(1))) {
            for (String query : List.of(
                    COUNTING + "SELECT count(*) FROM n WHERE " + slow.formatted("substr('a' || i, 1, 1)"),
                    "SELECT " + constants)) {
                assertTimeoutPreemptively(
                        Duration.ofSeconds(40),
                        () -> assertThat(failure(hasty, query).reason()).isEqualTo(Reason.TOO_SLOW));
            }
        }
    }

    @Test
    void chainsOfSubqueriesAreAnsweredHoweverTheyWouldGrowIfMerged() {
        String deep = "coalesce(".repeat(90) + "x" + ", 1)".repeat(90);
        String wide = "CASE WHEN x > 0 THEN x ELSE x END";
        for (String term : List.of(deep, wide)) {
            assertThat(ask(tables, chain(60, "SELECT " + term + " x FROM %s"))).isEqualTo("[[2]]");
        }
        String nested = "SELECT id x FROM student WHERE id = 2";
        for (int i = 0; i < 40; i++) {
            nested = "SELECT " + wide + " x FROM (" + nested + ") WHERE x > 0";
        }
        assertThat(ask(tables, nested)).isEqualTo("[[2]]");
        assertThat(ask(tables, chain(150, "SELECT x FROM %s"))).isEqualTo("[[2]]");
    }

    @Test
    void withQueriesThatWouldBeCopiedWithoutEndAreRefused() {
        for (String query : List.of(chain(40, "SELECT a.x FROM %1$s a, %1$s b"), chain(5_000, "SELECT x FROM %s"))) {
            assertThat(failure(tables, query)).hasMessageContaining("too large");
        }
    }

    /** Each WITH query reads the one before, and the first has a 2. */
    private static String chain(int length, String step) {
        return IntStream.range(0, length)
                .mapToObj(i -> ", c%d AS (%s)".formatted(i + 1, step.formatted("c" + i)))
                .collect(Collectors.joining(
                        "", "WITH c0 AS (SELECT id x FROM student WHERE id = 2)", " SELECT * FROM c" + length));
    }

    @Test
    void aLongListOfRowsMayHaveAVariableInIt() {
        assertThat(ask(
                        tables,
                        "SELECT id FROM student WHERE (id, name) IN ((2, name)" + ", (9, 'x')".repeat(1_500) + ")"))
                .isEqualTo("[[2]]");
    }

    @Test
    void anErrorNamesItsStatement() {
        assertThat(failure(tables, "SELECT 1", "SELECT x")).hasMessage("statement 2: there is no column x");
    }

    private static void check(String query, String expected) {
        if (!expected.startsWith("[")) {
            QueryException failure = failure(tables, query);
            assertThat(failure).as(query).hasMessageStartingWith(expected);
            assertThat(failure.reason()).isEqualTo(Reason.INVALID);
            return;
        }
        String answer = ask(
                        tables,
                        query.startsWith("names:"),
                        query.replaceFirst("^names:", "").replace("<NUL>", "\0"))
                .replaceAll("\\{\"placeholder\":\"0{31}(.)\"}", "?$1")
                .replaceAll("\\{\"placeholder\":\"[0-9a-f]{32}\"}", "?new");
        assertThat(answer).as(query).isEqualTo(expected);
    }

    private static QueryException failure(SqlTables on, String... statements) {
        return assertThatExceptionOfType(QueryException.class)
                .isThrownBy(() -> ask(on, statements))
                .actual();
    }
}
