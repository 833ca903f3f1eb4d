package org.crosswalk.host.driver;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.crosswalk.host.link.Loop;
import org.crosswalk.host.rocks.Syncs;

/**
 * Syncs a busy peer's turns on a thread of its own, while the next turns run. It lets out what they have made in their order, and each
 * only after a sync that began after its end. Turns that have gathered during one sync share the next.
 */
final class Releases {
    /** The sync that a turn needs. Each also does for those before it. */
    enum Need {
        NONE,
        RELAYED,
        OWN
    }

    /** A disk that hangs stops the engine after so many. */
    static final int MOST_TURNS = 16;

    private record Turn(Need need, Runnable release) {}

    private final Syncs store;
    private final Loop loop;
    private final Meters meters;
    private final Consumer<Throwable> onFailure;
    private final ExecutorService syncer = Executors.newSingleThreadExecutor(new DefaultThreadFactory("syncer", true));
    private final BlockingQueue<Turn> unsynced = new LinkedBlockingQueue<>();

    /** A turn takes one of its permits, and gives it back once it has been let out or dropped. */
    private final Semaphore room = new Semaphore(MOST_TURNS);

    // So that close can wait for the end of each.
    private final Object syncing = new Object();
    private final Object releasing = new Object();

    private volatile boolean hasEnded;

    /** {@code onFailure} is told if a sync or a release fails on the other thread's way. Nothing is let out after that. */
    Releases(Syncs store, Loop loop, Meters meters, Consumer<Throwable> onFailure) {
        this.store = store;
        this.loop = loop;
        this.meters = meters;
        this.onFailure = onFailure;
    }

    /** If so, the next turn must be {@linkplain #add added} too, and not let out by its own thread. */
    boolean hasAny() {
        // A failure is noted before its turns give their permits back.
        return room.availablePermits() < MOST_TURNS || hasEnded;
    }

    /** Syncs on the caller's thread. */
    void sync(Need need) {
        if (need != Need.NONE) {
            long startNs = System.nanoTime();
            if (need == Need.OWN) {
                store.sync();
            } else {
                store.syncRelayed();
            }
            meters.syncs.addSince(startNs);
        }
    }

    /** Call it {@linkplain Loop#aside aside}, since it may wait for room. The release runs on the loop. */
    void add(Need need, Runnable release) {
        room.acquireUninterruptibly();
        unsynced.add(new Turn(need, release));
        syncer.execute(this::syncAll);
    }

    private void syncAll() {
        List<Turn> turns = new ArrayList<>();
        if (unsynced.drainTo(turns) == 0) {
            return;
        }
        unlessEnded(syncing, () -> {
            sync(needOf(turns));
            loop.executeAtOnce(() -> release(turns));
        });
        if (hasEnded) {
            room.release(turns.size());
        }
    }

    private void release(List<Turn> turns) {
        unlessEnded(releasing, () -> turns.forEach(turn -> turn.release().run()));
        room.release(turns.size());
    }

    private static Need needOf(List<Turn> turns) {
        Need most = Need.NONE;
        for (Turn turn : turns) {
            most = turn.need().compareTo(most) > 0 ? turn.need() : most;
        }
        return most;
    }

    private void unlessEnded(Object lock, Runnable work) {
        synchronized (lock) {
            try {
                if (!hasEnded) {
                    work.run();
                }
            } catch (RuntimeException | Error problem) {
                hasEnded = true;
                onFailure.accept(problem);
            }
        }
    }

    /** No turn may be under way. Those that wait are dropped, as in a crash. Once it returns, nothing is synced or let out. */
    void close() {
        synchronized (syncing) {
            synchronized (releasing) {
                hasEnded = true;
            }
        }
        syncer.shutdown();
    }
}
