package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.crosswalk.host.http.Bodies;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.costs.Costs;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;

/** Plays the week on engines in this JVM, in virtual time, and prints what they count. */
final class CountedWeek {
    private static final int REPORT_EVERY_SECONDS = 20;
    private static final int EDITS_OF_AN_EXAMINER = 20;

    private final Registers registers;
    private final Examiners examiners;
    private final Network network;
    private final Bench bench;
    private final PrintWriter out;
    private long transactions;
    /** Since the last report. */
    private long edits;

    CountedWeek(Registers registers, Network network, Bench bench, PrintWriter out) {
        this(registers, new Examiners(registers.consortium, 0), network, bench, out);
    }

    CountedWeek(Registers registers, Examiners examiners, Network network, Bench bench, PrintWriter out) {
        this.examiners = examiners;
        this.out = out;
        this.registers = registers;
        this.network = network;
        this.bench = bench;
    }

    void load(int studentsAtATime) {
        for (Campus campus : registers.consortium.campuses()) {
            commit(campus.name(), Loader.courses(new Rows(registers, campus)), _ -> {});
        }
        bench.settle();
        for (Campus campus : registers.consortium.campuses()) {
            Rows of = new Rows(registers, campus);
            for (List<Student> some : Lists.partition(registers.own(campus), studentsAtATime)) {
                commit(
                        campus.name(),
                        some.stream().flatMap(s -> Loader.edits(of, s).stream()).toList(),
                        _ -> {});
            }
        }
        bench.settle();
        long visible = bench.costs().of(Costs.Count.SHOWN_CHANGES);
        out.println("stored bytes for each of " + visible + " visible rows: " + bench.storedBySpace(visible));
        report("loading");
        examiners.setOnline(bench, false);
    }

    /** Clerks name rows by the placeholders that these had before the work began. Returns what was sent. */
    Traffic work(int rate, int seconds) throws IOException, SQLException {
        SplittableRandom random = new SplittableRandom(1);
        Traffic traffic = new Traffic(registers, 2000, random);
        try (Snapshot before = new Snapshot(registers.consortium, network, bench)) {
            bench.report(1);
            if (registers.plan.renumbers()) {
                Outage.draw(registers.consortium, Outage.PERCENT_BESIDE_NEW_NUMBERS, random)
                        .forEach(campus -> traffic.down.set(campus.index()));
            }
            setOnline(traffic.down, false);
            work(traffic, new Schedule(registers, rate, random), seconds, before);
        }
        return traffic;
    }

    private void setOnline(BitSet campuses, boolean isOnline) {
        campuses.stream()
                .forEach(campus ->
                        bench.setOnline(registers.consortium.campus(campus).name(), isOnline));
    }

    private void work(Traffic traffic, Schedule schedule, int seconds, Tables before) throws IOException {
        long startMs = bench.nowMs();
        SplittableRandom ofExaminers = new SplittableRandom(2);
        for (int second = 1; second <= seconds; second++) {
            for (Schedule.Slot slot : schedule.second(second - 1)) {
                while (bench.nowMs() < startMs + slot.dueNanos() / 1_000_000) {
                    bench.tick();
                }
                examiners.follow(
                        bench,
                        bench.nowMs() - startMs,
                        seconds * 1000L,
                        one -> commit(one.name(), one.sheet(registers, EDITS_OF_AN_EXAMINER, ofExaminers), _ -> {}));
                for (Transaction transaction : traffic.write(slot)) {
                    commit(transaction, before);
                }
            }
            if (second % REPORT_EVERY_SECONDS == 0 && second < seconds) {
                report("running, up to " + second + " s");
            }
        }
        setOnline(traffic.down, true);
        examiners.setOnline(bench, true);
        out.println("at rest " + (bench.nowMs() - startMs - seconds * 1000L) + " virtual ms after the load");
        report("running");
    }

    /** Each campus with ids gives real ones, a transaction at a time, until so many cells have changed. */
    void resolve(long wantedCells) {
        SplittableRandom random = new SplittableRandom(3);
        long left = wantedCells;
        for (Campus campus : registers.consortium.campuses()) {
            Numbering numbering = new Numbering(new Rows(registers, campus), left, random);
            left -= numbering.cells;
            for (Transaction transaction : numbering.transactions) {
                commit(campus.name(), transaction.edits, _ -> {});
                bench.settle();
            }
            if (numbering.cells > 0) {
                out.printf(
                        "%s resolves %d cells in %d transactions, for each: %s%n",
                        campus.name(), numbering.cells, numbering.transactions.size(), bench.report((double)
                                numbering.cells));
            }
        }
        edits = 0;
    }

    /** The laptop makes so many edits while it is away, and returns. */
    void absorb(int backlog) throws IOException {
        Campus laptop = registers.consortium.laptop();
        SplittableRandom random = new SplittableRandom(4);
        bench.setOnline(laptop.name(), false);
        for (Mix mix = new Mix(registers.habits); mix.total() < backlog; ) {
            commit(
                    laptop.name(),
                    LaptopReturn.write(registers, mix, backlog, EDITS_OF_AN_EXAMINER, random).edits,
                    _ -> {});
        }
        bench.settle();
        bench.report(1);
        long returnMs = bench.nowMs();
        bench.setOnline(laptop.name(), true);
        bench.settle();
        out.printf(
                "the backlog is absorbed in %d virtual ms%n  busiest, in ms: %s%n  for each edit: %s%n",
                bench.nowMs() - returnMs, bench.costs().busiest(4), bench.report(backlog));
        edits = 0;
    }

    /** Returns how many rows and holds differ. */
    long check() throws IOException, InterruptedException, SQLException {
        Report report = new Report(out);
        try (Snapshot snapshot = new Snapshot(registers.consortium, network, bench)) {
            Checker checker = new Checker(registers, snapshot, report);
            checker.check(Census.of(registers));
            examiners.all.stream()
                    .mapToLong(new ExaminersCheck(network, bench, report)::check)
                    .forEach(checker.checkedRows::add);
            report.line("  checked " + checker.checkedRows + " rows: " + report.faults() + " differences");
        }
        // Reading all rows is no cost of the workload.
        bench.report(1);
        return report.faults();
    }

    void reportHeap() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        out.println("  live heap, with the stores and the model: "
                + (memory.getHeapMemoryUsage().getUsed() >> 20) + " MiB");
    }

    private void report(String what) {
        Costs costs = bench.costs();
        long derived = costs.of(Costs.Count.SHOWN_CHANGES) - edits;
        out.printf(
                "%s, puts %s%n  busiest, in ms: %s%n  for each of %d derived rows: %s%n",
                what, costs.putsBySpace(derived), costs.busiest(4), derived, bench.report((double) derived));
        out.flush();
        edits = 0;
    }

    private void commit(Transaction transaction, Tables before) throws IOException {
        for (Lookup lookup : transaction.lookups) {
            lookup.take(before.query(transaction.origin.index(), lookup.sql));
        }
        commit(transaction.origin.name(), transaction.edits, done -> {
            transaction.answer = new Transaction.Answer(done.transaction(), done.stamp());
            transaction.onAnswer.accept(transaction.answer);
        });
    }

    private void commit(String peer, List<Edit> some, Consumer<Outcome.Committed> client) {
        if (some.isEmpty()) {
            return;
        }
        edits += some.size();
        byte[] body = Commits.body("any", some);
        bench.submit(peer, "t" + transactions++, Bodies.edits(body, network.peer(peer)), outcome -> {
            if (!(outcome instanceof Outcome.Committed committed)) {
                throw new IllegalStateException(peer + " answered " + outcome + " to " + new String(body, UTF_8));
            }
            client.accept(committed);
        });
    }
}
