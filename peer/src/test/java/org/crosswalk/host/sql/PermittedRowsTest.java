package org.crosswalk.host.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.sql.FakeEngine.put;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.crosswalk.host.definition.RightsReader;
import org.crosswalk.host.sql.translate.Callbacks;
import org.crosswalk.host.sql.translate.TranslatedQuery;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteConfig;

class PermittedRowsTest {
    @TempDir
    private static Path folder;

    @AutoClose
    private static SqlTables tables;

    @BeforeAll
    static void fill() {
        FakeEngine engine = new FakeEngine();
        tables = engine.open(folder);
        tables.publish(engine.step(
                put("student", 1, "17", "Law", true, "2001-02-03"),
                put("student", 2, "Bo", "?1", false, "1999-12-31"),
                put("student", 3, "O'Hara", "law", "?4", "?5"),
                put("student", 4, "Di")));
        FakeEngine.ask(tables, "SELECT 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            faculty = 'Law'                        | 1
            faculty <> 'Law'                       | 3
            NOT faculty = 'Law'                    | 3
            faculty IS NULL                        | 4
            faculty IN ('Law', NULL) OR id = 2     | 1 2
            name = 'O''Hara' AND id = 3            | 3
            id = 2.0                               | 2
            born < '2000-01-01'                    | 2
            CAST(name AS INTEGER) > 0              | 1
            1 = 1                                  | 1 2 3 4
            FALSE                                  | ""
            """)
    void aRowShowsOnlyIfItsConditionIsTrue(String condition, String ids) throws IOException {
        assertThat(ask(condition, "SELECT id FROM student ORDER BY id")).isEqualTo(ids);
    }

    @Test
    void herOwnConditionIsNeverTriedOnAHiddenRow() throws IOException {
        assertThat(ask(
                        "lower(faculty) = 'law' AND born IS NOT NULL",
                        "SELECT id FROM student WHERE name IN ('17', 'Bo') AND CAST(name AS INTEGER) = 17"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CAST(name AS INTEGER) FROM student WHERE name IN ('17', 'Bo')",
                "SELECT CAST(name AS INTEGER) AS n FROM student WHERE name IN ('17', 'Bo') AND n = 17",
                "SELECT n FROM (SELECT name, CAST(name AS INTEGER) AS n FROM student) s WHERE name IN ('17', 'Bo') AND n = 17",
                "SELECT name FROM student WHERE name IN ('17', 'Bo') GROUP BY name HAVING CAST(name AS INTEGER) = 17"
            })
    void norIsAResultThatBecomesACondition(String query) throws IOException {
        assertThat(ask("lower(faculty) = 'law' AND born < '2020-01-01'", query)).isEqualTo("17");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 7", "name IN ('a', 'b')"})
    void anIndexFindsHerRows(String condition) throws SQLException {
        requireIndex(condition, "SELECT * FROM student");
        requireIndex("lower(faculty) = 'law'", "SELECT upper(name) FROM student WHERE " + condition);
    }

    private static void requireIndex(String condition, String query) throws SQLException {
        String sql = new TranslatedQuery(query, FakeEngine.NORTH, rights(condition), () -> {}).sql();
        try (Connection connection = new SQLiteConfig()
                        .createConnection(
                                "jdbc:sqlite:" + folder.resolve("tables.db").toUri() + "?vfs=unix-excl");
                Statement statement = connection.createStatement()) {
            var _ = new Callbacks(connection);
            StringBuilder plan = new StringBuilder();
            for (ResultSet rows = statement.executeQuery("EXPLAIN QUERY PLAN " + sql); rows.next(); ) {
                plan.append(rows.getString("detail")).append('\n');
            }
            assertThat(plan).contains("SEARCH table student").doesNotContain("SCAN table student");
        }
    }

    private static Rights rights(String condition) {
        return RightsReader.read("ada", List.of("read student where " + condition), FakeEngine.NORTH, Assertions::fail);
    }

    private static String ask(String condition, String query) throws IOException {
        StringJoiner ids = new StringJoiner(" ");
        tables.query(List.of(query), List.of(), rights(condition), new Results() {
            @Override
            public void begin(List<String> columns) {}

            @Override
            public void row(List<Value> row) {
                ids.add(Values.plain(row.getFirst()));
            }

            @Override
            public void end() {}
        });
        return ids.toString();
    }
}
