package org.crosswalk.recovery;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** Serves a neighbour that has started over: first its deposits and showings, and then all that the rules give it, as fast as it takes them. */
final class Supply {
    /** A restart begins it again, which does no harm. */
    private static final class Job {
        long returnedUpTo;

        @Nullable
        RowWalk walk;
    }

    private static final int SHOWINGS_AT_A_TIME = 5_000;

    private final Recovery.Parts parts;
    private final Depositor depositor;
    private final Memory memory;
    private final BooleanSupplier isGathering;

    /** Its items say themselves what they need, so their carrier is one that has always been stable. */
    private final Stamp carrier;

    private final Map<Neighbour, Job> jobs = new HashMap<>();

    Supply(Recovery.Parts parts, Depositor depositor, Memory memory, BooleanSupplier isGathering) {
        this.parts = parts;
        this.depositor = depositor;
        this.memory = memory;
        this.isGathering = isGathering;
        carrier = Stamp.sealedRepair(parts.shared().policy().self());
    }

    void begin(Neighbour neighbour, long life) {
        neighbour.set(Neighbour.Fact.LIFE, life);
        neighbour.set(Neighbour.Fact.IS_OWED_SUPPLY, 1);
        neighbour.set(Neighbour.Fact.GIVEN, 0);
        neighbour.link.supersede();
        jobs.remove(neighbour);
        depositor.refill(neighbour);
        memory.tellAgain();
    }

    boolean isDue(Neighbour neighbour) {
        return neighbour.is(Neighbour.Fact.IS_OWED_SUPPLY) && neighbour.open() != null && neighbour.link.isReady();
    }

    void next(Neighbour neighbour) {
        Job job = jobs.computeIfAbsent(neighbour, _ -> new Job());
        RowWalk walk = job.walk;
        Completion completion = parts.completion();
        if (walk == null) {
            List<Deposit> deposits = depositor.keptFor(neighbour, job.returnedUpTo);
            if (deposits.isEmpty()) {
                Lists.partition(memory.keptFor(neighbour.id), SHOWINGS_AT_A_TIME)
                        .forEach(some -> completion.post(neighbour.link, carrier, Errands.remind(some)));
                job.walk = new RowWalk(parts.shared());
            } else {
                job.returnedUpTo = deposits.getLast().clock();
                completion.post(neighbour.link, carrier, Errands.giveBack(deposits));
            }
        } else if (!walk.isDone() && !isGathering.getAsBoolean()) {
            completion.spread(
                    carrier,
                    1,
                    parts.exchange().inventory().supply(walk.next(), neighbour.id, completion.ownReliances()));
        } else {
            completion.spread(carrier, 1, parts.exchange().inventory().renamed(neighbour.id));
            completion.post(
                    neighbour.link,
                    carrier,
                    Errands.supplied(neighbour.get(Neighbour.Fact.LIFE), isGathering.getAsBoolean()));
            neighbour.set(Neighbour.Fact.IS_OWED_SUPPLY, 0);
            jobs.remove(neighbour);
        }
    }
}
