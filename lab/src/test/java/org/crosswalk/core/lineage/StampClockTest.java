package org.crosswalk.core.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StampClockTest {
    private static final long NOW_MS = 1_900_000_000_000L;

    private static StampClock clock(long aheadMs, long run, boolean isRestored) {
        Meta meta = new Meta(new Batch(new MemoryStore()));
        meta.clock = Tau.clockAt(NOW_MS + aheadMs);
        meta.run = run;
        return new StampClock(7, meta, isRestored);
    }

    private static List<Tau> draw(StampClock clock) {
        return IntStream.range(0, 1_500)
                .mapToObj(i -> clock.forTransaction(NOW_MS + i / 700))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(longs = {-5, 0, 30_000, 86_400_000})
    void restoredCopiesRepeatNoStampOfTheLostDiskOrOfEachOther(long aheadMs) {
        List<Tau> lost = draw(clock(aheadMs, 1, false));
        List<Tau> restored = draw(clock(aheadMs, 3, true));

        assertThat(lost).isSorted().doesNotHaveDuplicates().noneMatch(Tau::isRepair);
        assertThat(restored).isSorted().doesNotHaveDuplicates().noneMatch(Tau::isRepair);
        assertThat(restored).doesNotContainAnyElementsOf(lost);
        assertThat(draw(clock(aheadMs, 5, true))).doesNotContainAnyElementsOf(restored);
    }

    @Test
    void whereTheClockOnlyCountsNorDoesACopyThatIsNotKnownToBeOne() {
        assertThat(draw(clock(86_400_000, 123_456_789, false)))
                .doesNotContainAnyElementsOf(draw(clock(86_400_000, 7_654_321, false)));
    }

    @Test
    void aRepairsStampIsKnownForOne() {
        assertThat(clock(0, 3, false).forRepair(NOW_MS)).matches(Tau::isRepair);
    }
}
