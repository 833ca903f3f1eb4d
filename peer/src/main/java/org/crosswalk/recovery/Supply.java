package org.crosswalk.recovery;

import com.google.common.collect.Lists;
import java.util.List;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Excuses;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;

/** Serves a neighbour that has started over: first its deposits, and then all that the rules give it, as fast as it takes them. */
final class Supply {
    private static final int MESSAGES_AHEAD = 16;
    private static final int EXCUSES_PER_MESSAGE = 5_000;
    private static final long ALL = Long.MAX_VALUE;

    private final Batch batch;
    private final Stamp carrier;
    private final Depositor depositor;
    private final Resending resending;
    private final Completion completion;

    Supply(Batch batch, int self, Depositor depositor, Resending resending, Completion completion) {
        this.batch = batch;
        this.depositor = depositor;
        this.resending = resending;
        this.completion = completion;
        carrier = Stamp.sealedRepair(self);
    }

    void begin(Neighbour neighbour, long life) {
        neighbour.set(Fact.LIFE, life);
        neighbour.port.startOver();
        neighbour.set(Fact.SUPPLIED_UP_TO, 0);
        batch.setCounter(returned(neighbour), 0);
        resending.rewind(neighbour.id);
        depositor.refill(neighbour);
    }

    boolean isDue(Neighbour neighbour) {
        return neighbour.is(Fact.LIFE)
                && !neighbour.is(Fact.SUPPLIED_UP_TO)
                && neighbour.open() != null
                && neighbour.port.backlog() < MESSAGES_AHEAD;
    }

    void next(Neighbour neighbour) {
        if (batch.counter(returned(neighbour)) != ALL) {
            List<Deposit> deposits = depositor.keptFor(neighbour, batch.counter(returned(neighbour)));
            batch.setCounter(
                    returned(neighbour),
                    deposits.isEmpty() ? ALL : deposits.getLast().clock());
            completion.post(neighbour.name, carrier, Errands.giveBack(deposits));
        } else if (!resending.next(neighbour.id, List.of(neighbour), carrier)) {
            // It may have kept this peer's, too.
            for (int owner : List.of(neighbour.id, carrier.origin())) {
                for (List<Stamp> some : Lists.partition(new Excuses(batch).of(owner), EXCUSES_PER_MESSAGE)) {
                    completion.post(neighbour.name, carrier, Errands.excuse(owner, some));
                }
            }
            // The neighbour knows that it has everything when it has taken this one in.
            completion.post(neighbour.name, carrier, Errands.giveBack(List.of()));
            neighbour.set(Fact.SUPPLIED_UP_TO, neighbour.port.last());
        }
    }

    private static String returned(Neighbour neighbour) {
        return "returned to " + neighbour.id;
    }
}
