package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ImportCommandTest extends WithRegistry {
    @Test
    void anExportImportsAsTheSameRows() throws IOException {
        registry.ok("sql", "north", """
                INSERT INTO student VALUES (-1, '=1+1', '', TRUE, '2001-02-03'), (2, ' Zoë "Z",
                ', NULL, FALSE, NULL)""");
        String query = "SELECT * FROM student ORDER BY id";
        String before = registry.ok("sql", "north", query, "--format", "json");
        Path file = scratch.resolve("students.csv");

        assertThat(registry.ok("export", "north", "student", file)).startsWith("Exported 2 rows");
        assertThat(Files.readString(file)).startsWith("\uFEFFid,name,faculty,active,born\r\n-1,\"'=1+1\",\"'\",true,");
        registry.ok("sql", "north", "DELETE FROM student");
        assertThat(registry.ok("import", "north", "student", file))
                .startsWith("Committed 2 rows (lines 2 to 3) as north:");
        assertThat(registry.ok("sql", "north", query, "--format", "json")).isEqualTo(before);
    }

    @Test
    void anExportMissesNoRowWithAPlaceholderInItsKey() throws IOException {
        registry.ok("import", "north", "student", sheet("id,name,faculty", "1,a,Law", "2,b,Law", "3,c,Law"));
        registry.ok("import", "south", "seat", sheet("desk,visitor", "a,7", "a,8", "b,7"));
        registry.ok("wait");
        assertThat(registry.ok("export", "south", "seat").lines().skip(1))
                .hasSize(6)
                .containsExactlyElementsOf(registry.rows("south", "SELECT * FROM seat ORDER BY desk, visitor"));
    }

    @Test
    void anEmptyCellErasesAValueOnlyWhenToldTo() throws IOException {
        registry.ok(
                "sql",
                "north",
                "INSERT INTO student (id, name) VALUES (1, 'Ada');"
                        + "INSERT INTO exam (student, course, grade) VALUES (1, 'A', 7), (1, 'B', 7)");
        Path file = sheet("student,course,grade", "1,A,8", "1,B,", "1,C,");
        String grades = "SELECT course, grade FROM exam ORDER BY course";
        assertThat(registry.run("import", "north", "exam", file, "--upsert").err())
                .contains("first on line 3: grade", "--erase-empty");
        assertThat(registry.rows("north", grades)).containsExactly("A,8.00", "B,7.00", "C,");
        registry.ok("import", "north", "exam", file, "--upsert", "--erase-empty");
        assertThat(registry.rows("north", grades)).containsExactly("A,8.00", "B,", "C,");
    }

    @Test
    void aUsualSheetIsOneTransactionAndALargerOneGoesInPieces() throws IOException {
        assertThat(registry.ok("import", "north", "student", students(10_000, "x")))
                .contains("10001) as north:");
        assertThat(registry.ok("import", "north", "student", students(10_001, "y"), "--upsert"))
                .contains("as 11 transactions");
    }

    private Path students(int count, String name) throws IOException {
        return sheet(IntStream.rangeClosed(0, count)
                .mapToObj(id -> id == 0 ? "id,name" : id + "," + name)
                .toArray(String[]::new));
    }

    @Test
    void aBadLineAnywhereCommitsNothing() throws IOException {
        Path file = sheet("id,name", "1,Ada", "x,Bo", "3,Cy", "4,");
        assertThat(registry.failure("import", "north", "student", file, "--batch", 1))
                .contains("line 3: id: 'x' is not a number", "line 5: name: it is empty", "Nothing was committed.");
        assertThat(ids()).isEmpty();
    }

    @Test
    void aRefusedBatchSaysWhatWasCommittedAndHowToGoOn() throws IOException {
        registry.ok("sql", "north", "INSERT INTO student (id, name) VALUES (4, 'Old')");
        Path file = sheet("id,name", "1,a", "2,b", "", "3,c", "4,d", "5,e");

        assertThat(registry.failure("import", "north", "student", file, "--batch", 2))
                .contains("line 6: ", "--upsert", "Committed 2 rows (lines 2 to 3) as north:", "--from-line 4");
        assertThat(ids()).containsExactly("1", "2", "4");

        assertThat(registry.ok("import", "north", "student", file, "--from-line", 4, "--upsert"))
                .startsWith("Committed 3 rows (lines 5 to 7)");
        assertThat(registry.rows("north", "SELECT string_agg(name, '' ORDER BY id) FROM student"))
                .containsExactly("abcde");
    }

    @Test
    void aMissingParentIsTracedToItsLine() throws IOException {
        registry.ok("sql", "north", "INSERT INTO student (id, name) VALUES (1, 'Ada')");
        assertThat(registry.failure("import", "north", "exam", sheet("student,course", "1,L1", "11,L1", "1,M2")))
                .contains("line 3: ", "student(id = 11)", "Nothing was committed.");
    }

    @Test
    void aDryRunCommitsNothing() throws IOException {
        assertThat(registry.ok(
                        "import",
                        "north",
                        "student",
                        sheet("Nr,name,x", "1,Ada,9"),
                        "--dry-run",
                        "--column",
                        "nr=id",
                        "--ignore",
                        "x"))
                .contains("Nothing was committed.");
        assertThat(ids()).isEmpty();
    }

    private List<String> ids() {
        return registry.rows("north", "SELECT id FROM student ORDER BY id");
    }

    private Path sheet(String... lines) throws IOException {
        return Files.write(scratch.resolve("sheet.csv"), List.of(lines));
    }
}
