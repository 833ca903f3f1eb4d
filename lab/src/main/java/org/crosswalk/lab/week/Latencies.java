package org.crosswalk.lab.week;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** A histogram of waits, in which a wait that never ended is longer than any other. */
public final class Latencies {
    static final long NEVER = Long.MAX_VALUE;

    private static final long LONGEST_MICROS = TimeUnit.DAYS.toMicros(1);

    private final Histogram micros = new Histogram(LONGEST_MICROS, 3);

    public void record(long nanos, long times) {
        micros.recordValueWithCount(Math.clamp(TimeUnit.NANOSECONDS.toMicros(nanos), 0, LONGEST_MICROS), times);
    }

    long count() {
        return micros.getTotalCount();
    }

    public double percentileMs(double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= LONGEST_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
    }

    boolean exceeds(Duration limit) {
        return percentileMs(100) > limit.toMillis();
    }

    String percentile(double percentile) {
        double ms = percentileMs(percentile);
        return Double.isInfinite(ms) ? "never" : String.format(Locale.ROOT, "%.1f ms", ms);
    }

    String summary() {
        return summary("edits");
    }

    String summary(String counted) {
        return "p50 %s, p90 %s, p99 %s, p99.9 %s, slowest %s (%s %s)"
                .formatted(
                        percentile(50),
                        percentile(90),
                        percentile(99),
                        percentile(99.9),
                        percentile(100),
                        Report.count(count()),
                        counted);
    }
}
