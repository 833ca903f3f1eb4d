package org.crosswalk.replay;

import java.util.HashMap;
import java.util.Map;

/** Scaffolding for SCALE.md. With -Dcrosswalk.probe=SECONDS a peer prints that often what replay has spent its time on. */
public final class Probe {
    private static final long EVERY_NS = Long.getLong("crosswalk.probe", 0) * 1_000_000_000;
    public static final boolean IS_ON = EVERY_NS > 0;

    /** By slot: the table whose change last woke its readers, and what differed. */
    static final Map<Long, String> causes = new java.util.concurrent.ConcurrentHashMap<>();

    private static final Map<String, long[]> counts = new HashMap<>();
    private static long printed = System.nanoTime();

    private Probe() {}

    public static long now() {
        return IS_ON ? System.nanoTime() : 0;
    }

    public static synchronized void count(String what, long size, long began) {
        long[] sums = counts.computeIfAbsent(what, _ -> new long[4]);
        sums[0]++;
        sums[1] += size;
        sums[2] = Math.max(sums[2], size);
        sums[3] += now() - began;
        if (now() - printed > EVERY_NS) {
            print();
        }
    }

    public static synchronized void print() {
        printed = now();
        counts.entrySet().stream().sorted((one, other) -> Long.compare(other.getValue()[3], one.getValue()[3])).limit(30).forEach(each ->
                System.out.printf("PROBE %tT %7d ms %8d times, size %9d, most %6d  %s%n", System.currentTimeMillis(), each.getValue()[3] / 1_000_000,
                        each.getValue()[0], each.getValue()[1], each.getValue()[2], each.getKey()));
        counts.clear();
        if (causes.size() > 200_000) {
            causes.clear();
        }
    }
}
