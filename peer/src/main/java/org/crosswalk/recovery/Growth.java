package org.crosswalk.recovery;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Backfill;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** Catches up with a definition that has left this peer's {@link Footing} whole. The peer serves meanwhile, and a restart begins again. */
final class Growth {
    private static final String IS_UNDER_WAY = "growing";

    private final Recovery.Parts parts;
    private final Batch batch;
    private final Stamp carrier;
    private final Set<String> owed;

    private @Nullable RowId last;
    private boolean isSurveyed;

    Growth(Recovery.Parts parts, Collection<Neighbour> neighbours) {
        this.parts = parts;
        batch = parts.shared().batch();
        carrier = Stamp.sealedRepair(parts.shared().policy().self());
        owed = neighbours.stream()
                .filter(neighbour -> neighbour.is(Fact.IS_OWED))
                .map(neighbour -> neighbour.name)
                .collect(Collectors.toSet());
    }

    static void begin(Batch batch, Collection<String> fedAnew) {
        batch.setCounter(IS_UNDER_WAY, 1);
        fedAnew.forEach(neighbour -> batch.setCounter(Fact.IS_OWED.counter(Ids.of(neighbour)), 1));
    }

    boolean isDue() {
        return batch.counter(IS_UNDER_WAY) != 0;
    }

    /** Goes through the next rows, and returns what that shows. */
    Gates.@Nullable Opening next() {
        Backfill backfill = parts.exchange().backfill();
        if (isSurveyed) {
            last = backfill.export(last, owed, carrier);
            batch.setCounter(IS_UNDER_WAY, last == null ? 0 : 1);
            return null;
        }
        Backfill.Chunk chunk = backfill.survey(last, !owed.isEmpty(), carrier);
        last = chunk.last();
        isSurveyed = last == null;
        Exchange.Result result = parts.exchange().receive(carrier, chunk.nudges());
        parts.completion().spread(carrier, result.outgoing());
        parts.gatekeeper().commit(carrier, result.arrivals());
        return parts.gatekeeper().gates().openOwn(carrier, result.arrivals());
    }
}
