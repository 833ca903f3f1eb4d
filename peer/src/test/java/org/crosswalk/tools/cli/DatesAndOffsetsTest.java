package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DatesAndOffsetsTest {
    @Test
    void aTextIsItsDayBesideADateAndItsMomentBesideATimestamp(@TempDir Path original, @TempDir Path scratch)
            throws Exception {
        new TestNetwork(original).peer("north", "api = \"127.0.0.1:7001\"");
        Map<String, Boolean> conditions = Map.ofEntries(
                Map.entry("DATE '2001-03-04' = '2001-03-04T00:00:00+01:00'", true),
                Map.entry("'2001-03-04 00:00-0800' = day", true),
                Map.entry("day = '2001-03-03T23:00:00-01:00'", false),
                Map.entry("day <> '2001-03-04T00:00:00.000+05:30'", false),
                Map.entry("day < '2001-03-04T00:30:00+01'", false),
                Map.entry("day = '2001-03-04T00:30:00+01:00'", true),
                Map.entry("day('2001-03-04T00:30:00+01:00') = 4", true),
                Map.entry("EXTRACT(YEAR FROM '2001-12-31T23:30:00-01:00') = 2001", true),
                Map.entry("day >= '2001-03-04T10:00Z'", true),
                Map.entry("day < TIMESTAMP '2001-03-04T10:00Z'", true),
                Map.entry("day BETWEEN '2001-03-04T00:00:00-05:00' AND '2001-03-04T00:00:00+05:00'", true),
                Map.entry("day IN ('2001-03-05T10:00:00Z', '2001-03-04T00:00:00+01:00')", true),
                Map.entry("'2001-03-04T00:00:00+01:00' IN (SELECT day FROM exam)", true),
                Map.entry("(student, day) = (1, '2001-03-04T00:00:00+01:00')", true),
                Map.entry("nullif(day, '2001-03-04T00:00:00+01:00') IS NULL", true),
                Map.entry("entered = '2001-03-04T00:00:00+01:00'", true));
        try (Registry registry = new Registry(scratch, original)) {
            registry.ok("sql", "north", """
                    INSERT INTO student VALUES (1, 'Ada');
                    INSERT INTO exam (student, day, entered) VALUES (1, '2001-03-04', '2001-03-03T23:00:00Z');""");
            conditions.forEach((condition, holds) -> assertThat(
                            registry.rows("north", "SELECT student FROM exam WHERE " + condition))
                    .as(condition)
                    .hasSize(holds ? 1 : 0));
            assertThat(registry.failure("sql", "north", "SELECT day = '2001-03-04T00:00:00+99:00' FROM exam"))
                    .contains("not an ISO 8601 date");
        }
    }
}
