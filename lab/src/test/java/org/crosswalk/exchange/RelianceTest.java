package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosswalk.exchange.Relay.Grading;
import org.junit.jupiter.api.Test;

/** The rule that makes reads right: transactions that rely on no others have sent what they would have sent by themselves. */
class RelianceTest {
    private static final int SEEDS = Integer.getInteger("seeds", 300);
    private static final int UNSTABLE = 8;

    @Test
    void everyChoiceOfTransactionsWithAllThatTheyRelyOnReadsAsItsMeaning() {
        int partial = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int stable = random.nextInt(20);
            List<Grading> all = Relay.gradings(stable + UNSTABLE, 1 + seed % Relay.STUDENTS, random);
            List<Grading> order = Relay.shuffled(all, random);
            Relay relay = new Relay();
            Set<Stamp> unstable = new LinkedHashSet<>();
            for (int i = 0; i < order.size(); i++) {
                relay.commit(order.get(i));
                if (i < stable) {
                    relay.stabilise(order.get(i));
                } else {
                    unstable.add(order.get(i).stamp());
                }
            }

            for (Set<Stamp> hidden : Sets.powerSet(unstable)) {
                List<Grading> shown = all.stream()
                        .filter(each -> !hidden.contains(each.stamp()))
                        .toList();
                if (shown.stream()
                        .flatMap(each -> relay.reliances.get(each.stamp()).stream())
                        .noneMatch(hidden::contains)) {
                    partial++;
                    assertThat(relay.read(
                                    stamp -> !hidden.contains(stamp),
                                    all.getLast().stamp()))
                            .as("seed %d without %s", seed, hidden)
                            .isEqualTo(Relay.meaning(shown));
                }
            }
        }
        assertThat(partial)
                .as("choices, of which relying on everything would leave only those in the order of arrival")
                .isGreaterThan(2 * SEEDS * (UNSTABLE + 1));
    }
}
