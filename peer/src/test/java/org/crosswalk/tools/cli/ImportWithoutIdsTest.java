package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ImportWithoutIdsTest extends WithRegistry {
    private static final String EXAMS = "SELECT student_id, course_id, grade FROM exam ORDER BY 1, 2";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/staff");
    }

    @BeforeEach
    void enrol() {
        registry.ok("sql", "north", """
                INSERT INTO student VALUES (1, '007', 'Ada', NULL), (2, '1', 'Bo', NULL);
                INSERT INTO course VALUES (10, 'L101', NULL), (11, 'A1', NULL);
                INSERT INTO exam VALUES (100, 1, 10, 5)""");
    }

    private Path sheet(String... lines) throws IOException {
        return Files.write(scratch.resolve("sheet.csv"), List.of(lines));
    }

    @Test
    void rowsAreFoundByTheirNumber() throws IOException {
        Path file = sheet("Spring term", "", "Name;Number", "Ada Oak;007", "Cy;S3");
        registry.ok("import", "north", "student", file, "--upsert");

        assertThat(registry.rows("north", "SELECT name FROM student ORDER BY id"))
                .containsExactly("Ada Oak", "Bo", "Cy");
        assertThat(registry.ok("import", "north", "student", file, "--upsert")).contains("Nothing was committed");
    }

    @Test
    void parentsAreFoundByTheirs() throws IOException {
        registry.ok(
                "import", "north", "exam", sheet("Student Number,Code,Grade", "007,L101,8", "1,L101,6"), "--upsert");
        registry.ok(
                "import",
                "north",
                "exam",
                sheet("Matrikel,course_code,grade", "1,A1,4"),
                "--column",
                "Matrikel=student_number");

        assertThat(registry.rows("north", EXAMS)).containsExactly("1,10,8", "2,10,6", "2,11,4");
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE id = 100"))
                .containsExactly("8");
    }

    @Test
    void aParentMayBeInTheSameTable() throws IOException {
        registry.ok("import", "north", "student", sheet("number,mentor number", "007,1", "1,"), "--upsert");

        assertThat(registry.rows("north", "SELECT id, mentor FROM student ORDER BY id"))
                .containsExactly("1,2", "2,");
    }

    @Test
    void aDoubtfulLineRefusesTheWholeSheet() throws IOException {
        assertThat(registry.failure(
                        "import", "north", "exam", sheet("number,code,grade", "1,A1,4", "7,A1,4"), "--batch", 1))
                .contains("line 3: there is no student(number = '7')");
        assertThat(registry.failure(
                        "import", "north", "exam", sheet("number,code,grade", "1,A1,4", "1,A1,5"), "--upsert"))
                .contains("is on line 2 too");
        assertThat(registry.failure("import", "north", "student", sheet("number,name", "7,Ada"), "--upsert"))
                .contains("what a spreadsheet makes");
        assertThat(registry.failure("import", "north", "student", sheet("number,name", ",Ada"), "--upsert"))
                .contains("line 2: number: it is empty");
        assertThat(registry.failure("import", "north", "course", sheet("code,title", "A1,Art", "B2,New"), "--upsert"))
                .contains("id", "Nothing was committed");

        assertThat(registry.rows("north", EXAMS)).containsExactly("1,10,5");
        assertThat(registry.rows("north", "SELECT count(*) FROM student")).containsExactly("2");
    }
}
