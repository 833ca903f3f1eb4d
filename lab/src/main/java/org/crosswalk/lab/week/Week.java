package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The steps of the benchmark that work on a generated network. */
record Week(Site site, Registers registers, Report report) {
    private static final int SETTLE_SECONDS = 4 * 3600;

    void describe() {
        report.heading("The consortium");
        Description description = new Description(report);
        description.network(registers.consortium);
        description.rows(Census.of(registers));
    }

    void up() throws IOException, InterruptedException {
        report.heading("Starting the peers");
        Instant start = Instant.now();
        try (Meter meter = new Meter(site, registers.consortium)) {
            site.up();
            report.figure("all answer after", Report.decimal(meter.second()) + " s");
            Spread answers = new Spread();
            for (Campus campus : registers.consortium.campuses()) {
                site.lastStart(campus)
                        .filter(start::isBefore)
                        .ifPresent(
                                time -> answers.note(campus, start.until(time).toMillis() / 1000.0));
            }
            report.figure("each answers after", answers.summary());
            meter.report(answers, report);
        }
    }

    void load(int editsInATransaction) throws IOException, InterruptedException {
        report.heading("Loading");
        if (registers.runs > 0) {
            throw new IOException("this network has been loaded and run already");
        }
        Census census = Census.of(registers);
        Peers peers = peers();
        Loader loader = new Loader(registers, peers, editsInATransaction);
        Usage before = Usage.of(site, registers.consortium);
        try (Meter meter = new Meter(site, registers.consortium)) {
            Spread entered = new Spread();
            try (peers;
                    var _ = report.progress(() -> Report.count(loader.enteredRows.sum()) + " of "
                            + Report.count(census.enteredRows) + " rows entered")) {
                loader.load(campus -> entered.note(campus, meter.second()));
            }
            settle();
            double seconds = meter.second();
            report.figure(
                    "load time",
                    Report.decimal(seconds) + " s, " + Report.count(Math.round(census.visibleRows / seconds))
                            + " visible rows a second");
            report.figure("each has entered its own after", entered.summary());
            meter.report(entered, report);
        }
        Usage after = Usage.of(site, registers.consortium);
        after.reportCpuSince(before, census.visibleRows - census.enteredRows, report);
        after.reportSpace(census, report);
    }

    Latencies run(RunOptions options) throws IOException, InterruptedException {
        report.heading("Running");
        Latencies shown;
        try (Peers peers = peers()) {
            shown = new LiveRun(site, registers, peers, options, report).run();
        }
        RegistersFile.write(registers, site.model());
        long start = System.nanoTime();
        settle();
        report.figure("the network is quiet after", Report.decimal(Report.secondsSince(start)) + " s more");
        return shown;
    }

    void timeTools() throws IOException, InterruptedException {
        if (registers.plan.surrogate()) {
            throw new IOException("the tools are timed on the standard week");
        }
        long rows = Census.of(registers).rowsAt[Consortium.LARGEST];
        report.heading("The tools at a campus with " + Report.count(rows) + " rows");
        try (Peers peers = peers()) {
            new Tools(site, registers, peers, report).time();
        }
    }

    void check() throws IOException, InterruptedException {
        report.heading("Checking every row");
        Census census = Census.of(registers);
        Peers peers = peers();
        Checker checker = new Checker(registers, peers, report);
        long faultsBefore = report.faults();
        try (peers;
                var _ = report.progress(() -> Report.count(checker.checkedRows.sum()) + " of "
                        + Report.count(census.visibleRows) + " rows checked")) {
            checker.check(census);
        }
        report.figure(
                "checked",
                "%s rows and %s standing holds: %s differences"
                        .formatted(
                                Report.count(checker.checkedRows.sum()),
                                Report.count(checker.checkedHolds.sum()),
                                Report.count(report.faults() - faultsBefore)));
    }

    /** For a machine that only hosts peers, while another drives them. */
    void watch(int seconds) throws IOException, InterruptedException {
        report.heading("Where this machine's time goes");
        LongTurns longTurns = new LongTurns();
        try (Meter meter = new Meter(site, registers.consortium)) {
            Thread.sleep(Duration.ofSeconds(seconds));
            meter.report(meter.second(), List.of(), report);
        }
        longTurns.report(site, registers.consortium, report);
    }

    /** For a machine that only hosts peers. */
    void usage() throws IOException {
        report.heading("This machine");
        Usage usage = Usage.of(site, registers.consortium);
        long cpuSeconds =
                usage.cpu().values().stream().mapToLong(Duration::toMillis).sum() / 1000;
        report.figure("CPU of the peers, since they started", Report.count(cpuSeconds) + " s");
        usage.reportSpace(Census.of(registers), report);
    }

    private void settle() throws IOException, InterruptedException {
        try (var _ = report.progress(() -> "waiting for the peers to apply everything")) {
            site.settle(SETTLE_SECONDS);
        }
    }

    private Peers peers() throws IOException {
        return new Peers(registers.consortium, site.network());
    }
}
