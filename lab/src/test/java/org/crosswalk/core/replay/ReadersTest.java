package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class ReadersTest {
    private static final long SLOT = 42;

    private final Batch batch = new Batch(new MemoryStore());
    private final Readers readers = new Readers(batch);

    @Test
    void pagesThroughTheSpeakersOfTheTablesThatAreConcerned() {
        for (int table : List.of(0, 1, 2, 130, 131)) {
            IntStream.range(0, 3).forEach(id -> readers.noteSpeaker(SLOT, Side.REMOTE, speaker(table, id)));
        }
        long tables = 1 << 2;
        assertThat(readers.page(SLOT, tables, null, 2)).containsExactly(speaker(2, 0), speaker(2, 1));
        assertThat(readers.page(SLOT, tables, speaker(2, 1), 9))
                .as("tables share a bit modulo 64")
                .containsExactly(speaker(2, 2), speaker(130, 0), speaker(130, 1), speaker(130, 2));
    }

    @Test
    void aSlotWakesThoseWhoAskedAQuestionThatReadIt() {
        long question = 99;
        readers.noteQuestion(SLOT, question);
        readers.noteSpeaker(question, Side.REMOTE, speaker(0, 1));
        readers.noteSpeaker(SLOT, Side.LOCAL, speaker(0, 2));
        List<Object> woken = new ArrayList<>();
        readers.wake(SLOT, woken::add, woken::add);
        assertThat(woken).containsExactlyInAnyOrder(speaker(0, 2), question);
    }

    @Test
    void aReadThatWasTakenBackIsStoredWhenItIsMadeAgain() {
        batch.mark();
        readers.noteSpeaker(SLOT, Side.REMOTE, speaker(0, 1));
        batch.undo();
        readers.noteSpeaker(SLOT, Side.REMOTE, speaker(0, 1));
        assertThat(readers.page(SLOT, Firing.ALL_TABLES, null, 9)).containsExactly(speaker(0, 1));
    }

    private static Key speaker(int table, int id) {
        return new Key(Space.ROW.key().number(table).value(new Value.Int(id)).toBytes());
    }
}
