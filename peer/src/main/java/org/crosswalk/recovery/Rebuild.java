package org.crosswalk.recovery;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.FirstRead;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Lives;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Weights;
import org.jspecify.annotations.Nullable;

/**
 * This peer's own recovery, through each {@link Stage} in turn. It sends everything again under one repair, which its neighbours
 * mostly know already, so nobody further on notices. Under a second they end what it has not sent. A restart begins the stage again.
 */
final class Rebuild {
    private static final String LIFE = "life";
    private static final String STAGE = "recovery stage";
    private static final String RESENT = "resent";
    private static final String SWEPT = "swept";
    private static final String FIRST_NUMBER = "first number";
    private static final int ROWS_AT_A_TIME = 1_000;

    private final Recovery.Parts parts;
    private final Batch batch;
    private final Completion completion;
    private final Memory memory;
    private final Depositor depositor;
    private final Reclaim reclaim;
    private final LostCuts lostCuts;
    private final Collection<Neighbour> neighbours;
    private final int self;
    private RowWalk walk;
    private long replayedUpTo;

    /** Whether it has sent the errands of this stage. */
    private boolean hasPosted;

    /** Whether the repair of this stage may be sealed. */
    private boolean hasReleased;

    private @Nullable FirstRead firstRead;

    Rebuild(
            Recovery.Parts parts,
            Memory memory,
            Depositor depositor,
            Reclaim reclaim,
            LostCuts lostCuts,
            Collection<Neighbour> neighbours) {
        this.lostCuts = lostCuts;
        this.reclaim = reclaim;
        this.depositor = depositor;
        this.parts = parts;
        this.memory = memory;
        this.neighbours = neighbours;
        batch = parts.shared().batch();
        completion = parts.completion();
        self = parts.shared().policy().self();
        walk = new RowWalk(parts.shared());
        enter(stage());
    }

    static void begin(Batch batch, long nonce) {
        batch.setCounter(LIFE, nonce | 1);
        batch.setCounter(STAGE, Stage.GATHERING.code());
    }

    /** Whether this peer has ever started over. */
    static boolean hasBegun(Batch batch) {
        return batch.counter(LIFE) != 0;
    }

    static Stage stage(Batch batch) {
        return Stage.of(batch.counter(STAGE));
    }

    Stage stage() {
        return stage(batch);
    }

    Hello.Progress progress(Neighbour to, boolean awaitsUpgrades) {
        boolean hasRefilled = stage() == Stage.READY && !to.is(Neighbour.Fact.IS_REFILLING);
        return new Hello.Progress(
                batch.counter(LIFE),
                stage(),
                batch.counter(FIRST_NUMBER),
                awaitsUpgrades,
                to.is(Neighbour.Fact.OWES_REFILL),
                hasRefilled ? to.get(Neighbour.Fact.KNOWN_LIFE) : 0);
    }

    /** Takes note of what a neighbour says of the deposits that the two keep for each other. */
    void hear(Neighbour neighbour, Hello.Progress progress, long wallMs) {
        if (progress.refilled() == batch.counter(LIFE)) {
            neighbour.set(Neighbour.Fact.OWES_REFILL, 0);
        }
        if (progress.lacksDeposits() && stage() == Stage.GATHERING) {
            neighbour.set(Neighbour.Fact.LACKED_DEPOSITS_AT, Math.max(1, wallMs));
            lostCuts.doubtAll();
        }
    }

    /** Whether it has started over, and has yet to be told where to {@linkplain #countFrom count from}. */
    boolean lacksNumbers() {
        return stage() == Stage.GATHERING && batch.counter(FIRST_NUMBER) == 0;
    }

    /** Sets the counts that must not go back, before anything is counted on this disk. */
    void countFrom(long life) {
        batch.setCounter(FIRST_NUMBER, life + 1);
        batch.setCounter(Completion.LAST_NUMBER, life + 1);
        Lives.begin(batch, life);
        neighbours.forEach(neighbour -> neighbour.set(Neighbour.Fact.OWES_REFILL, 1));
    }

    void supplied(Neighbour neighbour, long life, boolean isFellow) {
        if (life == batch.counter(LIFE) && stage() == Stage.GATHERING) {
            neighbour.set(Neighbour.Fact.HAS_SUPPLIED, 1);
            neighbour.set(Neighbour.Fact.IS_FELLOW, isFellow ? 1 : 0);
        }
    }

    /** Whether this peer has sealed up to a clock by a transaction that the log lacks, and that no recovery has given up for lost. */
    boolean hasForgotten(long sealed) {
        // A seal is at a transaction, or just before one.
        return stage() == Stage.READY
                && sealed > batch.counter(SWEPT)
                && LongStream.of(sealed, sealed + 1)
                        .noneMatch(clock ->
                                new Stamp(clock, self).isRepair() || parts.log().find(clock) != null);
    }

    /** Whether the rows have been made without a transaction that joins the log now. */
    boolean hasReplayedPast(long clock) {
        return stage() != Stage.GATHERING || clock <= replayedUpTo;
    }

    /** Whether a seal that a neighbour has brought covers the repairs of this recovery, which are yet to be done. */
    boolean isSealedAlready(long sealed) {
        return stage() != Stage.READY && stage() != Stage.GATHERING && sealed > batch.counter(SWEPT);
    }

    void remind(List<Stamp> showings) {
        memory.keep(self, showings);
    }

    /** The neighbours that it needs, or else the peers further off. */
    List<String> waitingFor() {
        List<String> near = Stream.concat(
                        neighbours.stream().filter(this::isAwaited).map(neighbour -> neighbour.name),
                        reclaim.awaited().stream())
                .toList();
        return !near.isEmpty()
                ? near
                : awaitedFurtherOff()
                        .filter(peer -> peer != self)
                        .map(parts.shared().catalogue()::peer)
                        .distinct()
                        .sorted()
                        .toList();
    }

    /** Whether there is work that waits for no other peer. */
    boolean isDue() {
        return stage() != Stage.READY
                && neighbours.stream().noneMatch(this::isAwaited)
                && reclaim.awaited().isEmpty()
                && awaitedFurtherOff().findAny().isEmpty();
    }

    void work(long wallMs) {
        switch (stage()) {
            case GATHERING -> replay(wallMs);
            case SENDING -> send();
            case SWEEPING -> sweep();
            case READY -> {}
        }
    }

    boolean isAboutToShowAllRows() {
        return firstRead != null && !walk.hasBegun();
    }

    /** The next rows for the reader to open, once it has decided what shows. */
    List<Row> rowsToShow() {
        FirstRead read = firstRead;
        if (read == null || read.awaited().findAny().isPresent()) {
            return List.of();
        }
        List<Row> rows = walk.next();
        if (rows.isEmpty()) {
            read.end();
            enter(Stage.READY);
        }
        // A peer that has recovered with this one has given its rows under its repair, and must not be waited for. What
        // of
        // that may be stuck is part of transactions that are after it.
        Set<Stamp> resent = completion.withEarlierRepairs(repair(RESENT));
        if (resent.size() > 1) {
            parts.exchange().inventory().excuse(rows, resent);
        }
        return rows;
    }

    private Stream<Integer> awaitedFurtherOff() {
        if (firstRead != null) {
            return firstRead.awaited();
        }
        return !hasReleased
                ? Stream.empty()
                : completion.unsealed(repair(stage() == Stage.SENDING ? RESENT : SWEPT)).stream()
                        .map(Stamp::origin);
    }

    private void replay(long wallMs) {
        Log log = parts.log();
        int[] rows = {0};
        log.scan(replayedUpTo, page -> {
            Transaction transaction = log.read(page);
            Exchange.Result result = parts.exchange().commit(transaction, Stamp.sealedRepair(self));
            if (!parts.shared().marks().isStable(transaction.stamp())) {
                completion.visibility().add(transaction.stamp(), result.arrivals(), List.of());
            }
            replayedUpTo = page.clock();
            lostCuts.gathered(page.clock());
            rows[0] += transaction.writes().size() + Weights.ofRow(page.bytes().length);
            return rows[0] < ROWS_AT_A_TIME;
        });
        if (replayedUpTo >= log.last()) {
            depositor.gathered();
            batch.setCounter(RESENT, log.drawRepair(wallMs).clock());
            batch.setCounter(SWEPT, log.drawRepair(wallMs).clock());
            lostCuts.publish(repair(RESENT), batch.counter(FIRST_NUMBER));
            // The lost disk may not have sent all of those that it had not sealed.
            log.scan(completion.sealed(self), page -> {
                completion.order(new Stamp(page.clock(), self), repair(SWEPT));
                return true;
            });
            completion.orderRepairs(repair(RESENT), repair(SWEPT));
            completion.spread(repair(RESENT), 1, parts.exchange().inventory().arrears());
            enter(Stage.SENDING);
        }
    }

    private void send() {
        Stamp repair = repair(RESENT);
        if (!walk.isDone()) {
            completion.spread(
                    repair, 1, parts.exchange().inventory().giveAgain(walk.next(), peer -> peer != self, repair));
        } else if (!hasPosted) {
            neighbours.forEach(neighbour -> completion.post(neighbour.link, repair, Errands.given()));
            hasPosted = true;
        } else if (!hasReleased) {
            neighbours.stream()
                    .filter(neighbour -> neighbour.is(Neighbour.Fact.IS_FELLOW))
                    .forEach(
                            fellow -> completion.order(repair, new Stamp(fellow.get(Neighbour.Fact.GIVEN), fellow.id)));
            completion.hold(repair, false);
            hasReleased = true;
        } else {
            enter(Stage.SWEEPING);
        }
    }

    private void sweep() {
        if (!hasPosted) {
            neighbours.forEach(neighbour ->
                    completion.post(neighbour.link, repair(SWEPT), Errands.sweep(neighbour.link.inventory())));
            completion.hold(repair(SWEPT), false);
            hasPosted = true;
            hasReleased = true;
        } else if (firstRead == null) {
            firstRead = completion.beginFirstRead(Set.copyOf(memory.keptFor(self)), repair(RESENT));
        }
    }

    private boolean isAwaited(Neighbour neighbour) {
        // Nothing here depends on what a laptop makes of the inventory, so that can wait for it as any backlog does.
        if (neighbour.link.isLaptop
                && neighbour.open() == null
                && neighbour.is(Neighbour.Fact.HAS_SUPPLIED)
                && !neighbour.is(Neighbour.Fact.IS_FELLOW)) {
            return false;
        }
        return switch (stage()) {
            case READY -> false;
            case GATHERING -> !neighbour.is(Neighbour.Fact.HAS_SUPPLIED);
            case SENDING ->
                !hasPosted
                        ? !neighbour.link.isReady()
                        : !neighbour.link.hasAcknowledged(self)
                                || (neighbour.is(Neighbour.Fact.IS_FELLOW) && !neighbour.is(Neighbour.Fact.GIVEN));
            case SWEEPING -> hasPosted && firstRead == null && !neighbour.link.hasAcknowledged(self);
        };
    }

    private void enter(Stage stage) {
        batch.setCounter(STAGE, stage.code());
        walk = new RowWalk(parts.shared());
        hasPosted = false;
        hasReleased = false;
        firstRead = null;
        parts.exchange().setMuted(stage == Stage.GATHERING);
        completion.visibility().setPaused(stage != Stage.READY);
        if (stage == Stage.GATHERING) {
            completion.beginGathering();
            return;
        }
        if (stage == Stage.SENDING) {
            completion.hold(repair(RESENT), true);
        }
        if (stage != Stage.READY) {
            completion.hold(repair(SWEPT), true);
        }
        completion.recovered(repair(RESENT), repair(SWEPT));
    }

    private Stamp repair(String counter) {
        return new Stamp(batch.counter(counter), self);
    }
}
