package org.crosswalk.recovery;

import java.util.Map;
import java.util.function.Function;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Does long work as a row of small repairs. Each is queued, sealed and shown like an own transaction, and only one is on its way at a
 * time, so an edit waits for no more than one of them at any peer.
 */
final class Instalments {
    private final Recovery.Parts parts;
    private Stamp last = Stamp.FIRST;
    /** The latest that has something for a neighbour, or that is to be waited for. */
    private Stamp awaited = Stamp.FIRST;

    private Exchange.@Nullable Result unshown;

    Instalments(Recovery.Parts parts) {
        this.parts = parts;
    }

    /** At most once in a turn. Returns false if the work gives null. */
    boolean next(long wallMs, Function<Stamp, Exchange.@Nullable Result> work) {
        last = parts.log().drawRepair(wallMs);
        Exchange.Result result = work.apply(last);
        if (result != null) {
            parts.completion().commit(last, result.outgoing());
            parts.gatekeeper().commit(last, result.arrivals());
            awaited = result.outgoing().isEmpty() ? awaited : last;
        }
        unshown = result;
        return result != null;
    }

    /** Makes an empty one. When that has arrived, so have all own transactions until now. */
    void mark(long wallMs) {
        awaited = parts.log().drawRepair(wallMs);
        parts.completion().commit(awaited, Map.of());
    }

    Stamp awaited() {
        return awaited;
    }

    boolean haveArrived() {
        return parts.shared().seals().has(awaited);
    }

    /** What this turn's instalment shows here. */
    Gates.@Nullable Opening open() {
        Exchange.Result result = unshown;
        unshown = null;
        if (result == null || result.arrivals().isEmpty()) {
            return null;
        }
        Gatekeeper gatekeeper = parts.gatekeeper();
        Gates.Opening opening = gatekeeper.gates().openOwn(last, result.arrivals());
        gatekeeper.postpone(
                opening.closed().stream().map(Exchange.Arrival::row).distinct().toList());
        return opening;
    }
}
