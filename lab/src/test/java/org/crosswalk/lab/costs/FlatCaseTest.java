package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts operations of the store and bytes, so a busy machine changes nothing. {@code crosswalk-lab flat} does the same at 100,000. */
class FlatCaseTest {
    private static final int SMALL = 40;
    private static final int LARGE = 400;

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"LATE", "ENDING", "DISTINCT"})
    void anEditCostsTheSameAfterManyOthers(FlatCase work) {
        assertFlat(work, LARGE);
    }

    @Test
    @ExpectedToFail("a row is folded and its speaker is stepped again from the late tau to the present")
    void lateInputCostsNothingForTheLaterHistory() {
        assertFlat(FlatCase.LATE, LARGE);
    }

    @Test
    @ExpectedToFail("a parent that comes or goes wakes the ghosts of all its children")
    void aParentsEndCostsNothingForChildrenThatHaveGone() {
        assertFlat(FlatCase.ENDING, LARGE);
    }

    @Test
    @ExpectedToFail("each update is a claim of its own, and a row's state has all its claims")
    void aGatheredRowCostsNothingForItsOtherClaims() {
        assertFlat(FlatCase.DISTINCT, 5 * SMALL);
    }

    private static void assertFlat(FlatCase work, int large) {
        List<FlatRun.Measure> first = work.measure(SMALL);
        List<FlatRun.Measure> last = work.measure(large);
        assertThat(first).isNotEmpty();
        for (int i = 0; i < first.size(); i++) {
            assertThat(last.get(i).against(first.get(i)))
                    .as("%s%nagainst %s", last.get(i), first.get(i))
                    .isLessThanOrEqualTo(FlatCase.MOST_GROWTH);
        }
    }
}
