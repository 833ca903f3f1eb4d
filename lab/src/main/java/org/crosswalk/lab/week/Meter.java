package org.crosswalk.lab.week;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Measures where the time of this machine, and of the peers that run on it from the start, goes during a phase. It needs Linux. */
final class Meter implements AutoCloseable {
    private static final String ENGINE = "peer";
    private static final int LOOK_EVERY_MS = 1000;
    private static final int KINDS_OF_THREAD = 7;
    private static final int BUSIEST = 3;

    private final long startNanos = System.nanoTime();
    private final List<ProcessHandle> processes = new ArrayList<>();
    private final Map<String, Path> engines = new HashMap<>();
    private final Map<String, List<EngineTime.Look>> looks = new HashMap<>();
    private final NavigableMap<Double, Proc.Machine> machine = new TreeMap<>();
    private final Map<Path, Double> onCoreBefore = new HashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    private interface Reading {
        void take(Path thread) throws IOException;
    }

    Meter(Site site, Consortium consortium) throws IOException {
        if (!Proc.exists()) {
            return;
        }
        for (Campus campus : consortium.campuses()) {
            site.process(campus).ifPresent(process -> {
                processes.add(process);
                eachThread(process, thread -> {
                    onCoreBefore.put(thread, Proc.times(thread).onCore());
                    if (kind(thread).equals(ENGINE)) {
                        engines.put(campus.name(), thread);
                    }
                });
            });
        }
        var _ = timer.scheduleWithFixedDelay(this::look, 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** The time since the phase began. */
    double second() {
        return secondOf(System.nanoTime());
    }

    double secondOf(long nanos) {
        return (nanos - startNanos) / 1e9;
    }

    private synchronized void look() {
        engines.forEach((peer, engine) -> read(
                engine,
                thread -> looks.computeIfAbsent(peer, _ -> new ArrayList<>())
                        .add(new EngineTime.Look(second(), Proc.times(thread)))));
        try {
            machine.put(second(), Proc.machine());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Prints how all spent their time until nine peers in ten had finished, and how the last and the busiest spent theirs in all. */
    void report(Spread finishes, Report report) {
        report(finishes.at(0.9), finishes.last(), report);
    }

    synchronized void report(double until, List<String> last, Report report) {
        NavigableMap<Double, Proc.Machine> period = machine.headMap(until, true);
        if (period.size() < 2) {
            return;
        }
        report.figure("the machine, to second " + Math.round(period.lastKey()), machine(period));
        if (looks.isEmpty()) {
            return;
        }
        EngineTime all = looks.values().stream()
                .map(seen -> EngineTime.of(
                        seen.stream().filter(look -> look.second() <= until).toList()))
                .reduce(EngineTime.NONE, EngineTime::plus);
        report.figure("  its engines", all.summary());
        Stream<String> busiest = looks.keySet().stream()
                .sorted(Comparator.comparingDouble(peer -> -engine(peer).busy()))
                .limit(BUSIEST);
        Stream.concat(busiest, last.stream().filter(looks::containsKey))
                .distinct()
                .forEach(peer ->
                        report.figure("  " + peer + ", to the end", engine(peer).summary()));
        report.figure("  seconds of a core, to the end", threads());
    }

    private EngineTime engine(String peer) {
        return EngineTime.of(looks.getOrDefault(peer, List.of()));
    }

    private static String machine(NavigableMap<Double, Proc.Machine> period) {
        Proc.Machine from = period.firstEntry().getValue();
        Proc.Machine to = period.lastEntry().getValue();
        double seconds = period.lastKey() - period.firstKey();
        return "cores: user %s, kernel %s, waiting for the disk %s, idle %s, taken by the host %s; MB/s: read %d, written %d"
                .formatted(
                        Report.tenths((to.user() - from.user()) / seconds),
                        Report.tenths((to.kernel() - from.kernel()) / seconds),
                        Report.tenths((to.onDisk() - from.onDisk()) / seconds),
                        Report.tenths((to.idle() - from.idle()) / seconds),
                        Report.tenths((to.stolen() - from.stolen()) / seconds),
                        Math.round((to.read() - from.read()) / 1e6 / seconds),
                        Math.round((to.written() - from.written()) / 1e6 / seconds));
    }

    private String threads() {
        Map<String, Double> seconds = new HashMap<>();
        for (ProcessHandle process : processes) {
            eachThread(
                    process,
                    thread -> seconds.merge(
                            kind(thread),
                            Proc.times(thread).onCore() - onCoreBefore.getOrDefault(thread, 0.0),
                            Double::sum));
        }
        return seconds.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(KINDS_OF_THREAD)
                .map(kind -> kind.getKey() + " " + Math.round(kind.getValue()))
                .collect(joining(", "));
    }

    /** A thread's name, without the numbers that tell it from others of its pool. */
    private static String kind(Path thread) throws IOException {
        return Proc.name(thread).replaceFirst("[-#\\d]+$", "");
    }

    private static void eachThread(ProcessHandle process, Reading reading) {
        try {
            Proc.threads(process).forEach(thread -> read(thread, reading));
        } catch (IOException _) {
            // A run may kill peers.
        }
    }

    private static void read(Path thread, Reading reading) {
        try {
            reading.take(thread);
        } catch (IOException _) {
            // The thread has ended, and counts as far as it was seen.
        }
    }

    @Override
    public void close() {
        timer.close();
    }
}
