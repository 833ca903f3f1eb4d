package org.crosswalk.lab.week;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The timings of one stream of transactions, such as the live load or a laptop's backlog. The tracker guards it. */
final class Lane {
    final Latencies acknowledged = new Latencies();
    final Latencies shown = new Latencies();
    final Latencies shownSinceDue = new Latencies();
    final Latencies shownOnLaptopRoute = new Latencies();
    final Map<Kind, Latencies> shownByKind = new EnumMap<>(Kind.class);

    /** Transactions that were sent, and have not yet met their end everywhere. */
    final AtomicLong underWay = new AtomicLong();

    volatile long lastEndNanos = Long.MIN_VALUE;

    /** An edit has shown everywhere so long after its answer, and so long after it was due to be sent. */
    void record(Transaction.Effect effect, long nanos, long sinceDueNanos) {
        shownSinceDue.record(sinceDueNanos, 1);
        shown.record(nanos, 1);
        shownByKind.computeIfAbsent(effect.kind(), _ -> new Latencies()).record(nanos, 1);
        if (effect.reach().includes(Consortium.LARGEST)) {
            shownOnLaptopRoute.record(nanos, 1);
        }
    }
}
