package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new number changes nothing else, on any ring of grading week's families, whether her home or a host gives it. {@code -Dseeds=N} plays more. */
class NewNumbersOnRingsTest {
    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, Integer.getInteger("seeds", 20)), IntStream.of(64, 90, 152));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNewNumberChangesNothingElse(int seed) {
        play(seed);
    }

    @Test
    @ExpectedToFail(
            "a host's new number makes an exam's claims flip until the chase is stopped, though every row is right")
    void statusNamesNoStoppedMapping() {
        assertThat(play(573).stopped()).isEmpty();
    }

    private static RingOfFamilies play(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        RingOfFamilies ring = new RingOfFamilies(random);
        List<Campus> campuses = ring.campuses;
        ring.register("S1");
        ring.examine(campuses.getFirst(), "LAW");
        if (random.nextBoolean()) {
            ring.examine(campuses.get(random.nextInt(1, campuses.size())), "ART");
        }
        if (random.nextInt(3) == 0) {
            ring.regrade(campuses.get(random.nextInt(campuses.size())));
        }
        int homesTurn = random.nextBoolean() ? 1 : 2;
        for (int turn = 1; turn <= 2; turn++) {
            Campus giver = campuses.get(turn == homesTurn ? 0 : random.nextInt(1, campuses.size()));
            String old = "S" + turn;
            String next = "S" + (turn + 1);
            List<String> expected =
                    ring.shown().stream().map(line -> line.replace(old, next)).toList();

            ring.renumber(giver, next);

            assertThat(ring.shown()).containsExactlyInAnyOrderElementsOf(expected);
        }
        return ring;
    }
}
