package org.crosswalk.lab.faults;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.crosswalk.lab.process.Api;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.model.api.Outcome;

/** Makes one campus's entries, one after the other. It sends each again, under the same id, until it has an answer. */
final class Clerk {
    /** Held during each entry, and by whoever needs the clerk to stand still. */
    final Lock desk = new ReentrantLock(true);

    private final Api api;
    private final Logbook logbook;
    private final SplittableRandom random;
    private final Workload workload;

    Clerk(Api api, Logbook logbook, SplittableRandom random) {
        this.api = api;
        this.logbook = logbook;
        this.random = random;
        workload = new Workload(api.peer().name(), logbook, random);
    }

    void workWhile(BooleanSupplier goesOn, int meanGapMs) {
        while (goesOn.getAsBoolean()) {
            desk.lock();
            try {
                enter(workload.next());
            } finally {
                desk.unlock();
            }
            Patience.sleep(random.nextInt(2 * meanGapMs + 1));
        }
    }

    /** Goes on from what the peer has got back after the loss of its disk. The caller holds the desk. */
    void takeStock(long saidOnOneDisk) throws IOException {
        workload.takeStock(Logbook.tally(api.read()), saidOnOneDisk);
    }

    private void enter(Entry entry) {
        Patience.await(api.peer().name() + " answers " + entry, () -> {
            Outcome answer = api.commit("entry-" + entry.number(), entry.edits(api.peer()));
            if (answer instanceof Outcome.Unavailable) {
                return false;
            }
            workload.answered(entry, answer);
            return true;
        });
    }
}
