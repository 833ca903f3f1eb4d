package org.crosswalk.core.picture;

import java.util.HashMap;
import java.util.Map;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;

/** Leaves what is typed on the picture with the neighbours. The core logs and deposits it only once its repair has ended, which can take days. */
final class TypedCopies {
    private final Plan plan;
    private final Batch batch;
    private final Deposits deposits;
    /** By neighbour: the clock up to which all has been sent on its connection. */
    private final Map<String, Long> sent = new HashMap<>();

    TypedCopies(Plan plan, Batch batch, Deposits deposits) {
        this.plan = plan;
        this.batch = batch;
        this.deposits = deposits;
        deposits.log().expect(stamp -> TypedTransaction.exists(stamp.clock(), batch));
    }

    void connected(String neighbour) {
        sent.put(neighbour, 0L);
    }

    /** Before a turn of the core. What finds no room goes once the neighbour has answered. */
    void sendUpTo(long lastClock) {
        sent.replaceAll((neighbour, clock) -> send(neighbour, clock, lastClock));
    }

    private long send(String neighbour, long sentClock, long lastClock) {
        long clock = sentClock;
        while (clock < lastClock
                && deposits.hasRoomAt(neighbour)
                && TypedTransaction.after(clock, batch) instanceof TypedTransaction typed) {
            Tau stamp = typed.stamp(plan);
            deposits.sendUnlogged(
                    neighbour,
                    stamp,
                    LogWriter.entry(batch, stamp, typed.changes(plan), typed.memo())
                            .toBytes());
            clock = typed.clock();
        }
        return clock;
    }

    boolean hasMoreToSend(long lastClock) {
        return sent.entrySet().stream()
                .anyMatch(each -> each.getValue() < lastClock && deposits.hasRoomAt(each.getKey()));
    }
}
