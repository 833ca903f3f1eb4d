package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OverlappingLossesTest {
    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 25);
        return LongStream.range(first, first + Long.getLong("crosswalk.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostAndNoReaderSeesARowGoBack(long seed) {
        assertThat(new OverlappingLosses(seed).play(20)).isEmpty();
    }
}
