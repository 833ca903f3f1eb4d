package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ArrivedCommandTest extends WithConsortium {
    @Test
    void aGradeIsStillToComeThenHeldThenShown() {
        registry.ok("offline", "north");
        String grade = registry.commit("north", "INSERT INTO exam VALUES (1, 'ART1', 7)");
        assertThat(notYet(grade))
                .contains("north shows it", "south is still to get it from north", "west may still get it");

        registry.ok("online", "north");
        registry.ok("wait");
        assertThat(notYet(grade))
                .contains("south shows it", "west holds it a row of result refers to recognised(code = 'ART1')")
                .doesNotContain("laptop");
        assertThat(registry.ok("held", "west")).containsSubsequence(grade, "foreign_key", "lifts when", "is entered");
        assertThat(squeezed(registry.ok("held", "west", "--by-cause")))
                .contains("west holds 1 transaction", " 1 a row of result refers to recognised(code = 'ART1')");

        registry.commit("west", "INSERT INTO recognised VALUES ('ART1')");
        assertThat(registry.ok("arrived", grade)).contains("shown at 3 of 4 registries, and not meant for 1");
    }

    @Test
    void aGradeThatIsHeldWithALaterTransactionHasNotArrived() {
        String grade = registry.commit("north", "INSERT INTO exam VALUES (2, 'ART1', 7)");
        String later = registry.commit("north", "INSERT INTO enrolment VALUES (2, 'south')");
        assertThat(notYet(grade)).contains("south shows it", "west holds it with " + later + ": a row of result");

        registry.commit("west", "INSERT INTO recognised VALUES ('ART1')");
        assertThat(squeezed(registry.ok("arrived", grade))).contains("west shows it");
    }

    @Test
    void aRegistryThatIsDownCountsOnlyIfTheGradeGoesThere() throws IOException {
        registry.stop("laptop");
        String art = registry.commit("north", "INSERT INTO exam VALUES (2, 'ART1', 7)");
        assertThat(registry.ok("arrived", art)).contains("cannot be asked, but it is not meant for there");

        String law = registry.commit("north", "INSERT INTO exam VALUES (2, 'LAW1', 7)");
        assertThat(notYet(law)).contains("laptop cannot be asked it goes there from north, but laptop does not answer");
        String delete = registry.commit("north", "DELETE FROM exam WHERE course = 'LAW1'");
        assertThat(notYet(delete)).contains("it goes there from north");
    }

    @Test
    void anIdThatNamesNoTransactionIsRefused() {
        assertThat(registry.failure("arrived", "north:5")).contains("north has committed no transaction north:5");
        assertThat(registry.failure("arrived", "north:x")).contains("is not the id of a transaction");
        assertThat(registry.failure("arrived", "east:5")).contains("is not the id of a transaction");
    }

    @Test
    void aDeleteThatOnlyTakesBackALaterTransactionsWorkHasNotArrivedWhileThatShows() {
        registry.commit("north", "INSERT INTO exam VALUES (2, 'LAW1', 7)");
        registry.ok("offline", "laptop");
        String delete = registry.commit("laptop", "DELETE FROM grade");
        registry.commit("north", "INSERT INTO enrolment VALUES (2, 'south')");
        registry.ok("offline", "south");
        registry.ok("online", "laptop");
        registry.ok("wait");

        assertThat(registry.rows("south", "SELECT mark FROM exam")).containsExactly("70");
        assertThat(notYet(delete)).contains("south is still to get it");

        registry.ok("online", "south");
        registry.ok("wait");
        assertThat(registry.rows("south", "SELECT mark FROM exam")).isEmpty();
        registry.ok("arrived", delete);
    }

    private String notYet(String transaction) {
        Registry.Outcome outcome = registry.run("arrived", transaction);
        assertThat(outcome.exitCode()).as(outcome.out()).isEqualTo(1);
        return squeezed(outcome.out());
    }
}
