package org.crosswalk.lab.week;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of the open-loop load on a loaded network. */
final class LiveRun {
    /** In an outage some edits rightly never arrive, so the wait ends a little after the promised ten seconds. */
    private static final int OUTAGE_PATIENCE_SECONDS = 20;

    private static final Duration REST = Duration.ofSeconds(5);

    private final Site site;
    private final Registers registers;
    private final Peers peers;
    private final RunOptions options;
    private final Report report;
    private final RandomGenerator random;
    private final Traffic traffic;
    private final Readers readers;
    private final Tracker tracker = new Tracker();
    private final Lane live = new Lane();
    private final BitSet down;

    LiveRun(Site site, Registers registers, Peers peers, RunOptions options, Report report) {
        this.site = site;
        this.registers = registers;
        this.peers = peers;
        this.options = options;
        this.report = report;
        registers.runs++;

        random = new SplittableRandom(registers.plan.seed() + registers.runs).split();
        traffic = new Traffic(registers, options.fanOutRows, random);
        down = traffic.down;
        readers = new Readers(registers, peers);
    }

    /** Returns how long the edits took to show. Every transaction has been answered by then. */
    Latencies run() throws IOException, InterruptedException {
        try (Audit audit = options.audit ? new Audit(site, registers.consortium, peers) : null;
                Watcher watcher = new Watcher(peers, tracker);
                Absences absences = new Absences()) {
            watcher.start(registers.consortium, audit);
            peers.connect();
            // After a run that is cut short nobody knows what the tables should be, so no stale model may stay behind.
            Files.delete(site.model());
            Sender sender = new Sender(registers, peers, tracker, report, options.audit);
            List<Trouble> troubles = options.troubles(
                    new Trouble.Stage(site, registers, peers, sender, traffic.closed, down, random, report));
            for (Trouble trouble : troubles) {
                trouble.prepare();
            }
            for (int campus = 0; options.audit && campus < registers.consortium.size(); campus++) {
                int index = campus;
                absences.watch(peers.at(index), () -> down.get(index));
            }
            Usage before = Usage.of(site, registers.consortium);
            watcher.changedRows.reset();
            LongTurns longTurns = new LongTurns();
            int seconds;
            Meter meter = new Meter(site, registers.consortium);
            try (meter;
                    var _ = report.progress(this::state)) {
                seconds = drive(sender, troubles, audit);
                drain(troubles, sender);
            }
            watcher.pollHolds();
            Usage after = Usage.of(site, registers.consortium);
            Tracker.Verdict verdict = judge();
            List<Tracker.Lost> lost = verdict.lost();

            report.heading("The load that was sent");
            new Description(report).traffic(traffic, seconds);
            if (registers.plan.surrogate()) {
                new Description(report).surrogates(traffic, registers.consortium);
            }
            if (registers.plan.renumbers()) {
                new Description(report).newNumbers(traffic);
            }
            report.heading("Timings");
            report.figure("acknowledged, from when due", live.acknowledged.summary());
            if (audit == null) {
                timeDeliveries(verdict, lost, absences);
            }
            readers.finish(this::mayBeAbsent, options.audit || !down.isEmpty(), report);
            after.reportCpuSince(before, watcher.changedRows.sum() - traffic.mix.total(), report);
            after.reportSpace(Census.of(registers), report);
            longTurns.report(site, registers.consortium, report);
            whereTheTimeWent(meter, watcher);
            for (Trouble trouble : troubles) {
                trouble.finish(verdict, live);
            }
            if (audit != null) {
                if (!down.isEmpty()) {
                    // What the outage has kept back must have its chance to show.
                    sender.awaitAnswers();
                    site.settle(options.patienceSeconds);
                }
                lost = audit.judge(lost, report);
                // Only the audit can tell a delivery that never came from one that no step had to name.
                timeDeliveries(verdict, lost, absences);
            }
            report.faults(
                    "deliveries that came late or never",
                    lost.stream().map(Tracker.Lost::toString).toList());
            sender.awaitAnswers();
        }
        return live.shown;
    }

    /** Returns for how many seconds it has sent. */
    private int drive(Sender sender, List<Trouble> troubles, @Nullable Audit audit) throws IOException {
        if (audit != null) {
            audit.start();
        }
        Schedule schedule = new Schedule(registers, options.rate, random);
        long start = System.nanoTime();
        live.periods.beginAt(start);
        int second = 0;
        for (; second < options.seconds || troubles.stream().anyMatch(Trouble::needsMoreLoad); second++) {
            for (Trouble trouble : troubles) {
                trouble.at(second);
            }
            readers.second(start + TimeUnit.SECONDS.toNanos(second));
            for (Schedule.Slot slot : schedule.second(second)) {
                List<Transaction> transactions = traffic.write(slot);
                long due = start + slot.dueNanos();
                while (System.nanoTime() < due) {
                    LockSupport.parkNanos(due - System.nanoTime());
                }
                for (Transaction transaction : transactions) {
                    var _ = sender.send(transaction, due, live);
                    if (audit != null) {
                        audit.sent(transaction);
                    }
                }
            }
        }
        return second;
    }

    /** An audit can tell whether what is still awaited had anything to show, so it does not wait on a network at rest. */
    private void drain(List<Trouble> troubles, Sender sender) throws InterruptedException {
        int patience = down.isEmpty() ? options.patienceSeconds : OUTAGE_PATIENCE_SECONDS;
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(patience);
        List<Long> activity = List.of();
        while ((live.underWay.get() > 0 || troubles.stream().anyMatch(Trouble::busy)) && System.nanoTime() < deadline) {
            if (options.audit
                    && down.isEmpty()
                    && sender.hasAllAnswers()
                    && troubles.stream().noneMatch(Trouble::busy)) {
                List<Long> before = activity;
                activity = peers.activityAtRest();
                if (!activity.isEmpty() && activity.equals(before)) {
                    return;
                }
                Thread.sleep(REST);
            }
            Thread.sleep(Duration.ofMillis(100));
        }
    }

    /** Without an outage, nothing excuses an edit that has not arrived. */
    private Tracker.Verdict judge() throws IOException {
        Map<Integer, Set<String>> held = new HashMap<>();
        for (int campus = 0; !down.isEmpty() && campus < registers.consortium.size(); campus++) {
            Map<String, JsonNode> holds = down.get(campus) ? Map.of() : peers.held(campus);
            held.put(campus, holds.keySet());
        }
        Tracker.Verdict verdict =
                tracker.finish(down, campus -> held.getOrDefault(campus, Set.of()), registers.consortium);
        long unanswered = traffic.mix.total() - live.acknowledged.count();
        if (unanswered > 0 && !options.killHub) {
            report.fault(Report.count(unanswered) + " edits were not acknowledged in time");
            live.acknowledged.record(Latencies.NEVER, unanswered);
            live.shown.record(Latencies.NEVER, unanswered);
            live.shownSinceDue.record(Latencies.NEVER, unanswered);
        } else if (unanswered > 0) {
            report.figure("edits with no answer yet", Report.count(unanswered));
        }
        return verdict;
    }

    private void timeDeliveries(Tracker.Verdict verdict, List<Tracker.Lost> missing, Absences absences) {
        tracker.timeTheRest(missing);
        report.figure("shown everywhere, from then", live.shown.summary());
        live.shownByKind.forEach((kind, latencies) -> report.figure("  " + kind.label, latencies.summary()));
        report.figure("shown everywhere, from when due", live.shownSinceDue.summary());
        live.periods.report(report);
        if (options.audit) {
            judgeTimeAfterFaults(absences);
        } else if (live.shownSinceDue.exceeds(Lane.PROMISED)) {
            report.fault("the slowest edit showed over %d s after it was due".formatted(Lane.PROMISED.toSeconds()));
        }
        report.figure(
                "deliveries",
                "%s, and %s more steps named a transaction"
                        .formatted(Report.count(verdict.deliveries()), Report.count(verdict.unexpectedSteps())));
    }

    private void whereTheTimeWent(Meter meter, Watcher watcher) {
        Spread slowest = new Spread();
        live.slowestByOrigin.forEach((origin, nanos) -> slowest.note(registers.consortium.campus(origin), nanos / 1e9));
        report.figure("each origin's slowest edit", slowest.summary());
        live.slowestEdits.report(registers.consortium, meter, report);
        Spread finishes = new Spread();
        watcher.lastArrivals.forEach((campus, nanos) -> finishes.note(campus, meter.secondOf(nanos)));
        report.figure("each shows its last edit after", finishes.summary());
        meter.report(finishes, report);
    }

    /** Mishaps follow one another to the end, so they leave no such time. The audit judges what never shows. */
    private void judgeTimeAfterFaults(Absences absences) {
        List<Duration> late = live.longWaits.stream()
                .map(absences::sinceLast)
                .filter(wait -> wait.compareTo(Lane.PROMISED) > 0)
                .toList();
        report.figure("edits late with no fault to blame", Report.count(late.size()));
        if (!late.isEmpty() && options.mishapSeconds == 0) {
            report.fault("the slowest edit showed %d s after it was due and all peers were back"
                    .formatted(Collections.max(late).toSeconds()));
        }
    }

    /** A campus that works offline still answers. An audited run may have faults that the driver is not told of. */
    private boolean mayBeAbsent(Campus campus) {
        return options.audit
                || (options.losesDisk && campus.index() == Consortium.LARGEST)
                || (down.get(campus.index()) && traffic.closed.get(campus.index()));
    }

    private String state() {
        synchronized (tracker) {
            return "%s edits acknowledged (p99 %s), %s shown everywhere (p99 %s), %s transactions under way"
                    .formatted(
                            Report.count(live.acknowledged.count()),
                            live.acknowledged.percentile(99),
                            Report.count(live.shown.count()),
                            live.shown.percentile(99),
                            Report.count(live.underWay.get()));
        }
    }
}
