package org.crosswalk.core.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaintTest {
    @Test
    void hasRoomForAnyNumberOfOrigins() {
        Taint even = Taint.of(IntStream.range(0, 300).map(i -> 2 * i));
        assertThat(even.meets(Taint.of(IntStream.of(1, 65, 599)))).isFalse();
        assertThat(even.meets(Taint.of(IntStream.of(1, 598)))).isTrue();
        assertThat(even.with(Taint.of(IntStream.of(598, 1))).size()).isEqualTo(301);
    }

    @Test
    void theEmptyOneMeetsNone() {
        assertThat(Taint.NONE.meets(Taint.NONE)).isFalse();
    }
}
