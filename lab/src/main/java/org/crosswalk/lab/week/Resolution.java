package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.List;

/** Campuses resolve placeholders under the live load, each as fast as it answers. */
final class Resolution implements Trouble {
    private final Stage stage;
    private final long wantedCells;
    private final Lane lane = new Lane();
    private final List<Thread> clerks = new ArrayList<>();
    private long cells;
    private long collisions;
    private long startNanos;

    Resolution(Stage stage, long wantedCells) {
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
            clerks.add(Thread.ofVirtual()
                    .unstarted(() -> numbering.transactions.forEach(transaction -> stage.sender()
                            .send(transaction, System.nanoTime(), lane)
                            .join())));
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
