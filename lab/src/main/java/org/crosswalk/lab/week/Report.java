package org.crosswalk.lab.week;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What the benchmark prints, and the faults that void it. */
final class Report {
    /** Prints a line every few seconds until it is closed. */
    record Progress(ScheduledExecutorService timer) implements AutoCloseable {
        @Override
        public void close() {
            timer.close();
        }
    }

    private static final int EXAMPLES = 25;
    private static final int PROGRESS_SECONDS = 5;

    private final PrintWriter out;
    private long faults;
    private long examples;

    Report(PrintWriter out) {
        this.out = out;
    }

    synchronized void heading(String text) {
        examples = 0;
        line("\n" + text);
    }

    void figure(String what, String measured) {
        line("  %-34s %s".formatted(what, measured));
    }

    /** A property of the workload, beside what the standard workload asks for. */
    void property(String what, String measured, String standard) {
        figure(what, "%-44s standard: %s".formatted(measured, standard));
    }

    /** Voids the run. Only the first few under each heading are printed. */
    synchronized void fault(String example) {
        faults++;
        if (++examples <= EXAMPLES) {
            line("  WRONG " + example);
        }
    }

    /** Counts faults of one kind, and prints some of them however many others came before. */
    synchronized void faults(String kind, List<String> all) {
        figure(kind, count(all.size()));
        all.stream().limit(EXAMPLES).forEach(example -> line("  WRONG " + example));
        faults += all.size();
    }

    synchronized long faults() {
        return faults;
    }

    Progress progress(Supplier<String> state) {
        long start = System.nanoTime();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        var _ = timer.scheduleAtFixedRate(
                () -> line("  [%4.0f s] %s".formatted(secondsSince(start), state.get())),
                PROGRESS_SECONDS,
                PROGRESS_SECONDS,
                TimeUnit.SECONDS);
        return new Progress(timer);
    }

    void line(String text) {
        out.println(text);
        out.flush();
    }

    static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    static String count(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    static String decimal(double number) {
        return String.format(Locale.ROOT, "%.2f", number);
    }

    static String tenths(double number) {
        return String.format(Locale.ROOT, "%.1f", number);
    }

    static String share(double part, double whole) {
        return tenths(whole == 0 ? 0 : 100 * part / whole) + "%";
    }

    static String percent(long part, long whole) {
        return percent(whole == 0 ? 0 : (double) part / whole);
    }

    static String percent(double share) {
        return decimal(100 * share) + "%";
    }
}
