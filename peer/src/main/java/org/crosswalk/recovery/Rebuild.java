package org.crosswalk.recovery;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Excuses;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Retraction;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Swaps;
import org.crosswalk.exchange.Sweep;
import org.crosswalk.log.Log;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * This peer's own recovery, through each {@link Stage} in turn. All that it sends again, and the taking back of what it had
 * sent before, go under one repair, so that other peers swap the one for the other in a single step.
 */
final class Rebuild {
    private static final String LIFE = "life";
    private static final String STAGE = "recovery stage";
    private static final String REPAIR = "repair";

    private final int self;
    private final Exchange.Parts shared;
    private final Batch batch;
    private final Log log;
    private final Completion completion;
    private final Gatekeeper gatekeeper;
    private final Collection<Neighbour> neighbours;
    private final Replay replay;
    private final Resending resending;
    private final Gathering gathering;
    private final Sweep census;
    private final Sweep sweep;

    private final Exchange exchange;

    private @Nullable Retraction echoes;
    private boolean areExcusesRead;

    Rebuild(String name, Recovery.Parts parts, Collection<Neighbour> neighbours, Replay replay, Resending resending) {
        this.neighbours = neighbours;
        this.replay = replay;
        this.resending = resending;
        self = Ids.of(name);
        shared = parts.shared();
        batch = shared.batch();
        exchange = parts.exchange();
        log = parts.log();
        completion = parts.completion();
        gatekeeper = parts.gatekeeper();
        gathering = new Gathering(
                neighbours, parts.shared().catalogue().network().peers().size());
        census = new Sweep(name, parts.shared());
        sweep = new Sweep(name, parts.shared());

        if (stage() != Stage.READY) {
            resending.noteSeries(parts.exchange().tokenSeries());
        }
        enter(stage());
    }

    static void begin(Batch batch, long nonce) {
        batch.setCounter(LIFE, nonce | 1);
        batch.setCounter(STAGE, Stage.GATHERING.code());
        Replay.begin(batch);
        Curtain.lower(batch);
    }

    static Stage stage(Batch batch) {
        return Stage.of(batch.counter(STAGE));
    }

    long life() {
        return batch.counter(LIFE);
    }

    Stage stage() {
        return stage(batch);
    }

    int calm() {
        return stage() == Stage.GATHERING ? gathering.calm() : Integer.MAX_VALUE;
    }

    /** Two neighbours that both gather must feed each other, or each would wait for the other. */
    void addFellow(Neighbour neighbour) {
        if (stage() == Stage.GATHERING) {
            neighbour.set(Fact.IS_FELLOW, 1);
            neighbour.port.setMuted(false);
        }
    }

    List<String> waitingFor() {
        return stage() == Stage.READY
                ? List.of()
                : neighbours.stream()
                        .filter(this::isAwaited)
                        .map(neighbour -> neighbour.name)
                        .toList();
    }

    /** Whether there is work that waits for no neighbour. */
    boolean isDue() {
        return switch (stage()) {
            case READY -> false;
            case GATHERING -> !replay.isDone() || gathering.isDue();
            case SIFTING, RESENDING -> true;
            case RETRACTING -> !sweep.isDone() || waitingFor().isEmpty();
        };
    }

    /** Returns whether it did anything. */
    boolean work(long wallMs) {
        if (!isDue()) {
            return false;
        }
        switch (stage()) {
            case GATHERING -> gather(wallMs);
            case SIFTING -> sift();
            case RESENDING -> resend();
            case RETRACTING -> finish();
            case READY -> {}
        }
        return true;
    }

    /** Opens the next rows of all that was gathered, once the transactions that are due have been judged. */
    Gates.@Nullable Opening sweep() {

        boolean isAllIn = stage() == Stage.RESENDING || stage() == Stage.RETRACTING;
        boolean isDue = isAllIn && !sweep.isDone() && !gatekeeper.hasDue();
        if (!isDue) {
            return null;
        }
        Set<Exchange.Arrival> swept = sweep.next();
        gatekeeper.commit(Stamp.sealedRepair(self), swept);
        Gates.Opening opening = gatekeeper.gates().openOwn(Stamp.sealedRepair(self), swept);
        gatekeeper.postpone(opening.closed().stream()
                .filter(left -> left.gate().carrier().isRepair())
                .map(Exchange.Arrival::row)
                .distinct()
                .toList());
        return opening;
    }

    private void gather(long wallMs) {
        if (!replay.isDone()) {
            replay.next(result -> completion.spread(Stamp.sealedRepair(self), result.outgoing()));
        } else if (gathering.advance()) {
            completion.leapPastClaims();
            batch.setCounter(REPAIR, log.drawRepair(wallMs).clock());
            enter(Stage.SIFTING);
        }
    }

    /** Tells the gatekeeper whose rows have come, and drops echoes. A restart goes through all rows again, which does no harm. */
    private void sift() {
        if (!census.isDone()) {
            if (!areExcusesRead) {
                new Excuses(batch).of(self).forEach(gatekeeper::excuse);
                areExcusesRead = true;
            }
            Set<Exchange.Arrival> found = census.next();
            Swaps swaps = new Swaps(shared.rows());
            found.stream()
                    .filter(arrival -> Swaps.needsRepair(arrival.gate()))
                    .map(Exchange.Arrival::row)
                    .distinct()
                    .forEach(row -> swaps.adoptTwins(row, Stamp.sealedRepair(self)));
            found.stream()
                    .filter(arrival -> !arrival.gate().carrier().isRepair())
                    .forEach(arrival -> swaps.adopt(arrival.row(), gatekeeper::hasBeenShown, Stamp.sealedRepair(self)));
            gatekeeper.commit(Stamp.sealedRepair(self), found);
            return;
        }
        Retraction retraction = echoes == null ? exchange.retraction(repair(), resending.series()) : echoes;
        echoes = retraction;
        Map<Stamp, List<Delivery>> news = retraction.next();
        if (news == null) {
            enter(Stage.RESENDING);
        } else {
            Exchange.Result result = exchange.receive(repair(), news.getOrDefault(repair(), List.of()));
            gatekeeper.commit(repair(), result.arrivals());
            completion.spread(repair(), result.outgoing());
        }
    }

    private void resend() {
        if (!resending.nextAfterLoss(
                self,
                neighbours.stream()
                        .filter(neighbour -> !neighbour.is(Fact.IS_FELLOW))
                        .toList(),
                repair())) {
            neighbours.forEach(neighbour -> resending.finish(neighbour, repair(), true));
            enter(Stage.RETRACTING);
        }
    }

    private void finish() {
        if (sweep.isDone()) {
            completion.openRepair(repair());
            completion.sealRepair();
            enter(Stage.READY);
        }
    }

    private boolean isAwaited(Neighbour neighbour) {
        return stage() == Stage.GATHERING
                ? gathering.isAwaited(neighbour)
                : stage() == Stage.RETRACTING && !neighbour.port.isPast(neighbour.get(Fact.RETRACTION));
    }

    private void enter(Stage stage) {
        batch.setCounter(STAGE, stage.code());
        gatekeeper.setPaused(stage == Stage.GATHERING || stage == Stage.SIFTING);
        completion.setRecovering(stage != Stage.READY, stage == Stage.GATHERING);
        neighbours.forEach(neighbour -> neighbour.port.setMuted(
                (stage == Stage.GATHERING || stage == Stage.SIFTING) && !neighbour.is(Fact.IS_FELLOW)));
    }

    Stamp repair() {
        return new Stamp(batch.counter(REPAIR), self);
    }
}
