package org.crosswalk.exchange;

import static java.lang.Integer.signum;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.junit.jupiter.api.Test;

class TimeTest {
    private final SplittableRandom random = new SplittableRandom(1);
    /** Clocks tie, and half of the origins are negative. */
    private final List<Stamp> stamps = Stream.generate(() -> new Stamp(1 + random.nextLong(8) * 333, random.nextInt()))
            .limit(40)
            .toList();

    @Test
    void stampsTheirKeysAndTheirTextsSortAlike() {
        for (Stamp one : stamps) {
            assertThat(Stamp.read(new Decoder(key(one)))).isEqualTo(one);
            for (Stamp other : stamps) {
                assertThat(signum(one.compareTo(other)))
                        .isEqualTo(signum(Arrays.compareUnsigned(key(one), key(other))))
                        .isEqualTo(signum(one.toString().compareTo(other.toString())));
            }
        }
    }

    @Test
    void allPhasesOfATransactionComeBeforeTheNext() {
        List<Time> times = stamps.stream()
                .sorted()
                .flatMap(stamp -> Stream.of(Time.of(stamp), Time.of(stamp).next(), new Time(stamp, Integer.MAX_VALUE)))
                .toList();

        assertThat(times).isSorted().doesNotHaveDuplicates();
        assertThat(times).allMatch(time -> Time.ALWAYS.isBefore(time) && time.isBefore(Time.NEVER));
    }

    @Test
    void theNextRepairIsTheFirstFromAStampOn() {
        for (Stamp stamp : stamps) {
            Stamp first = Stream.iterate(stamp, each -> new Stamp(each.clock() + 1, each.origin()))
                    .filter(Stamp::isRepair)
                    .findFirst()
                    .orElseThrow();

            assertThat(stamp.nextRepair()).isEqualTo(first);
        }
    }

    private static byte[] key(Stamp stamp) {
        return stamp.write(new Encoder()).toBytes();
    }
}
