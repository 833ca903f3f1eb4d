package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code arrived} says of exams that need an enrolment, and name their student by another id. */
@Timeout(180)
class ReceiptsOfExamsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/enrolments");
    }

    @BeforeEach
    void enterAStudent() {
        registry.commit("south", "INSERT INTO student VALUES (1, 7, 'Ines')");
    }

    @Test
    void aGradeIsMeantForWhereALaterEnrolmentSendsIt() {
        String exam = registry.commit("north", "INSERT INTO exam VALUES (7, 'L101', 8)");
        assertThat(registry.ok("arrived", exam)).contains("not meant for 1");

        registry.ok("offline", "south");
        registry.ok("sql", "north", "INSERT INTO enrolment VALUES (7)");
        assertThat(registry.run("arrived", exam).exitCode()).isOne();

        registry.ok("online", "south");
        registry.ok("wait");
        assertThat(registry.ok("arrived", exam)).contains("shown at 2 of 2");
    }

    @Test
    void aSheetHasNotArrivedWhileAnEnrolmentThatBringsMoreOfItIsQueued() {
        registry.commit("south", "INSERT INTO student VALUES (2, 8, 'Otto')");
        registry.commit("north", "INSERT INTO enrolment VALUES (7)");
        String sheet = registry.commit("north", "INSERT INTO exam VALUES (7, 'L101', 8), (8, 'L101', 6)");
        registry.ok("arrived", sheet);

        registry.ok("offline", "south");
        registry.commit("north", "INSERT INTO enrolment VALUES (8)");
        assertThat(registry.run("arrived", sheet).exitCode()).isOne();

        registry.ok("online", "south");
        registry.ok("wait");
        registry.ok("arrived", sheet);
    }

    @Test
    void aNameThatIsCorrectedBesideAnExamIsNoCollision() {
        String both = registry.commit("north", """
                BEGIN; INSERT INTO enrolment VALUES (7); INSERT INTO exam VALUES (7, 'L101', 8);
                UPDATE student SET name = 'Inez'; COMMIT""");
        assertThat(registry.rows("south", "SELECT * FROM student")).containsExactly("1,7,Inez");
        registry.ok("arrived", both);
        assertThat(registry.ok("status")).doesNotContain("lost");
    }
}
