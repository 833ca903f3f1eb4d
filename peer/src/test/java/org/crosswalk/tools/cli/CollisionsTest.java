package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CollisionsTest extends WithNumberedRows {
    private static final String NOTE = "a value lost where two rows were inserted as tally(id = 3)";

    private String loser = "";
    private String winner = "";

    @BeforeEach
    void collide() {
        registry.ok("offline", "laptop");
        loser = registry.commit("laptop", "INSERT INTO tally VALUES (3, 400, 'same'), (4, 1, NULL)");
        winner = registry.commit("campus", "INSERT INTO tally VALUES (3, 500, 'same'), (4, 1, 'agrees')");
        registry.ok("online", "laptop");
        registry.ok("wait");
    }

    @Test
    void bothTransactionsFailAndTheStatusNamesTheRowUntilOneIsUndone() throws Exception {
        String message =
                "laptop and campus both inserted tally(id = 3): n = 400 of " + loser + " lost to 500 of " + winner;
        assertThat(failedArrival(loser)).contains("has it, but a value lost", message);
        assertThat(failedArrival(winner)).contains("shows it, but", message);
        for (String data : new String[] {"campus", "empty"}) {
            registry.restart("campus", scratch.resolve(data));
            registry.ok("wait");
            assertThat(registry.ok("status").lines().skip(1)).hasSize(2).allMatch(line -> line.endsWith(NOTE));
        }

        registry.ok("undo", loser);
        registry.ok("wait");
        assertThat(registry.ok("status")).doesNotContain("lost");
        registry.ok("arrived", winner);
    }

    @Test
    void choosingAValueEndsTheCollision() {
        String choice = registry.commit("laptop", "UPDATE tally SET n = 400 WHERE id = 3");
        assertThat(registry.ok("status")).doesNotContain("lost");
        registry.ok("arrived", choice);
    }

    @Test
    void anUpdateThatLosesHasNotArrivedAndIsNoCollision() {
        registry.commit("campus", "DELETE FROM tally; INSERT INTO tally VALUES (1, 0, NULL)");
        registry.commit("laptop", "DELETE FROM tally WHERE id <> 1");
        registry.ok("offline", "laptop");
        String earlier = registry.commit("laptop", "UPDATE tally SET n = 5");
        String later = registry.commit("campus", "UPDATE tally SET n = 8");
        registry.ok("online", "laptop");
        registry.ok("wait");

        assertThat(failedArrival(earlier)).contains("in tally(id = 1), n = 5 of " + earlier + " lost to 8", "is later");
        registry.ok("arrived", later);
        assertThat(registry.ok("status")).doesNotContain("lost");
    }

    private String failedArrival(String transaction) {
        Registry.Outcome outcome = registry.run("arrived", transaction);
        assertThat(outcome.exitCode()).as(outcome.out()).isEqualTo(1);
        return outcome.out();
    }
}
