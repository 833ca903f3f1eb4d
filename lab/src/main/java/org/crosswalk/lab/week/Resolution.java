package org.crosswalk.lab.week;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Campuses resolve placeholders under the live load, at a steady rate or each as fast as it answers. */
final class Resolution implements Trouble {
    private final Stage stage;
    private final long wantedCells;
    /** Of all campuses together, or 0 for no limit. */
    private final int cellsInASecond;

    private final Lane lane = new Lane();
    private final List<Thread> clerks = new ArrayList<>();
    private long cells;
    private long collisions;
    private long startNanos;

    Resolution(Stage stage, long wantedCells, int cellsInASecond) {
        this.cellsInASecond = cellsInASecond;
        this.stage = stage;
        this.wantedCells = wantedCells;
    }

    @Override
    public void prepare() {
        for (Campus campus : stage.registers().consortium.campuses()) {
            Numbering numbering =
                    new Numbering(new Rows(stage.registers(), campus), wantedCells - cells, stage.random());
            cells += numbering.cells;
            collisions += numbering.collisions;
            clerks.add(Thread.ofVirtual().unstarted(() -> send(numbering.transactions)));
        }
    }

    /** At a steady rate, each campus spreads its transactions over the whole time. */
    private void send(List<Transaction> transactions) {
        double allNanos = cellsInASecond == 0 ? 0 : 1e9 * cells / cellsInASecond;
        for (int index = 0; index < transactions.size(); index++) {
            long dueNanos = startNanos + (long) (allNanos * index / transactions.size());
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(dueNanos - System.nanoTime()));
            stage.sender()
                    .send(transactions.get(index), System.nanoTime(), lane)
                    .join();
        }
    }

    @Override
    public void at(int second) {
        if (second == 0) {
            startNanos = System.nanoTime();
            clerks.forEach(Thread::start);
        }
    }

    @Override
    public boolean busy() {
        return clerks.stream().anyMatch(Thread::isAlive) || lane.underWay.get() > 0;
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws InterruptedException {
        double seconds = (lane.lastEndNanos - startNanos) / 1e9;
        String speed = busy() || cells == 0
                ? "not finished"
                : Report.decimal(seconds) + " s, " + Report.count(Math.round(cells / seconds)) + " a second";
        stage.report()
                .figure(
                        "placeholders resolved",
                        "%s cells of %s asked for, with %s merges: %s"
                                .formatted(
                                        Report.count(cells),
                                        Report.count(wantedCells),
                                        Report.count(collisions),
                                        speed));
        for (Thread clerk : clerks) {
            clerk.join();
        }
    }
}
