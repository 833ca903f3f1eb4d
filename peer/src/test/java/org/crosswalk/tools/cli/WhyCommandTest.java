package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class WhyCommandTest extends WithConsortium {
    @Test
    void aLetterIsFollowedToTheGradeThatWasEnteredAndNoOtherRow() throws IOException {
        String sheet = registry.commit("north", "INSERT INTO exam VALUES (2, 'LAW1', 3), (1, 'LAW1', 7)");
        registry.commit("south", "INSERT INTO course VALUES (501, 'LAW1')");
        assertThat(why("west", "result", "student=1"))
                .containsSubsequence(
                        "west shows result(student = 1, course = 'LAW1')",
                        "letter 'B' shown " + sheet,
                        "from south, by mapping south_to_west",
                        "exam(student = 1, course = 501)",
                        "mark = 70 " + sheet,
                        "scale(letter = 'B')",
                        "from north, by mapping north_to_south",
                        "grade = 7 " + sheet,
                        "enrolment(student = 1, campus = 'south') (the row) " + enrolment)
                .doesNotContain("student = 2", "letter = 'A'");

        Files.delete(registry.folder.resolve("secrets/north/token"));
        registry.stop("south");
        assertThat(why("west", "result", "student=1", "course=LAW1"))
                .as("with the relay away, and only the read-only token of the origin")
                .containsSubsequence("south does not answer", "from north", "grade = 7 " + sheet);
    }

    @Test
    void whatLostIsNamedWithTheReason() {
        String first = registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 7)");
        String second = registry.commit("south", "UPDATE exam SET mark = 90");
        assertThat(why("south", "exam", "student=1"))
                .containsPattern("mark 70 overridden .* " + second + " replaced it");
        assertThat(why("laptop", "grade", "student=1"))
                .contains("grade = 7 " + first + " lost there: " + second + " is later")
                .contains("mark = 70 " + first + " overridden there");

        String third = registry.commit("north", "DELETE FROM exam");
        assertThat(why("west", "result", "student=1", "course=LAW1"))
                .containsSubsequence("west does not show", "removed " + first, third + " deleted or changed");
    }

    @Test
    void aRowThatCannotBeMeantIsRefusedWithTheCause() {
        assertThat(why("north", "exam", "student=9", "course=X")).contains("no trace");
        assertThat(registry.failure("why", "north", "exam", "student=9")).contains("give just its whole key");
        assertThat(registry.failure("why", "north", "exam", "student=x")).contains("exam.student: 'x' is not a number");
        assertThat(registry.failure("why", "north", "exam", "pupil=1")).contains("has no column pupil");
        assertThat(registry.failure("why", "south", "course", "id=?0123abcd")).contains("no row of course");
        assertThat(registry.failure("why", "north", "student", "name=' OR ''='"))
                .contains("no row of student");
    }

    @Test
    void aPlaceholderIsTakenAsAnyCommandPrintsIt() {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 7), (1, 'ART1', 5)");
        String exported = registry.rows("south", "SELECT course FROM exam WHERE mark = 70")
                .getFirst();
        String digits = exported.substring("?placeholder:".length());
        String shown = "?" + digits.substring(0, 8);
        for (String spelling : List.of(
                shown,
                "?" + digits,
                exported,
                "PLACEHOLDER '" + digits + "'",
                "placeholder " + digits,
                "{\"placeholder\": \"" + digits + "\"}")) {
            assertThat(why("south", "exam", "student=1", "course=" + spelling))
                    .as(spelling)
                    .contains("south shows exam(student = 1, course = " + shown + ")", "mark 70 shown")
                    .doesNotContain("mark 50");
        }
    }

    @Test
    void theExamThatFirstNamedTheCourseIsNoPartOfAnothersTrail() {
        registry.commit("north", "INSERT INTO enrolment VALUES (2, 'south')");
        registry.commit("north", "INSERT INTO exam VALUES (2, 'LAW1', 3), (1, 'LAW1', 7)");

        assertThat(why("west", "result", "student=1")).contains("grade = 7").doesNotContain("student = 2");
        assertThat(why("west", "result", "student=2")).contains("grade = 3").doesNotContain("student = 1");
    }

    private String why(Object... arguments) {
        return squeezed(registry.ok("why", arguments));
    }
}
