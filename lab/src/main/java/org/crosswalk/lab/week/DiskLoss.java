package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;

/** The largest campus loses its disk under load. It must run on this machine. */
final class DiskLoss implements Trouble {
    private final Stage stage;
    private final Campus campus;

    /** Gives how many nanoseconds the campus took to serve again. */
    private final FutureTask<Long> recovery;

    DiskLoss(Stage stage) {
        this.stage = stage;
        campus = stage.registers().consortium.campus(Consortium.LARGEST);
        recovery = new FutureTask<>(() -> Mishaps.wipe(stage, campus, Duration.ofMinutes(15)));
    }

    @Override
    public void prepare() throws IOException {
        if (stage.site().process(campus).isEmpty()) {
            throw new IOException("--lose-disk needs " + campus.name() + " to run on this machine");
        }
    }

    @Override
    public void at(int second) {
        if (second == 0) {
            stage.closed().set(campus.index());
            Thread.startVirtualThread(recovery);
        }
    }

    @Override
    public boolean busy() {
        return !recovery.isDone();
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException {
        stage.report()
                .figure(campus.name() + " serves again after", Report.decimal(Parallel.await(recovery) / 1e9) + " s");
    }
}
