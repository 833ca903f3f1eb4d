package org.crosswalk.lab.week;

import com.google.common.collect.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The timings of one stream of transactions, such as the live load or a laptop's backlog. The tracker guards it. */
final class Lane {
    static final Duration PROMISED = Duration.ofSeconds(10);

    final Latencies acknowledged = new Latencies();
    final Latencies shown = new Latencies();
    final Latencies shownSinceDue = new Latencies();
    final Latencies shownOnLaptopRoute = new Latencies();
    final Map<Kind, Latencies> shownByKind = new EnumMap<>(Kind.class);

    /** Transactions that were sent, and have not yet met their end everywhere. */
    final AtomicLong underWay = new AtomicLong();

    /** From when due until shown, of each edit that has shown later than is promised. */
    final List<Range<Long>> longWaits = new ArrayList<>();

    /** The longest time from when due until shown, by the index of the edit's origin. */
    final Map<Integer, Long> slowestByOrigin = new HashMap<>();

    final SlowestEdits slowestEdits = new SlowestEdits();
    final Periods periods = new Periods();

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
