package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code arrived} says of rows that a peer has deleted for itself alone. */
@Timeout(180)
class ReceiptsOfDeletesTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/parts");
    }

    @Test
    void theDeleteOfAllPartsIsNotReportedAsDoneWhileTheOriginKeepsTheRow() {
        registry.commit("north", "INSERT INTO student VALUES (1, 'Ada', 'York')");
        registry.ok("wait");
        String delete = registry.commit("south", "DELETE FROM detail");
        registry.ok("wait");

        assertThat(registry.rows("north", "SELECT * FROM student")).containsExactly("1,Ada,York");
        assertThat(registry.run("arrived", delete).out()).containsPattern("north .* it keeps the rows");
        String atOrigin = registry.commit("north", "DELETE FROM student");
        assertThat(registry.run("arrived", atOrigin).out()).doesNotContain("keeps");
    }

    @Test
    void aRowThatARelayHasDeletedIsNotSaidToShowBehindIt() {
        String insert = registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
        registry.commit("south", "DELETE FROM exam");

        assertThat(registry.rows("west", "SELECT * FROM exam")).isEmpty();
        assertThat(WithConsortium.squeezed(registry.run("arrived", insert).out()))
                .contains("south has it, but a value lost", "deleted it")
                .doesNotContain("west");
    }

    @Test
    void aKeptRowIsNamedAlsoWhereTheRestOfTheTransactionShows() {
        registry.commit("north", "INSERT INTO student VALUES (1, 'Ada', 'York'), (2, 'Bo', 'Bath')");
        String both = registry.commit(
                "south",
                "BEGIN; DELETE FROM detail WHERE student = 1; UPDATE detail SET text = 'Hull' WHERE kind = 'city'; COMMIT");
        assertThat(registry.rows("north", "SELECT city FROM student ORDER BY id"))
                .containsExactly("York", "Hull");
        assertThat(registry.run("arrived", both).out()).containsPattern("north +shows it +it keeps the rows");
    }

    @Test
    void aLongHistoryHidesNoDelete() {
        registry.commit("north", "INSERT INTO exam VALUES (1, 1)");
        for (int grade = 2; grade < 8; grade++) {
            registry.commit("north", "UPDATE exam SET grade = " + grade);
        }
        String delete = registry.commit("south", "DELETE FROM exam");
        String correction = registry.commit("north", "UPDATE exam SET grade = 9");

        Registry.Outcome outcome = registry.run("arrived", correction);
        assertThat(outcome.exitCode()).as(outcome.out()).isOne();
        assertThat(outcome.out()).contains(delete + " deleted it");
        assertThat(registry.ok("arrived", delete)).contains("it keeps the rows");
        assertThat(registry.ok("why", "south", "exam", "id=1")).contains(delete);
    }

    @Test
    void nobodyBehindARelayThatHasDeletedARowIsStillToGetItsCorrection() {
        registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
        registry.ok("wait");
        registry.commit("south", "DELETE FROM exam");
        registry.ok("wait");
        String correction = registry.commit("north", "UPDATE exam SET grade = 9");
        registry.ok("wait");

        assertThat(WithConsortium.squeezed(registry.run("arrived", correction).out()))
                .contains("south has it, but a value lost", "not meant for 1")
                .doesNotContain("still to get it");
    }

    /** A relay passes on the end of the old grade if the row was at rest, and its delete is not yet. */
    @Test
    void norDoesAnybodyThereShowItHoweverSoonItFollowsTheDelete() throws InterruptedException {
        for (int exam = 1; exam <= 6; exam++) {
            registry.commit("north", "INSERT INTO exam VALUES (" + exam + ", 4)");
            Thread.sleep(1200);
            registry.commit("south", "DELETE FROM exam");
            String correction = registry.commit("north", "UPDATE exam SET grade = 9 WHERE id = " + exam);
            assertThat(WithConsortium.squeezed(
                            registry.run("arrived", correction).out()))
                    .contains("south has it, but a value lost", "not meant for 1");
        }
    }
}
