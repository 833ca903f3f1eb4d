package org.crosswalk.recovery;

import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Store;

/**
 * A durable state of a peer's disk.
 *
 * @param life the number of its latest recovery, or 0 if it has had none
 * @param run the random name of the start that wrote it
 * @param turn a count of synced turns
 */
public record Version(long life, long run, long turn) {
    public static Version of(Store store) {
        return Lineage.stored(new Batch(store));
    }

    /** Whether a store has data, and is from before this version or from another history. */
    public boolean isMissingFrom(Store store) {
        Batch batch = new Batch(store);
        return !Lineage.isBlank(batch) && !Lineage.hasHad(batch, this);
    }

    static Version read(Decoder in) {
        return new Version(in.number(), in.fixed64(), in.number());
    }

    Encoder write(Encoder out) {
        return out.number(life).fixed64(run).number(turn);
    }
}
