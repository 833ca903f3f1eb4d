package org.crosswalk.recovery;

import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.SentEntries;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** Tells a neighbour {@linkplain SentEntries which entries it has sent} this peer: after it has changed its mappings, or lost its disk. */
final class EntryList {
    private final Recovery.Parts parts;
    private final Neighbour neighbour;

    /** A restart begins it again, which does no harm. */
    private @Nullable RowWalk walk;

    EntryList(Recovery.Parts parts, Neighbour neighbour) {
        this.parts = parts;
        this.neighbour = neighbour;
    }

    void owe(long change) {
        if (change != neighbour.get(Fact.MAPPINGS_CHANGED)) {
            walk = null;
        }
        neighbour.set(Fact.MAPPINGS_CHANGED, change);
        neighbour.set(Fact.IS_OWED_LIST, 1);
    }

    boolean isOwed() {
        return neighbour.is(Fact.IS_OWED_LIST);
    }

    /** Sends a bounded part of what is owed. */
    void next() {
        walk = walk == null ? new RowWalk(parts.shared()) : walk;
        send(walk.next());
        if (walk.isDone()) {
            complete();
            neighbour.set(Fact.IS_OWED_LIST, 0);
            walk = null;
        }
    }

    /** Does nothing for a neighbour that has never asked for a list. */
    void send(List<Row> rows) {
        Set<Long> tokens =
                neighbour.is(Fact.MAPPINGS_CHANGED) ? SentEntries.list(rows, neighbour.id, parts.shared()) : Set.of();
        if (!tokens.isEmpty()) {
            post(Errands.entries(tokens));
        }
    }

    /** The same, once all rows have been through {@link #send}. */
    void complete() {
        if (neighbour.is(Fact.MAPPINGS_CHANGED)) {
            post(Errands.listed(neighbour.get(Fact.MAPPINGS_CHANGED)));
        }
    }

    private void post(Encoder errand) {
        parts.completion()
                .post(neighbour.link, Stamp.sealedRepair(parts.shared().policy().self()), errand);
    }
}
