package org.crosswalk.upgrade;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.model.value.Tau;

/** Turns old stamps into new ones in the same order. The first edition numbers its peers by their old hashes. */
final class OldOrigins {
    private final List<Integer> hashes;

    // This peer may have been put back by a later edition.
    private final int self;
    private final int ownHash;

    OldOrigins(Plan plan) {
        hashes = plan.peers.stream()
                .limit(plan.network.editions().getFirst().peers().size())
                .map(OldIds::ofPeer)
                .toList();
        self = plan.self;
        ownHash = OldIds.ofPeer(plan.peers.get(self));
    }

    /** One of a peer that has left the definition comes just before where that peer's would be. */
    Tau stamp(OldStamp old) {
        if (old.clock() < 0 || old.clock() >= Tau.FIRST_NEW_CLOCK) {
            throw new IllegalArgumentException("the log has a clock that is not before all new ones: " + old.clock());
        }
        if (old.clock() == 0) {
            return Tau.NONE;
        }
        int origin = old.origin() == ownHash
                ? self
                : Collections.binarySearch(hashes, old.origin(), Integer::compareUnsigned);
        return origin >= 0
                ? Tau.stamp(old.clock(), origin)
                : Tau.stamp(old.clock(), -1 - origin).previous();
    }

    /** The latest transaction that some entries of a write refer to, or none. */
    Tau latest(OldPage.Write write, Predicate<OldEntry> counts) {
        return write.entries().stream()
                .filter(counts)
                .map(entry -> stamp(entry.reference()))
                .reduce(Tau.NONE, Tau::max);
    }
}
