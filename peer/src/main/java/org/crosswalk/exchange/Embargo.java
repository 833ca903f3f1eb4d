package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/**
 * Tells what no neighbour can give under the present definition, whatever that neighbour runs: its origin is distrusted, retired
 * or cut off, or its sender no longer writes the table. The sender may never learn that it was dropped, so that is noted.
 */
public final class Embargo {
    private final String self;
    private final Exchange.Parts parts;
    private final Inlets inlets;
    private final Map<Integer, Integer> senders = new HashMap<>();

    public Embargo(String self, Exchange.Parts parts) {
        this.self = self;
        this.parts = parts;
        inlets = new Inlets(parts.catalogue(), self);
    }

    /** Forgets the dropped things that may come again, and returns the ids of the neighbours that must send them. */
    public Set<Integer> lift() {
        Set<Integer> asked = new TreeSet<>();
        parts.batch().forEach(Space.DROPPED.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            int sender = in.fixed32();
            if (allows(sender, in.fixed32(), Stamp.sealedRepair(in.fixed32()))) {
                asked.add(sender);
                parts.batch().delete(key);
            }
        });
        return asked;
    }

    /** Whether an advert that a neighbour has sent is to be dropped. */
    boolean drops(RowId row, Advert advert) {
        int sender = senderOf(advert);
        Stamp source = advert.entry.source();
        boolean drops = !allows(sender, row.owner(), source);
        if (drops) {
            parts.batch()
                    .put(
                            Space.DROPPED
                                    .key()
                                    .fixed32(sender)
                                    .fixed32(row.owner())
                                    .fixed32(source.origin()),
                            Batch.NOTHING);
        }
        return drops;
    }

    int senderOf(Advert received) {
        return senders.computeIfAbsent(
                received.route.getLast(),
                mapping -> Ids.of(parts.catalogue().mapping(mapping).source()));
    }

    private boolean allows(int sender, int table, Stamp source) {
        return inlets.writes(sender, table)
                && inlets.relays(sender, source.origin())
                && !(table == Inlets.ALIASES
                        ? parts.policy().distrusts(self, source)
                        : parts.policy().distrusts(parts.catalogue().relation(table), source));
    }
}
