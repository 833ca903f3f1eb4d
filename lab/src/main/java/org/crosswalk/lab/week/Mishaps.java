package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.lab.process.Folders;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.jspecify.annotations.Nullable;

/** One campus after another is wiped, killed, frozen or taken offline, and mended. The peers must run on this machine. */
final class Mishaps implements Trouble {
    private enum Mishap {
        WIPE,
        KILL,
        FREEZE,
        OFFLINE
    }

    private static final Duration LONGEST_RECOVERY = Duration.ofSeconds(90);

    private final Stage stage;
    private final Duration length;
    private @Nullable Future<Void> current;
    private int victim;
    private int count;

    Mishaps(Stage stage, Duration length) {
        this.stage = stage;
        this.length = length;
    }

    @Override
    public void prepare() throws IOException {
        for (Campus campus : stage.registers().consortium.campuses()) {
            process(stage, campus);
        }
    }

    @Override
    public void at(int second) {
        // One that has failed is the last, and is reported at the end.
        if (current != null && current.state() != Future.State.SUCCESS) {
            return;
        }
        stage.closed().clear(victim);
        Consortium consortium = stage.registers().consortium;
        victim = stage.random().nextInt(Consortium.LARGEST + 1, consortium.size());
        Campus campus = consortium.campus(victim);
        Mishap mishap = Mishap.values()[count++ % Mishap.values().length];
        stage.closed().set(victim, mishap == Mishap.WIPE);
        stage.report().figure("second " + second, mishap + " " + campus.name());
        FutureTask<Void> task = new FutureTask<>(() -> {
            inflict(mishap, campus);
            return null;
        });
        current = task;
        Thread.startVirtualThread(task);
    }

    /** A start takes the longer the busier the machine is, so no time is sure to be enough for one mishap of each kind. */
    @Override
    public boolean needsMoreLoad() {
        return count < Mishap.values().length && (current == null || current.state() != Future.State.FAILED);
    }

    private void inflict(Mishap mishap, Campus campus) throws IOException, InterruptedException {
        PeerClient client = stage.peers().at(campus.index());
        switch (mishap) {
            case WIPE -> wipe(stage, campus, LONGEST_RECOVERY);
            case KILL -> {
                stage.site().kill(campus);
                Thread.sleep(length);
                stage.site().up();
            }
            case FREEZE -> {
                Machine.setFrozen(process(stage, campus), true);
                Thread.sleep(length);
                Machine.setFrozen(process(stage, campus), false);
            }
            case OFFLINE -> {
                client.setOffline(true);
                Thread.sleep(length);
                client.setOffline(false);
            }
        }
    }

    /** Returns how many nanoseconds it took from the start on an empty disk until the campus served again. */
    static long wipe(Stage stage, Campus campus, Duration longest) throws IOException, InterruptedException {
        PeerClient client = stage.peers().at(campus.index());
        // Its clerks have stopped, so from now on nothing may be lost, and the model stays right.
        stage.sender().awaitAnswers();
        Patience.await(
                campus.name() + " has nothing on one disk only",
                () -> client.status().onOneDisk() == 0);
        stage.site().kill(campus);
        Folders.delete(stage.site().data().resolve(campus.name()));
        long startNanos = System.nanoTime();
        stage.site().up();
        Patience.await(
                campus.name() + " has recovered",
                longest,
                () -> client.status().state().equals("ready"));
        return System.nanoTime() - startNanos;
    }

    private static ProcessHandle process(Stage stage, Campus campus) throws IOException {
        return stage.site()
                .process(campus)
                .orElseThrow(() -> new IOException("--mishaps needs " + campus.name() + " to run on this machine"));
    }

    @Override
    public boolean busy() {
        return current != null && !current.isDone();
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException {
        if (current != null) {
            Parallel.await(current);
        }
    }
}
