package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Plays the shrunk cases that still fail, each under most delays. One that is mended moves up to the {@link KeptCasesTest}. */
class OpenCasesTest {
    private static final int SEEDS = 20;

    @Test
    @ExpectedToFail("the derivation of a worse copy is left out, although it passes for a phase")
    void aWorseCopyThatPassesIsDerived() throws IOException {
        play("a-worse-copy-passes-and-was-left-out");
    }

    @Test
    @ExpectedToFail("values that come back into the column that names their id give other rows than the meaning")
    void valuesOnACycleRenameTheirOwnPlaceholder() throws IOException {
        play("values-on-a-cycle-rename-their-own-placeholder");
    }

    @Test
    @ExpectedToFail("nobody waits for what a laptop's mappings give back")
    void aLaptopsEditShowsWithItsOwnEcho() throws IOException {
        play("a-laptops-edit-shows-without-its-own-echo");
    }

    @Test
    @ExpectedToFail("an excused delete ends a binding while the rows that it has bound are stuck")
    void anExcusedDeleteUnbindsNothingThatIsStuck() throws IOException {
        play("an-excused-delete-unbinds-what-is-stuck");
    }

    @Test
    @ExpectedToFail("an own edit ends a binding at once, while the rows that it has bound linger")
    void anOwnEditUnbindsNothingThatLingers() throws IOException {
        play("an-own-edit-unbinds-what-lingers");
    }

    @Test
    @ExpectedToFail("an undo does not cut the echo that a binding has placed in its row")
    void anUndoLeavesNoBoundEcho() throws IOException {
        play("an-undo-leaves-a-bound-echo");
    }

    @Test
    @ExpectedToFail("a delete does not wait for the absent peer that would derive the value anew")
    void aRowThatIsEnteredAgainKeepsWhatAnAbsentPeerAdds() throws IOException {
        play("an-excused-delete-takes-what-an-absent-peer-would-repeat");
    }

    private static void play(String name) throws IOException {
        Case open = CaseReader.read(Files.readString(Path.of("open-cases", name + ".case")));
        Network network = open.blueprint().read();
        for (long seed = open.seed(); seed < open.seed() + SEEDS; seed++) {
            Verdict verdict = Trial.play(open.with(seed), network, WorkLimit.AMPLE);
            assertThat(verdict.failure())
                    .as("seed %d: %s", seed, verdict.describe())
                    .isNull();
            assertThat(verdict.tally().keySet()).noneMatch(counted -> counted.startsWith("turns that were wrong"));
        }
    }
}
