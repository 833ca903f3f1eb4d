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
        final RelayedDeposits.Cursor relayed = new RelayedDeposits.Cursor();
        long returnedUpTo;

        @Nullable
        RowWalk walk;
    }

    private static final int SHOWINGS_AT_A_TIME = 5_000;

    private final Recovery.Parts parts;
    private final Depositor depositor;
    private final RelayedDeposits relayed;
    private final Memory memory;
    private final BooleanSupplier isGathering;

    /** Its items say themselves what they need, so their carrier is one that has always been stable. */
    private final Stamp carrier;

    private final Map<Neighbour, Job> jobs = new HashMap<>();

    Supply(
            Recovery.Parts parts,
            Depositor depositor,
            RelayedDeposits relayed,
            Memory memory,
            BooleanSupplier isGathering) {
        this.parts = parts;
        this.depositor = depositor;
        this.relayed = relayed;
        this.memory = memory;
        this.isGathering = isGathering;
        carrier = Stamp.sealedRepair(parts.shared().policy().self());
    }

    void begin(Neighbour neighbour) {
        neighbour.set(Neighbour.Fact.IS_OWED_SUPPLY, 1);
        neighbour.set(Neighbour.Fact.GIVEN, 0);
        neighbour.link.supersede();
        jobs.remove(neighbour);
    }

    /** For one that has recovered while the two were no neighbours. It starts over if its log lacks any of the deposits. */
    void beginLate(Neighbour neighbour) {
        neighbour.set(Neighbour.Fact.IS_OWED_DEPOSITS, 1);
        jobs.remove(neighbour);
    }

    boolean isDue(Neighbour neighbour) {
        return (neighbour.is(Neighbour.Fact.IS_OWED_SUPPLY) || neighbour.is(Neighbour.Fact.IS_OWED_DEPOSITS))
                && neighbour.open() != null
                && neighbour.link.isReady();
    }

    void next(Neighbour neighbour) {
        Job job = jobs.computeIfAbsent(neighbour, _ -> new Job());
        RowWalk walk = job.walk;
        Completion completion = parts.completion();
        if (!job.relayed.isDone()) {
            relayed.give(neighbour, relayed.hadBy(neighbour, job.relayed));
        } else if (walk == null) {
            List<Deposit> deposits = depositor.keptFor(neighbour.id, job.returnedUpTo);
            if (deposits.isEmpty() && !neighbour.is(Neighbour.Fact.IS_OWED_SUPPLY)) {
                neighbour.set(Neighbour.Fact.IS_OWED_DEPOSITS, 0);
                jobs.remove(neighbour);
            } else if (deposits.isEmpty()) {
                neighbour.set(Neighbour.Fact.IS_OWED_DEPOSITS, 0);
                Lists.partition(memory.keptFor(neighbour.id), SHOWINGS_AT_A_TIME)
                        .forEach(some -> completion.post(neighbour.link, carrier, Errands.remind(some)));
                new Starts(parts).tell(neighbour);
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
                    Errands.supplied(neighbour.get(Neighbour.Fact.KNOWN_LIFE), isGathering.getAsBoolean()));
            neighbour.set(Neighbour.Fact.IS_OWED_SUPPLY, 0);
            jobs.remove(neighbour);
        }
    }
}
