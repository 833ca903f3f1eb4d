package org.crosswalk.completion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;

/** Spreads seals: at once on the links that have named the transaction, and with other traffic or at leisure elsewhere. */
final class Gossip {
    private record Change(Stamp seal, long number) {}

    private final Seals seals;
    /** The latest seal of each origin, in the order in which they became known. */
    private final SequencedMap<Integer, Change> changes = new LinkedHashMap<>();

    private final Map<Integer, NavigableMap<Long, Set<Link>>> awaited = new HashMap<>();
    private long last;

    Gossip(Seals seals) {
        this.seals = seals;
        seals.all().forEach(this::note);
    }

    long last() {
        return last;
    }

    /** Returns whether it was not known. */
    boolean advance(Stamp seal) {
        if (!seals.advance(seal)) {
            return false;
        }
        note(seal);
        NavigableMap<Long, Set<Link>> ofOrigin = awaited.get(seal.origin());
        while (ofOrigin != null && !ofOrigin.isEmpty() && ofOrigin.firstKey() <= seal.clock()) {
            ofOrigin.pollFirstEntry().getValue().forEach(link -> link.awaitsSeal = true);
        }
        return true;
    }

    void await(Link link, Stamp transaction) {
        if (!seals.has(transaction) && transaction.origin() != link.id) {
            awaited.computeIfAbsent(transaction.origin(), _ -> new TreeMap<>())
                    .computeIfAbsent(transaction.clock(), _ -> new HashSet<>())
                    .add(link);
        }
    }

    void tell(Link link, List<Stamp> frame) {
        for (Change change : changes.sequencedValues().reversed()) {
            if (change.number() <= link.sealsTold) {
                break;
            }
            frame.add(change.seal());
        }
        link.sealsTold = last;
        link.awaitsSeal = false;
    }

    private void note(Stamp seal) {
        changes.putLast(seal.origin(), new Change(seal, ++last));
    }
}
