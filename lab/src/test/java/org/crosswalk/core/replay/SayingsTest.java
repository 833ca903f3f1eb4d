package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.api.Test;

class SayingsTest {
    /** The optimising compiler once got the end of this scan wrong, from about the 150,000th on. */
    @Test
    void aStoppedChaseIsFoundHoweverOftenStatusAsks() {
        Batch batch = new Batch(new MemoryStore());
        Sayings sayings = new Sayings(batch);
        sayings.noteStop(RowRecordTest.newRow(), Side.LOCAL, -1, 3);
        batch.commit();
        int missed = 0;
        for (int asked = 0; asked < 2_000_000; asked++) {
            missed += sayings.stops().contains(3) ? 0 : 1;
        }
        assertThat(missed).isZero();
    }
}
