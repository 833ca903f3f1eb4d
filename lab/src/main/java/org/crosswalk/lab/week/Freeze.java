package org.crosswalk.lab.week;

import com.google.common.collect.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.crosswalk.lab.process.Machine;

/** Every third campus is frozen for a while, from a third of the way into the load. They must run on this machine. */
final class Freeze implements Trouble {
    private final Stage stage;
    private final int firstSecond;
    private final List<ProcessHandle> processes = new ArrayList<>();

    /** Gives the nanoseconds from the first signal to the last. */
    private final FutureTask<Range<Long>> freeze;

    Freeze(Stage stage, Duration length, int loadSeconds) {
        this.stage = stage;
        firstSecond = loadSeconds / 3;
        freeze = new FutureTask<>(() -> {
            long startNanos = System.nanoTime();
            try {
                Machine.setFrozen(processes, true);
                Thread.sleep(length);
            } finally {
                Machine.setFrozen(processes, false);
            }
            return Range.closed(startNanos, System.nanoTime());
        });
    }

    @Override
    public void prepare() throws IOException {
        for (Campus campus : stage.registers().consortium.campuses()) {
            if (campus.index() % 3 == 2) {
                processes.add(stage.site()
                        .process(campus)
                        .orElseThrow(
                                () -> new IOException("--freeze needs " + campus.name() + " to run on this machine")));
            }
        }
    }

    @Override
    public void at(int second) {
        if (second == firstSecond) {
            Thread.startVirtualThread(freeze);
        }
    }

    @Override
    public boolean busy() {
        return !freeze.isDone();
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException {
        try (Absences absences = new Absences()) {
            absences.add(Parallel.await(freeze));
            Duration slowest = live.longWaits.stream()
                    .map(absences::sinceLast)
                    .max(Comparator.naturalOrder())
                    .orElse(Duration.ZERO);
            stage.report().figure("frozen", processes.size() + " campuses, from second " + firstSecond);
            stage.report()
                    .figure("slowest long wait, after the freeze", Report.decimal(slowest.toMillis() / 1e3) + " s");
            if (slowest.compareTo(Lane.PROMISED) > 0) {
                stage.report().fault("an edit showed over 10 s after it was due and the frozen campuses were back");
            }
        }
    }
}
