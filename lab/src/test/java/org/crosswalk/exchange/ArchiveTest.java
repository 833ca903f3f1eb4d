package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.crosswalk.exchange.Relay.Grading;
import org.junit.jupiter.api.Test;

/** One exam is entered, corrected and deleted again and again, so most of its history leaves its record. */
class ArchiveTest {
    private static final int SEEDS = Integer.getInteger("seeds", 20);
    private static final int EDITS = 80;

    @Test
    void verdictsOnLateTransactionsWeighWhatIsArchived() {
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Grading> all = Relay.gradings(EDITS, 1, random);
            Relay relay = new Relay();
            for (Grading next : Relay.shuffled(all, random)) {
                relay.commit(next);
                relay.stabilise(next);
            }
            assertThat(relay.atRelay(0).archived.segments()).isPositive();

            for (int made = 1; made <= EDITS; made++) {
                assertThat(relay.read(_ -> true, all.get(made - 1).stamp()))
                        .as("seed %d after %d", seed, made)
                        .isEqualTo(Relay.meaning(all.subList(0, made)));
            }
        }
    }

    @Test
    void aRecordDoesNotGrowWithItsHistory() {
        Relay relay = new Relay();
        for (Grading next : Relay.gradings(10 * EDITS, 1, new SplittableRandom(1))) {
            relay.commit(next);
            relay.stabilise(next);

            Row row = relay.atRelay(0);
            assertThat(row.derivations.size() + row.ends.size() + row.passes.size())
                    .isLessThan(30);
        }
    }

    @Test
    void whatComesAgainAfterItWasArchivedIsNotPassedOn() {
        Relay relay = new Relay();
        List<Grading> all = Relay.gradings(EDITS, 1, new SplittableRandom(1));
        List<byte[]> messages = new ArrayList<>();
        for (Grading next : all) {
            messages.add(relay.commit(next));
            relay.stabilise(next);
        }
        Stamp first = all.getFirst().stamp();
        assertThat(relay.atRelay(0).derivations).noneMatch(next -> next.bornIn().equals(first));

        for (int i = 0; i < EDITS; i++) {
            assertThat(relay.repeat(all.get(i).stamp(), messages.get(i))).isEmpty();
        }
    }
}
