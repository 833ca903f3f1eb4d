package org.crosswalk.host.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.sql.FakeEngine.ask;
import static org.crosswalk.host.sql.FakeEngine.put;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.translate.TranslatedQuery;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query that would explode is refused, and a large one that would not is answered. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryBoundsTest {
    private static final String LONG = "name || '" + "w".repeat(200_000) + "'";

    @AutoClose
    private SqlTables tables;

    @BeforeEach
    void fill(@TempDir Path folder) {
        FakeEngine engine = new FakeEngine();
        tables = engine.open(folder, FakeEngine.NORTH, 1, Duration.ofMinutes(3));
        tables.publish(engine.step(put("student", 1, "Ada"), put("student", 2, "Bo")));
    }

    @Test
    void aLongTermIsCountedWhereverItIsRepeated() {
        for (String query : List.of(
                "SELECT " + LONG + " FROM student ORDER BY 1" + ", 1".repeat(20_000),
                "SELECT " + LONG + " AS x FROM student ORDER BY x" + ", x".repeat(20_000),
                "SELECT " + LONG + " FROM student GROUP BY 1" + ", 1".repeat(20_000),
                "SELECT 1 FROM student WHERE (" + LONG + ", id) IN ((name, 0)" + ", (name, 1)".repeat(12_000) + ")")) {
            assertThatThrownBy(() -> ask(tables, query)).hasMessage("the query is too large");
        }
    }

    @Test
    void aLongTermIsNotRepeatedForEachConstantRowOrFurtherTest() {
        String rows = each(12_000, i -> "('x', " + i + ")", ", ");
        assertThat(ask(tables, "SELECT id FROM student WHERE (%1$s, id) IN (%2$s, (%1$s, 2))".formatted(LONG, rows)))
                .isEqualTo("[[2]]");
        String tests = each(3_000, i -> "id = " + (i + 2), " OR ");
        assertThat(ask(tables, "SELECT id FROM student WHERE " + LONG + " = 'x' OR " + tests))
                .isEqualTo("[[2]]");
    }

    @Test
    void aWithQueryIsCountedAsItIsOnceMerged() {
        String query = "WITH a AS (SELECT name || '" + "w".repeat(1_500) + "' AS x FROM student),"
                + " b AS (SELECT 1 FROM a WHERE 'z' IN (x" + ", x".repeat(1_500) + ")) SELECT 1 FROM b"
                + " UNION ALL SELECT 1 FROM b".repeat(100);
        assertThatThrownBy(() -> new TranslatedQuery(query, FakeEngine.NORTH)).hasMessageContaining("too large");
    }

    @Test
    void theTranslationLooksAtTheDeadlineWithoutAnyConstant() {
        Runnable late = () -> {
            throw new IllegalStateException("late");
        };
        assertThatThrownBy(() -> new TranslatedQuery("SELECT id FROM student", FakeEngine.NORTH, null, late))
                .hasMessage("late");
    }

    @Test
    void aCaseMayHaveThousandsOfRanges() {
        String ranges = each(9_000, i -> "WHEN id > " + (8_999 - i) + " THEN " + i, " ");
        assertThat(ask(tables, "SELECT CASE " + ranges + " END FROM student ORDER BY id"))
                .isEqualTo("[[8999],[8998]]");
    }

    @Test
    void lettersThatBecomeSeveralChangeCaseInALongText() {
        String doubled =
                "WITH RECURSIVE r (n, x) AS (SELECT 0, '%s' UNION ALL SELECT n + 1, x || x FROM r WHERE n < %d) ";
        assertThat(ask(
                        tables,
                        doubled.formatted("ßİ", 21) + "SELECT length(upper(x)), length(lower(x)) FROM r WHERE n = 21"))
                .isEqualTo("[[6291456,6291456]]");
        assertThat(ask(
                        tables,
                        doubled.formatted("ΣΟΦΟΣ 𐐀 ", 12)
                                + "SELECT replace(lower(x), 'σοφος 𐐨 ', '') FROM r WHERE n = 12"))
                .isEqualTo("[[\"\"]]");
    }

    @Test
    void aReportComputesOnlyTheRowsThatItKeeps() {
        String step =
                "SELECT id, share, CASE WHEN share >= 90 THEN 'A' WHEN share >= 75 THEN 'B' WHEN share >= 50 THEN 'C' END";
        String report = "WITH a AS (SELECT id, 80 / (id - 1) AS share, CASE WHEN born < DATE '1995-01-01' THEN 1"
                + " WHEN born < DATE '2000-01-01' THEN 2 ELSE 3 END AS age FROM student),"
                + " b AS (" + step + " AS band FROM a), c AS (" + step + " || band AS bands FROM b)"
                + " SELECT bands, count(*) FROM c WHERE id <> 1 GROUP BY bands";
        assertThat(ask(tables, report)).isEqualTo("[[\"BB\",1]]");
        assertThat(ask(tables, report + " -- " + "remark ".repeat(10_000))).isEqualTo("[[\"BB\",1]]");
    }

    @Test
    void aStatementMayHaveManyListsOfRows() {
        String lists = each(
                600, i -> "(SELECT count(*) FROM student WHERE (id, name) IN ((1, 'Ada'), (2, '" + i + "')))", ", ");
        assertThat(ask(tables, "SELECT " + lists)).isEqualTo("[[" + each(600, _ -> "1", ",") + "]]");
        String sources = each(600, i -> "(SELECT max(x) FROM (VALUES (0), (" + i + ")) v (x))", ", ");
        assertThat(ask(tables, "SELECT " + sources)).isEqualTo("[[" + each(600, String::valueOf, ",") + "]]");
    }

    @Test
    void decimalsAreSummedOverLargeAndMovingFrames() {
        String marks = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) ";
        assertThat(
                        ask(
                                tables,
                                marks + "SELECT max(run) = 500005000, max(mean) = 5000.05 FROM"
                                        + " (SELECT sum(i * 0.1) OVER (ORDER BY i) AS run, avg(i * 0.1) OVER () AS mean FROM n)"))
                .isEqualTo("[[true,true]]");
        String frames = "SELECT sum(x) OVER (PARTITION BY i / 10 ORDER BY i ROWS %s) FROM"
                + " (VALUES (1, NULL), (2, 1.5), (3, 2.2), (4, NULL), (5, NULL), (11, 0.1)) v (i, x) ORDER BY i";
        assertThat(ask(tables, frames.formatted("1 PRECEDING"))).isEqualTo("[[null],[1.5],[3.7],[2.2],[null],[0.1]]");
        assertThat(ask(tables, frames.formatted("BETWEEN CURRENT ROW AND 1 FOLLOWING")))
                .isEqualTo("[[1.5],[3.7],[2.2],[null],[null],[0.1]]");
        assertThat(ask(tables, frames.formatted("BETWEEN 2 PRECEDING AND 1 PRECEDING")))
                .isEqualTo("[[null],[null],[1.5],[3.7],[2.2],[null]]");
    }

    private static String each(int count, IntFunction<String> part, String separator) {
        return IntStream.range(0, count).mapToObj(part).collect(joining(separator));
    }
}
