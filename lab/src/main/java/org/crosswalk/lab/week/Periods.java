package org.crosswalk.lab.week;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** How long the edits took that were due in each part of a run. A whole run's percentiles hide a bad start. */
final class Periods {
    /** Each period is as long as all before it, up to the longest. */
    private static final long FIRST_SECONDS = 4;

    private static final long LONGEST_SECONDS = 64;

    private final NavigableMap<Long, Latencies> byFirstSecond = new TreeMap<>();
    private long startNanos = System.nanoTime();

    void beginAt(long nanos) {
        startNanos = nanos;
    }

    void record(long dueNanos, long sinceDueNanos) {
        long second = TimeUnit.NANOSECONDS.toSeconds(dueNanos - startNanos);
        long first = second < FIRST_SECONDS
                ? 0
                : second < LONGEST_SECONDS ? Long.highestOneBit(second) : second - second % LONGEST_SECONDS;
        byFirstSecond.computeIfAbsent(first, _ -> new Latencies()).record(sinceDueNanos, 1);
    }

    void report(Report report) {
        for (Map.Entry<Long, Latencies> period : byFirstSecond.entrySet()) {
            report.figure(
                    "  due from second " + period.getKey(), period.getValue().summary());
        }
    }
}
