package org.crosswalk.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Runs the lab's judges, as their commands do. What they print says what is wrong. */
class JudgesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "chase --seed 5000 --seeds 20 --sequential",
                "chase --seed 5000 --seeds 20 --invent --keys --uniques",
                "chase --seed 5000 --seeds 10 --invent --targets 2",
                "chase path:20 clique:5 keys:100 chain:10 ontology:200",
                "rights --seed 43807 --seeds 1",
                "rights --seed 900032 --seeds 1",
                "rights --seed 900217 --seeds 1",
                "serial --seed 4000 --seeds 6 --edits 60",
                "serial --seeds 6 --edits 50 --changes 4",
                "serial --seeds 4 --edits 50 --changes 4 --kinds ADD,ALTER,RENAME,COLUMN,PEER,LAPTOP --as-if-always",
                "serial --only 134,138,191,248,355 --edits 60 --changes 3 --then RESTART,UPGRADE,LOST_DISK"
            })
    void findsNothing(String arguments) {
        assertThat(lab(arguments.split(" "))).isZero();
    }

    @Test
    void anEqualityDoesNotSupportItselfByARecursion() {
        findsNothing("chase --seed 90210 --seeds 1 --invent --keys --uniques --sequential");
        findsNothing("chase --seed 710162 --seeds 1 --invent --keys --uniques");
    }

    @Test
    @ExpectedToFail("an equality ends the match that is its reason, and the two take turns until the chase is stopped")
    void anEqualityKeepsItsOwnReason() {
        findsNothing("chase --seed 71732 --seeds 1 --invent --keys --uniques");
    }

    /** Small networks have hidden every collapse and loss that only many peers bring. */
    @Test
    void threeHundredPeersEndWithTheRowsOfTheModel(@TempDir Path folder) {
        assertThat(lab(
                        "count",
                        "--dir=" + folder,
                        "--peers=300",
                        "--rows=100000",
                        "--seed=9",
                        "--rate=5000",
                        "--seconds=2"))
                .isZero();
    }

    private static int lab(String... arguments) {
        return new CommandLine(new Main()).execute(arguments);
    }
}
