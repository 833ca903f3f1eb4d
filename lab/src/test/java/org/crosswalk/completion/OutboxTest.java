package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.store.Batch;
import org.junit.jupiter.api.Test;

class OutboxTest {
    /** It would otherwise count as claimed, although nobody has heard of a claim, and its repair would show in parts. */
    @Test
    void aRepairThatWasSparedIsStillUnsettledAfterARestart() {
        Batch batch = new Batch(new MemoryStore());
        Outbox outbox = new Outbox(batch, 1, 2, 0);
        Stamp transaction = new Stamp(5_000, 3);
        for (Stamp carrier : List.of(transaction, transaction.nextRepair(), transaction)) {
            Message message = new Message(new Message.Wave(carrier, 2), List.of(), List.of(), new byte[] {1});
            outbox.add(message, message.toBytes(), 0);
        }
        assertThat(outbox.claimAll(false, Long.MAX_VALUE)).hasSize(2);

        assertThat(new Outbox(batch, 1, 2, 0).unsettled).containsOnlyKeys(2L);
    }
}
