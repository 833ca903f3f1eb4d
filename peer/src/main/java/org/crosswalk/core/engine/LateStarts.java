package org.crosswalk.core.engine;

import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;

/**
 * From when this peer runs the editions that it has taken. That is later than an edition's stamp if the peer's clock was past that already:
 * a new mapping would else send former values, and one whose rows are kept would take back what it had sent since. A start is logged, in an
 * entry of its own, so that it outlasts the disk.
 */
public final class LateStarts {
    private LateStarts() {}

    /** By the stamp of the edition. */
    static SortedMap<Tau, Tau> all(Batch batch) {
        SortedMap<Tau, Tau> starts = new TreeMap<>();
        batch.forEach(Space.LATE_START.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            starts.merge(in.tau(), in.tau(), Tau::max);
        });
        return starts;
    }

    /** Takes a change that {@link Change#isLateStart}. Of two for one edition, the later counts. */
    public static void note(Batch batch, Change start) {
        batch.put(Space.LATE_START.key().tau(start.txn).tau(start.tau), Batch.NOTHING);
    }
}
