package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WitnessOrderTest {
    @Test
    void aWitnessOfAnyLengthKeepsItsRootFirstAndHasJustItsTokens() {
        SplittableRandom random = new SplittableRandom(1);
        for (int length = 1; length < 80; length++) {
            long[] given = random.longs(length, -30, 30).toArray();
            long[] distinct = Tokens.distinct(given.clone(), length);
            assertThat(distinct).startsWith(given[0]).containsOnly(given).doesNotHaveDuplicates();
            for (long[] witness : new long[][] {distinct, Tokens.order(given.clone())}) {
                for (long token = -31; token < 31; token++) {
                    long sought = token;
                    assertThat(Tokens.indexOf(witness, token) >= 0)
                            .isEqualTo(Arrays.stream(given).anyMatch(each -> each == sought));
                }
            }
        }
    }
}
