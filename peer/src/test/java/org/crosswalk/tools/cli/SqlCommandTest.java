package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SqlCommandTest extends WithRegistry {
    @Test
    void editsRowsAndPrintsThemInEachFormat() {
        assertThat(
                        sql(
                                "INSERT INTO student VALUES (1, 'Ada; x', 'Law', 1, '2001-02-03'), ('2', 'B' || 'o', NULL, NULL, NULL)"))
                .startsWith("2 rows inserted in north:");
        sql("INSERT INTO exam (student, course, grade) SELECT id, 'L1', id + 6.5 FROM student");
        assertThat(sql("UPDATE exam e SET grade = e.grade + 1 WHERE student IN (SELECT id FROM student WHERE active)"))
                .startsWith("1 row updated");
        assertThat(sql("DELETE FROM exam WHERE grade > 99")).isEqualTo("0 rows deleted.\n");

        String query = "SELECT name, grade, born FROM student JOIN exam ON id = student ORDER BY id";
        assertThat(sql(query)).isEqualTo("""
                name    grade  born
                ----    -----  ----
                Ada; x  8.50   2001-02-03
                Bo      8.50   NULL
                (2 rows)
                """);
        assertThat(registry.ok("sql", "north", query, "--format", "json")).isEqualTo("""
                {"columns":["name","grade","born"],"rows":[["Ada; x",8.50,"2001-02-03"],["Bo",8.50,null]]}
                """);
        assertThat(registry.rows("north", query)).containsExactly("\"Ada; x\",8.50,2001-02-03", "Bo,8.50,");
    }

    @Test
    void aTransactionSeesItsOwnEditsAndIsCheckedAtItsEnd() {
        sql("INSERT INTO student (id, name) VALUES (1, 'Ada'), (2, 'Bo')");
        List<String> seen = registry.rows("north", """
                BEGIN;
                INSERT INTO exam VALUES (3, 'L1', 4, '2025-06-30 14:05');
                INSERT INTO student (id, name) VALUES (4, 'it''s');
                UPDATE student SET id = 3 WHERE id = 4;
                UPDATE exam SET grade = grade * 2;
                UPDATE exam SET grade = grade + 0.5, sat = DEFAULT WHERE sat > '2025-01-01';
                DELETE FROM student WHERE name = 'Bo';
                SELECT name, grade FROM student LEFT JOIN exam ON id = student ORDER BY id DESC;
                COMMIT""");
        assertThat(seen).containsExactly("it's,8.50", "Ada,");
        assertThat(registry.rows(
                        "north", "SELECT id, grade, sat FROM student LEFT JOIN exam ON id = student ORDER BY id"))
                .containsExactly("1,,", "3,8.50,");
    }

    @Test
    void aLargeTransactionSeesItsOwnEditsAndNobodyElseDoes() {
        String many = """
                BEGIN;
                INSERT INTO student (id, name)
                  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000) SELECT i, 'x' FROM n;
                DELETE FROM student WHERE id % 2 = 0;
                """;
        assertThat(registry.rows("north", many + "SELECT count(*), max(id) FROM student; ROLLBACK"))
                .containsExactly("20000,39999");
        assertThat(failure(many + "UPDATE student SET name = 'y'; UPDATE student SET name = 'z'; DELETE FROM student"))
                .contains("statement 6", "a transaction may change 100000 rows");
        assertThat(registry.rows("north", "SELECT count(*) FROM student")).containsExactly("0");
    }

    /** Each statement of the one script commits by itself, so none of them is sent pending rows. */
    @Test
    void aScriptEndsTheSameInOneTransactionAsInMany() {
        sql("INSERT INTO student (id, name) VALUES (0, 'a'), (1, 'b'), (2, 'c')");
        List<String> conditions = List.of(
                "student = %d AND course = 'C%d'",
                "student = %d OR course = 'C%d'",
                "NOT student = %d AND course = 'C%d'",
                "student = '%d' AND grade > %d",
                "student = %d.0 AND course <> 'C%d'",
                "student = %d AND grade < %d + (SELECT avg(grade) FROM exam)");
        Random random = new Random(1);
        StringBuilder script = new StringBuilder();
        for (int i = 0; i < 200; i++) {
            int student = random.nextInt(3);
            int course = random.nextInt(3);
            String where = " WHERE "
                    + conditions.get(random.nextInt(conditions.size())).formatted(random.nextInt(3), random.nextInt(3));
            script.append(
                            switch (random.nextInt(6)) {
                                case 0 -> "DELETE FROM exam" + where;
                                case 1, 2 -> "UPDATE exam SET grade = (grade + 1) % 7 + 1" + where;
                                default ->
                                    ("INSERT INTO exam (student, course, grade) SELECT %d, 'C%d', 3 WHERE NOT EXISTS"
                                                    + " (SELECT 1 FROM exam WHERE student = %1$d AND course = 'C%2$d')")
                                            .formatted(student, course);
                            })
                    .append("; SELECT * FROM exam ORDER BY student, course;");
        }
        List<String> inOne = registry.rows("north", "BEGIN;" + script + "ROLLBACK");
        assertThat(inOne).hasSizeGreaterThan(800).isEqualTo(registry.rows("north", script.toString()));
    }

    @Test
    void whatFailsOrIsNotCommittedChangesNothing() {
        String begin = "BEGIN; INSERT INTO student (id, name) VALUES (1, 'Ada');\n";
        sql(begin + "ROLLBACK");
        assertThat(failure(begin)).contains("has no COMMIT");
        assertThat(failure(begin + "SELECT x; COMMIT"))
                .contains("statement 3, on line 2: there is no column x", "rolled back");
        assertThat(failure(begin + "INSERT INTO exam (student, course) VALUES (9, 'L1'); COMMIT"))
                .contains("statement 4");
        assertThat(failure("INSERT INTO student (id, name) VALUES (1, 'Ada'), (1.5, 'Bo')"))
                .contains("student.id: 1.5");
        assertThat(failure("DROP TABLE student")).contains("schema.sql");
        assertThat(registry.rows("north", "SELECT count(*) FROM student")).containsExactly("0");
    }

    @Test
    void longNumbersKeepTheirDigitsThroughAnUpdate() {
        sql("INSERT INTO account VALUES (100000000000000000000000000001, 0.00000001, 1e-7)");
        sql("UPDATE account SET amount = amount + number");
        assertThat(registry.rows("north", "SELECT * FROM account"))
                .containsExactly("100000000000000000000000000001,100000000000000000000000000001.00000001,0.00000010");
    }

    @Test
    void aRowWithAPlaceholderInItsKeyCanBeEdited() {
        sql("INSERT INTO student (id, name, faculty) VALUES (1, 'Ada', 'Law'), (2, 'Bo', 'Law')");
        registry.ok("wait");
        assertThat(registry.ok("sql", "south", "SELECT desk FROM seat")).containsPattern("\\?[0-9a-f]{8}\n");
        registry.ok("sql", "south", "DELETE FROM seat WHERE visitor = 1 AND desk IS PLACEHOLDER");
        assertThat(registry.rows("south", "SELECT visitor FROM seat")).containsExactly("2");
    }

    @Test
    void aNumberIsNoCondition() {
        sql("INSERT INTO student (id, name) VALUES (1, 'Ada'), (2, 'Bo'), (3, 'Cy')");
        for (String condition : List.of("id = 1 OR 2", "id", "NOT id - 1", "CASE WHEN id THEN TRUE END")) {
            assertThat(failure("DELETE FROM student WHERE " + condition)).contains("is not a condition");
        }
        assertThat(registry.rows("north", "SELECT count(*) FROM student")).containsExactly("3");
    }

    private String sql(String statements) {
        return registry.ok("sql", "north", statements);
    }

    private String failure(String statements) {
        return registry.failure("sql", "north", statements);
    }
}
