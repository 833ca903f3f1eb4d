package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Times named jobs, each of which may be run several times. */
final class Stopwatch {
    interface Job<T> {
        T run() throws IOException, InterruptedException;
    }

    private final Map<String, List<Double>> seconds = new LinkedHashMap<>();

    private final Report report;

    Stopwatch(Report report) {
        this.report = report;
    }

    <T> T time(String name, Job<T> job) throws IOException, InterruptedException {
        long start = System.nanoTime();
        T result = job.run();
        double taken = Report.secondsSince(start);
        seconds.computeIfAbsent(name, _ -> new ArrayList<>()).add(taken);
        report.figure(name, String.format(Locale.ROOT, "%7.3f s", taken));
        return result;
    }

    /** Prints each one's median and range. */
    void summarize() {
        report.heading("Medians, with ranges");
        seconds.forEach((name, times) -> {
            times.sort(null);
            report.figure(
                    name,
                    String.format(
                            Locale.ROOT,
                            "%7.3f s (%.3f to %.3f)",
                            times.get(times.size() / 2),
                            times.getFirst(),
                            times.getLast()));
        });
    }
}
