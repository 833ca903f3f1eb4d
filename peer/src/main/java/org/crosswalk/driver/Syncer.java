package org.crosswalk.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Releases the effects of turns in order, each after the sync that it needs. It syncs on a thread of its own, so the
 * engine goes on meanwhile, and one sync serves all the turns that were taken during the last.
 */
final class Syncer {
    /** Past this the engine waits for the disk, and its inputs gather into larger turns. */
    private static final int MAX_TURNS_AHEAD = 8;

    private record Turn(boolean mustSync, Runnable effects) {}

    private final Runnable sync;
    private final Meters meters;
    private final BlockingQueue<Turn> queue = new ArrayBlockingQueue<>(MAX_TURNS_AHEAD);
    private final AtomicInteger unreleased = new AtomicInteger();

    Syncer(Runnable sync, Meters meters) {
        this.sync = sync;
        this.meters = meters;
    }

    /** Only the engine's thread calls this. Effects that wait for nothing run on it, which saves a wake-up. */
    void release(boolean mustSync, Runnable effects) throws InterruptedException {
        if (!mustSync && unreleased.get() == 0) {
            effects.run();
        } else {
            unreleased.incrementAndGet();
            queue.put(new Turn(mustSync, effects));
        }
    }

    void run() throws InterruptedException {
        while (true) {
            List<Turn> turns = new ArrayList<>();
            turns.add(queue.take());
            queue.drainTo(turns);
            if (turns.stream().anyMatch(Turn::mustSync)) {
                long startNs = System.nanoTime();
                sync.run();
                meters.syncs.addSince(startNs);
            }
            turns.forEach(turn -> turn.effects().run());
            unreleased.addAndGet(-turns.size());
        }
    }
}
