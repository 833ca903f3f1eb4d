package org.crosswalk.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.store.Encoder;
import org.junit.jupiter.api.Test;

class TauTest {
    private static final int MOST = Integer.MAX_VALUE;
    private static final List<Tau> ASCENDING = List.of(
            new Tau(1, 0, 0),
            new Tau(1, 0, 255),
            new Tau(1, 0, 256),
            new Tau(1, 0, MOST),
            new Tau(1, 300, 0),
            new Tau(1, MOST, MOST),
            new Tau(256, 0, 0),
            new Tau(Tau.clockAt(0), 0, 0),
            new Tau(Tau.clockAt(Long.MAX_VALUE), 7, 3));

    @Test
    void tausSortAsTheirTextsAndTheirBytesDo() {
        assertThat(ASCENDING).isSorted().doesNotHaveDuplicates();
        assertThat(ASCENDING.stream().map(Tau::sortable)).isSorted();
        assertThat(ASCENDING.stream().map(tau -> new Encoder().tau(tau).toBytes()))
                .isSortedAccordingTo(Arrays::compareUnsigned);
    }

    @Test
    void nextAndPreviousUndoEachOther() {
        for (Tau tau : ASCENDING) {
            assertThat(tau.next()).isGreaterThan(tau);
            assertThat(tau.next().previous()).isEqualTo(tau);
            assertThat(tau.previous().next()).isEqualTo(tau);
        }
    }

    @Test
    void aTextIsReadBackAndAnyOtherIsRefused() {
        ASCENDING.forEach(tau -> assertThat(Tau.parse(tau.sortable())).isEqualTo(tau));
        assertThatThrownBy(() -> Tau.parse("north:42")).isInstanceOf(NumberFormatException.class);
    }

    @Test
    void evenAClockBefore1970DrawsStampsAfterThoseOfEarlierReleases() {
        assertThat(Tau.stamp(Tau.clockAt(-5_000), 0).isOld()).isFalse();
        assertThat(Tau.stamp(Tau.clockAt(1_893_456_000_000L), 0).wallMs()).isEqualTo(1_893_456_000_000L);
    }
}
