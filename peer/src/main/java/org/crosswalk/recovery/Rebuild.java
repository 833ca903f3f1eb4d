package org.crosswalk.recovery;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Sweep;
import org.crosswalk.log.Log;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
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
    private final Batch batch;
    private final Log log;
    private final Completion completion;
    private final Gatekeeper gatekeeper;
    private final Collection<Neighbour> neighbours;
    private final Replay replay;
    private final Resending resending;
    private final Gathering gathering;
    private final Sweep sweep;

    Rebuild(String name, Recovery.Parts parts, Collection<Neighbour> neighbours, Replay replay, Resending resending) {
        this.neighbours = neighbours;
        this.replay = replay;
        this.resending = resending;
        self = Ids.of(name);
        batch = parts.shared().batch();
        log = parts.log();
        completion = parts.completion();
        gatekeeper = parts.gatekeeper();
        gathering = new Gathering(neighbours, parts.shared().catalogue().network().peers().size());
        sweep = new Sweep(name, parts.shared());
        if (stage() != Stage.READY) {
            batch.put(Space.SERIES.key().fixed64(parts.exchange().tokenSeries()), Batch.NOTHING);
        }
        enter(stage());
    }

    static void begin(Batch batch, long nonce) {
        batch.setCounter(LIFE, nonce | 1);
        batch.setCounter(STAGE, Stage.GATHERING.ordinal());
        Replay.begin(batch);
    }

    long life() {
        return batch.counter(LIFE);
    }

    Stage stage() {
        return Stage.of(batch.counter(STAGE));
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
        return stage() == Stage.READY ? List.of() : neighbours.stream().filter(this::isAwaited).map(neighbour -> neighbour.name).toList();
    }

    /** Whether there is work that waits for no neighbour. */
    boolean isDue() {
        return switch (stage()) {
            case READY -> false;
            case GATHERING -> !replay.isDone() || gathering.isDue();
            case RESENDING -> true;
            case RETRACTING -> !sweep.isDone() || waitingFor().isEmpty();
        };
    }

    /** Returns whether it did anything. */
    boolean work(long wallMs) {
        if (!isDue()) {
            return false;
        }
        if (stage() == Stage.GATHERING) {
            gather(wallMs);
        } else if (stage() == Stage.RESENDING) {
            resend();
        } else if (sweep.isDone()) {
            completion.sealRepair(repair());
            enter(Stage.READY);
        }
        return true;
    }

    /** Opens the next rows of all that was gathered, once the transactions that are due have been judged. */
    Gatekeeper.@Nullable Opening sweep() {
        boolean isDue = (stage() == Stage.RESENDING || stage() == Stage.RETRACTING) && !sweep.isDone() && !gatekeeper.hasDue();
        return isDue ? gatekeeper.commit(Stamp.sealedRepair(self), sweep.next()) : null;
    }

    private void gather(long wallMs) {
        if (!replay.isDone()) {
            replay.next(result -> completion.spread(Stamp.sealedRepair(self), result.outgoing()));
        } else if (gathering.advance()) {
            completion.leapPastClaims();
            batch.setCounter(REPAIR, log.drawRepair(wallMs).clock());
            enter(Stage.RESENDING);
        }
    }

    private void resend() {
        Set<String> muted = new HashSet<>();
        neighbours.stream().filter(neighbour -> !neighbour.is(Fact.IS_FELLOW)).forEach(neighbour -> muted.add(neighbour.name));
        if (!resending.next(self, muted, repair())) {
            List<Long> series = new ArrayList<>();
            batch.forEach(Space.SERIES.key(), (key, _) -> series.add(Decoder.ofKey(key).fixed64()));
            for (Neighbour neighbour : neighbours) {
                completion.post(neighbour.name, repair(), Errands.retract(Longs.toArray(series)));
                neighbour.set(Fact.RETRACTION, neighbour.port.last());
            }
            enter(Stage.RETRACTING);
        }
    }

    private boolean isAwaited(Neighbour neighbour) {
        return stage() == Stage.GATHERING
                ? gathering.isAwaited(neighbour)
                : stage() == Stage.RETRACTING && !neighbour.port.isPast(neighbour.get(Fact.RETRACTION));
    }

    private void enter(Stage stage) {
        batch.setCounter(STAGE, stage.ordinal());
        completion.setRecovering(stage != Stage.READY, stage == Stage.GATHERING);
        neighbours.forEach(neighbour -> neighbour.port.setMuted(stage == Stage.GATHERING && !neighbour.is(Fact.IS_FELLOW)));
    }

    private Stamp repair() {
        return new Stamp(batch.counter(REPAIR), self);
    }
}
