package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;

/**
 * Picks parked transactions for a joint turn now and then. They may need only each other, and yet never have been screened
 * together: a change wakes just those on its rows, and a docket admits one at a time. The cost does not grow with an outage.
 */
final class Reviews {
    private static final int MOST_ROWS = 2_000;
    private static final long PAUSE_MS = 1_000;
    private static final long PAUSE_MS_PER_ROW = 4;

    private final Parking parking;
    private final Parcels parcels;
    private long objectionsSeen;
    private long notBeforeMs;

    Reviews(Parking parking, Parcels parcels) {
        this.parking = parking;
        this.parcels = parcels;
    }

    /** Whether anything has been parked since the last one. */
    boolean isWanted() {
        return !parking.isEmpty() && parking.objections() != objectionsSeen;
    }

    /** The latest that are parked, if it is time. */
    List<Stamp> take(long nowMs) {
        if (nowMs < notBeforeMs || !isWanted()) {
            return List.of();
        }
        List<Stamp> taken = new ArrayList<>();
        int rows = 0;
        for (Stamp transaction : parking.objectedTo().reversed()) {
            int more = parcels.open(transaction, parcels.serials(transaction))
                    .rows()
                    .size();
            if (rows + more > MOST_ROWS) {
                break;
            }
            rows += more;
            taken.add(transaction);
        }
        notBeforeMs = nowMs + PAUSE_MS + PAUSE_MS_PER_ROW * rows;
        end();
        return taken;
    }

    /** What a review parks again is no reason for another. */
    void end() {
        objectionsSeen = parking.objections();
    }
}
