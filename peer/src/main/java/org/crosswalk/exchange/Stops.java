package org.crosswalk.exchange;

import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/** The ids of the mappings at which the chase has been stopped since their rules last changed. */
final class Stops {
    private final Batch batch;
    private final Set<Integer> mappings = new TreeSet<>();

    Stops(Batch batch) {
        this.batch = batch;
        load();
    }

    void load() {
        batch.forEach(
                Space.STOPPED.key(), (key, _) -> mappings.add(Decoder.ofKey(key).fixed32()));
    }

    void add(int mapping) {
        if (mappings.add(mapping)) {
            batch.onUndo(() -> mappings.remove(mapping));
            batch.put(Space.STOPPED.key().fixed32(mapping), Batch.NOTHING);
        }
    }

    void remove(int mapping) {
        mappings.remove(mapping);
        batch.delete(Space.STOPPED.key().fixed32(mapping));
    }

    Set<Integer> mappings() {
        return mappings;
    }
}
