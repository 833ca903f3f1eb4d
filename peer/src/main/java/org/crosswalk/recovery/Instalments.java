package org.crosswalk.recovery;

import java.util.List;
import java.util.function.Function;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;

/**
 * Does a long job as many small repairs, each once the last is sealed. One large repair would keep all of this peer's later
 * transactions unsealed, and show in one huge step.
 */
final class Instalments {
    private final Recovery.Parts parts;
    private final String counter;

    Instalments(Recovery.Parts parts, String job) {
        this.parts = parts;
        counter = "last repair of " + job;
    }

    boolean hasLanded() {
        return parts.completion()
                .hasLanded(new Stamp(
                        parts.shared().batch().counter(counter),
                        parts.shared().policy().self()));
    }

    /** Nothing is sealed while the peer is alone, and what it makes then waits on disk. */
    boolean hasRoom() {
        return hasLanded() || !parts.completion().isConnected();
    }

    /** Does some work under a new repair, and sends that on its way. */
    Exchange.Result pay(long wallMs, Function<Stamp, Exchange.Result> work) {
        Stamp repair = parts.log().drawRepair(wallMs);
        Exchange.Result result = work.apply(repair);
        parts.completion().visibility().add(repair, result.arrivals(), List.of());
        // Even one that has sent nothing may have made a pass, which needs it.
        parts.completion().commit(repair, result);
        if (!result.outgoing().isEmpty()) {
            parts.shared().batch().setCounter(counter, repair.clock());
        }
        return result;
    }
}
