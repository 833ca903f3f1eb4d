package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.lab.scenario.UpgradePoint.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("third")
class UpgradePointTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1-a-grade-travels",
                "2-a-hold-lifts-when-the-parent-arrives",
                "3-a-placeholder-can-be-used-in-edits",
                "3-a-filled-value-flows-downstream",
                "4-an-update-changes-filters-and-keys",
                "4-two-supports"
            })
    void anUpgradeAtAnyLineChangesNothing(String name) throws IOException {
        Scenario scenario = scenario(name);
        assertThat(UpgradePoint.linesOf(scenario)).isNotEmpty();
        for (int line : UpgradePoint.linesOf(scenario)) {
            UpgradePoint.Result result = UpgradePoint.play(scenario, line);
            assertThat(result.verdict()).as(result.detail()).isEqualTo(Verdict.SAME);
        }
    }

    @Test
    @ExpectedToFail("an update under the old name is refused as a missing row")
    void aPlaceholderThatWasSeenFindsItsRowThoughItsCodeWasCorrected() throws IOException {
        Scenario scenario = scenario("4-a-code-that-is-corrected-again-reaches-home");
        for (int line : UpgradePoint.linesOf(scenario)) {
            assertThat(UpgradePoint.play(scenario, line).verdict()).isNotEqualTo(Verdict.FAILED);
        }
    }

    private static Scenario scenario(String name) throws IOException {
        return new Scenario(Path.of("..", "scenarios", name + ".scenario"));
    }
}
