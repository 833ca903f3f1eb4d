package org.crosswalk.core.admission.holds;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class TrialRowTest {
    private static Value[] grade(long grade) {
        return new Value[] {new Value.Int(grade)};
    }

    @Test
    void aRowThatIsBackAsItWasHasNotChangedButRemembersWhatItHasBeen() {
        TrialRow item = new TrialRow(null, grade(7));

        item.see(grade(11));
        item.see(grade(7));

        assertThat(item.isChanged()).isFalse();
        assertThat(item.hasEverChanged()).isTrue();
        assertThat(item.previous()).isEqualTo(grade(11));
        assertThat(item.allStates()).contains(grade(7), grade(11));
    }

    @Test
    void equalValuesAreNoChange() {
        TrialRow item = new TrialRow(null, grade(7));

        item.see(grade(7));
        assertThat(item.hasEverChanged()).isFalse();
    }

    @Test
    void nothingIsKnownToBeSoundOfARowThatWasNeverTested() {
        TrialRow item = new TrialRow(null, grade(7));
        item.isUntested = true;

        assertThat(item.sound()).isNull();
    }
}
