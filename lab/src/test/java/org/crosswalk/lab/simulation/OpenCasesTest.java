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

/** Plays the shrunk cases that still fail, each under some delays. One that is mended moves up to the {@link KeptCasesTest}. */
class OpenCasesTest {
    private static final int SEEDS = 20;

    @Test
    @ExpectedToFail("nobody waits for what a laptop's mappings give back")
    void aLaptopsEditShowsWithItsOwnEcho() throws IOException {
        play("a-laptops-edit-shows-without-its-own-echo");
    }

    @Test
    @ExpectedToFail("an own edit ends a binding at once, while an echo that it has bound goes only after a lap")
    void anOwnEditUnbindsNoEchoThatLasts() throws IOException {
        play("an-own-edit-unbinds-an-echo-that-it-does-not-end");
    }

    @Test
    @ExpectedToFail("the row that another origin supports comes only with the edit's lap")
    void aRenumberingFreesAnotherOriginsRowAtOnce() throws IOException {
        play("a-renumbering-frees-a-row-that-another-origin-supports");
    }

    @Test
    @ExpectedToFail("the bindings that an own edit makes count at once, and those round the cycle after a lap")
    void aCorrectedNumberKeepsToOnePlaceholder() throws IOException {
        play("a-corrected-number-shows-under-another-placeholder");
    }

    @Test
    @ExpectedToFail("what has come by a live route excuses the stuck part of another mapping")
    void anExcusedUpdateRenamesNoPlaceholder() throws IOException {
        play("an-excused-update-changes-a-placeholder-whose-binding-is-stuck");
    }

    @Test
    @ExpectedToFail("nobody who is present can tell that the copy is old")
    void aSnapshotMisleadsNobody() throws IOException {
        play("a-snapshot-passes-for-its-disk");
    }

    @Test
    @ExpectedToFail("a delete does not wait for the absent peer that would derive the value anew")
    void aRowThatIsEnteredAgainKeepsWhatAnAbsentPeerAdds() throws IOException {
        play("an-excused-delete-takes-what-an-absent-peer-would-repeat");
    }

    @Test
    @ExpectedToFail("the two keys are found to be one row only when the transaction runs")
    void aRowThatIsDeletedUnderItsOtherKeyGoes() throws IOException {
        play("a-row-is-entered-under-a-placeholder-and-deleted-under-its-id");
    }

    @Test
    @ExpectedToFail("the NULL of a column that an own insert leaves out counts as derived")
    void anOwnInsertIsNotHeldForItsNull() throws IOException {
        play("the-null-of-an-own-insert-is-held");
    }

    @Test
    @ExpectedToFail("placeholders that are bound to each other multiply their derivations")
    void aKnotWithinAPeerIsAnsweredInTime() throws IOException {
        play("a-knot-within-a-peer-takes-minutes");
    }

    @Test
    @ExpectedToFail("a knot takes tens of thousands of slices, if those are of one row")
    void aLargeCommitOnAKnotIsAnswered() throws IOException {
        play("a-large-commit-on-a-knot-is-never-answered");
    }

    private static void play(String name) throws IOException {
        Case open = CaseReader.read(Files.readString(Path.of("open-cases", name + ".case")));
        Network network = open.blueprint().read();
        for (long seed = open.seed(); seed < open.seed() + SEEDS; seed++) {
            Verdict verdict = Trial.play(open.with(seed), network, WorkLimit.AMPLE);
            assertThat(verdict.failure())
                    .as("seed %d: %s", seed, verdict.describe())
                    .isNull();
        }
    }
}
