package org.crosswalk.core.recovery;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * The open waves that other peers' repairs wait for, since they bring what those have changed at other transactions' times. What such a
 * repair causes here waits for them too. They are stored for each peer's latest repair that has any.
 */
record RepairNeeds(Batch batch) {
    void add(Tau repair, Collection<Tau> waves) {
        if (!waves.isEmpty() && !of(repair).containsAll(waves)) {
            Set<Tau> all = new TreeSet<>(of(repair));
            all.addAll(waves);
            batch.put(key(repair), new Encoder().tau(repair).taus(all.toArray(Tau[]::new)));
        }
    }

    Set<Tau> of(Tau repair) {
        if (!(batch.get(key(repair)) instanceof byte[] record)) {
            return Set.of();
        }
        Decoder in = new Decoder(record);
        return in.tau().equals(repair) ? new TreeSet<>(List.of(in.taus())) : Set.of();
    }

    private static Encoder key(Tau repair) {
        return Space.REPAIR_NEED.key().number(repair.origin());
    }
}
