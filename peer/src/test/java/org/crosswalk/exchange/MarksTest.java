package org.crosswalk.exchange;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MarksTest {
    private static final long MARK = 20_000;

    private final Marks marks = new Marks(Set.of(-5, 1, 2, 3));

    @Test
    void aMarkCoversItsOwnOriginUpToItsClock() {
        marks.advance(marks.indexOf(-5), MARK);

        assertThat(marks.isStable(new Stamp(MARK, -5))).isTrue();
        assertThat(marks.isStable(new Stamp(MARK + 1, -5))).isFalse();
        assertThat(marks.isStable(new Stamp(MARK, 1))).isFalse();
    }

    @Test
    void nothingIsAwaitedOfAnOriginThatIsRetired() {
        assertThat(marks.isStable(new Stamp(MARK, 4))).isTrue();
    }

    @Test
    void needsCombineAsSetsOfWhatIsUnstable() {
        marks.advance(marks.indexOf(1), MARK);
        Samples samples = new Samples(1);
        for (int i = 0; i < 2_000; i++) {
            Stamp[] one = samples.needs();
            Stamp[] other = i % 2 == 0 ? samples.needs() : marks.union(samples.needs(), one);
            Stamp[] before = other.clone();
            Set<Stamp> unstable = Arrays.stream(one)
                    .filter(need -> need.origin() != 1 || need.clock() > MARK)
                    .collect(toSet());

            assertThat(marks.union(other, one))
                    .containsExactlyInAnyOrderElementsOf(Sets.union(Set.of(other), unstable));
            assertThat(marks.without(one, other))
                    .containsExactlyInAnyOrderElementsOf(Sets.difference(unstable, Set.of(other)));
            assertThat(marks.areAmong(one, other)).isEqualTo(Set.of(other).containsAll(unstable));
            assertThat(marks.areStable(one)).isEqualTo(unstable.isEmpty());
            assertThat(other).isEqualTo(before);
        }
    }
}
