package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** For each stuck wave of all pages, where its notices are in its page's log. All are stored, and so many are also in the heap. */
final class StuckWaves {
    private static final int MOST_IN_HEAP = 8_192;

    /** An entry of a log, and the size of its record. */
    record Place(long version, int bytes) {}

    private final Batch batch;
    private final int mostInHeap;
    private Map<Tau, Place> inHeap = new HashMap<>();

    /** While there are none, no question costs a read. */
    private long onlyStored;

    StuckWaves(Batch batch) {
        this(batch, MOST_IN_HEAP);
    }

    StuckWaves(Batch batch, int mostInHeap) {
        this.batch = batch;
        this.mostInHeap = mostInHeap;
    }

    /** For one that is stored, and was not known yet. */
    void note(Tau wave, Place place) {
        if (inHeap.size() < mostInHeap) {
            inHeap.put(wave, place);
        } else {
            onlyStored++;
        }
    }

    void add(Tau wave, Place place) {
        note(wave, place);
        batch.put(key(wave), new Encoder().number(place.version));
    }

    /** Only for one that is stuck. */
    void remove(Tau wave) {
        batch.delete(key(wave));
        if (inHeap.remove(wave) == null) {
            onlyStored--;
        } else if (inHeap.isEmpty()) {
            inHeap = new HashMap<>();
        }
    }

    /** 0 if it is not stuck. */
    long versionOf(Tau wave) {
        if (inHeap.get(wave) instanceof Place place) {
            return place.version;
        }
        return onlyStored > 0 && batch.get(key(wave)) instanceof byte[] at ? new Decoder(at).number() : 0;
    }

    @Nullable
    Place inHeap(Tau wave) {
        return inHeap.get(wave);
    }

    void forEach(Consumer<Tau> visitor) {
        batch.forEach(
                Space.STUCK.key(), (key, _) -> visitor.accept(Decoder.ofKey(key).tau()));
    }

    private static Encoder key(Tau wave) {
        return Space.STUCK.key().tau(wave);
    }
}
