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

    private final Map<String, Integer> origins = new TreeMap<>();
    private final int[] phases = new int[10];
    private final int[] sizes = new int[9];
    private int all;

    void trial(long due, long since, int origin, int size) {
        all++;
        if (since > 1_500_000_000L) {
            origins.merge("c" + origin, 1, Integer::sum);
            phases[(int) (TimeUnit.NANOSECONDS.toSeconds(due - startNanos) % 10)]++;
            sizes[Math.min(8, size)]++;
        }
    }

    void report(Report report) {
        report.figure("TAIL", all + " " + java.util.Arrays.toString(phases) + java.util.Arrays.toString(sizes) + origins.entrySet().stream().sorted((a, b) -> b.getValue() - a.getValue()).limit(6).toList());
        for (Map.Entry<Long, Latencies> period : byFirstSecond.entrySet()) {
            report.figure("  due from second " + period.getKey(), period.getValue().summary());
        }
    }
}
