package org.crosswalk.lab.simulation.second;

import java.util.HashSet;
import java.util.Set;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/** Reads off a disk which transactions it could give back. */
final class Copies {
    private Copies() {}

    /** Those of its owner's log, and those that are deposited there. */
    static Set<Stamp> on(MemoryStore disk, String owner) {
        Set<Stamp> found = new HashSet<>();
        Batch batch = new Batch(disk);
        batch.forEach(
                Space.LOG.key(),
                (key, _) -> found.add(new Stamp(Decoder.ofKey(key).fixed64(), Ids.of(owner))));
        batch.forEach(Space.DEPOSIT.key(), (key, _) -> found.add(Stamp.readByOrigin(Decoder.ofKey(key))));
        return found;
    }
}
