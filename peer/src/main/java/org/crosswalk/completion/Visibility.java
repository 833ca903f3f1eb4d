package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.crosswalk.admission.Holds;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the board which transactions this peer shows. It looks at no data but for excuses: the transactions that it shows
 * have sent just what they would have sent had the others never been made.
 */
public final class Visibility implements Opening.Shown {
    private final Exchange.Parts parts;
    private final Batch batch;
    private final Board board;
    private final Relevance relevance;
    private final Waiting waiting;
    private final Docket docket;
    private final Judge judge;
    private final LargeTurns large;
    private final Consumer<Stamp> ask;

    /** The origins that have sealed transactions which are not decided. */
    private final BitSet undecided = new BitSet();

    private final Polling polled;
    private final SealWaits sealWaits;

    private boolean hasNews = true;
    private boolean isPaused;
    private long wakeAtMs = Long.MAX_VALUE;

    Visibility(
            Exchange.Parts parts,
            Board board,
            Relevance relevance,
            Holds holds,
            Function<Stamp, List<RowId>> shownRows,
            Consumer<Stamp> ask,
            Limits limits) {
        this.parts = parts;
        this.board = board;
        this.relevance = relevance;
        this.ask = ask;
        batch = parts.batch();
        polled = new Polling(limits.decidedPerMs());
        sealWaits = new SealWaits(board, limits.decidedPerMs(), ask);
        waiting = new Waiting(parts, holds);
        docket = new Docket(parts, board, waiting);
        judge = new Judge(parts, board, docket, relevance, shownRows);
        large = new LargeTurns(board, parts.policy().self());
        undecided.set(0, board.pages().size());
        board.listen(new News());
    }

    /** While a peer gathers its rows again, it decides nothing. */
    public void setPaused(boolean paused) {
        isPaused = paused;
        hasNews = true;
    }

    /** A new connection has yet to be asked for what the waiting transactions are after. */
    void connected() {
        sealWaits.end();
    }

    void setRecalled(Set<Stamp> shown) {
        judge.recalled = shown;
    }

    /** Notes the rows in which a transaction has hidden items. */
    public void add(Stamp carrier, Collection<RowId> rows, Collection<Stamp> earlier) {
        docket.add(carrier, rows, earlier);
        hasNews |= !rows.isEmpty() && board.isSealed(carrier);
    }

    @Override
    public boolean isComplete(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        return page == null || (transaction.clock() <= page.decided && docket.find(transaction) == null);
    }

    @Override
    public void await(Stamp transaction, RowId row) {
        // An own edit may yet be refused, and then nothing must have changed here.
        batch.onKeep(() -> add(transaction, List.of(row), List.of()));
    }

    /** Whether a transaction has had its turn: it shows, or a constraint holds it. */
    public boolean hasShown(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        Pending found = docket.find(transaction);
        return (page == null || transaction.clock() <= page.decided)
                && (found == null || found.state != Pending.State.WAITING);
    }

    /** Whether it is another origin's transaction that has neither had its turn here nor waits for a peer, and so soon will. */
    public boolean isOnItsWay(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        return page != null
                && transaction.clock() > page.decided
                && !transaction.isRepair()
                && !parts.policy().isOwn(transaction);
    }

    /** Where more may come of the transactions that show. It takes a way to get the own transactions after a clock. */
    public List<Gap> gaps(LongFunction<List<Transaction>> ownAfter) {
        long decided = requireNonNull(board.page(parts.policy().self())).decided;
        return new Gaps(parts, board, relevance, this)
                .among(Stream.concat(
                        ownAfter.apply(decided).stream().map(Transaction::stamp),
                        docket.all().map(each -> each.stamp)));
    }

    /** Whether any of this peer's own repairs has yet to show. */
    public boolean awaitsOwnRepair() {
        return docket.of(parts.policy().self()).values().stream().anyMatch(each -> each.stamp.isRepair());
    }

    /** The rows in which a transaction has hidden items. */
    public Set<RowId> hiddenRows(Stamp transaction) {
        Pending found = docket.find(transaction);
        return found == null ? Set.of() : found.rows(batch);
    }

    /** How many rows a transaction has here before its turn. */
    int rowsAhead(Stamp transaction) {
        Pending found = docket.find(transaction);
        return found == null || transaction.isRepair() || hasShown(transaction) ? 0 : found.rowCount();
    }

    /** Whether a transaction has parts here, and has yet to have its turn. */
    boolean isAhead(Stamp transaction) {
        return docket.find(transaction) != null && !hasShown(transaction);
    }

    public @Nullable Stamp nextLarge() {
        return isPaused ? null : large.nextLarge;
    }

    /** Lets a large transaction have its turn with the next decision, with all its rows unless those are admitted. */
    public void release(Stamp transaction, boolean isAdmitted) {
        if (isAdmitted) {
            requireNonNull(docket.find(transaction)).isAdmitted = true;
        } else {
            large.closeOwnClaim(transaction);
        }
        hasNews = true;
    }

    public boolean isDue(long nowMs) {
        return !isPaused && (hasNews || nowMs >= wakeAtMs);
    }

    /** The clock of an origin's last transaction that has yet to show or to be completed here; 0 if there is none. */
    long lastAwaited(Board.Page page) {
        long last = board.isSmall() && page.sealed > board.stable(page) ? page.sealed : 0;
        return docket.of(page).isEmpty() ? last : Math.max(last, docket.of(page).lastKey());
    }

    long wakeAtMs() {
        return isPaused ? Long.MAX_VALUE : hasNews ? 0 : wakeAtMs;
    }

    /** Returns the transactions whose turn has come, with their rows. They are to show in one step. */
    public Map<Stamp, Set<RowId>> decide(long nowMs) {
        hasNews = false;
        wakeAtMs = Long.MAX_VALUE;
        boolean rests = polled.rests(nowMs) && large.nextLarge == null;
        NavigableMap<Stamp, Pending> members = members(nowMs, rests);
        boolean hasLeftOut = !polled.isEmpty() || sealWaits.dueAtMs() != Long.MAX_VALUE;
        wakeAtMs = Math.min(wakeAtMs, sealWaits.dueAtMs());
        Decision decision = large.setAside(members, () -> decide(members, nowMs));
        Map<Stamp, Set<RowId>> shown = new LinkedHashMap<>();
        Map<Integer, Long> keptBack = new HashMap<>();
        Map<Pending, String> causes = new HashMap<>();
        List<Pending> putOffAgain = members.values().stream()
                .filter(next -> next.state != Pending.State.IN_FLIGHT && !decision.shows(next.stamp))
                .toList();
        for (Pending next : members.values()) {
            Decision.Outcome outcome = decision.of(next.stamp);
            if (outcome == Decision.Outcome.SHOWS) {
                shown.put(next.stamp, next.isAdmitted ? Set.of() : next.rows(batch));
            } else if (outcome == Decision.Outcome.WAITS || next.state != Pending.State.IN_FLIGHT) {
                putOff(next, decision, causes);
            } else {
                keptBack.putIfAbsent(next.stamp.origin(), next.stamp.clock());
                wakeAtMs = decision.blocker(next.stamp) == null
                        ? wakeAtMs
                        : Math.min(wakeAtMs, next.sealedAtMs + Decision.PATIENCE_MS);
            }
        }
        shown.keySet().forEach(stamp -> remove(requireNonNull(members.get(stamp))));
        for (int index = undecided.nextSetBit(0); index >= 0; index = undecided.nextSetBit(index + 1)) {
            Board.Page page = board.pages().get(index);
            Long first = keptBack.get(page.origin);
            board.decide(page, first == null ? page.sealed : first - 1);
            undecided.set(index, first != null);
        }
        if (!rests) {
            polled.restAfter(putOffAgain, nowMs);
        }
        if (members.keySet().stream().allMatch(stamp -> !board.marks.isStable(stamp) || decision.shows(stamp))) {
            putOffAgain.forEach(next -> polled.restAlone(next, nowMs));
            sealWaits.add(
                    members.values().stream()
                            .filter(next -> !decision.shows(next.stamp) && mayRest(next) && !next.hasStuckPart())
                            .toList(),
                    nowMs);
        } else if (hasLeftOut) {
            // Work takes what is stable for granted, so that must not wait for one that only rests.
            polled.endRest();
            sealWaits.end();
            wakeAtMs = 0;
        }
        wakeAtMs = rests ? Math.min(wakeAtMs, polled.dueAtMs()) : wakeAtMs;
        hasNews |= !polled.isEmpty() && !shown.isEmpty();
        return shown;
    }

    void save() {
        docket.save();
    }

    private Decision decide(NavigableMap<Stamp, Pending> members, long nowMs) {
        Decision decision;
        do {
            decision = new Decision(members, new Outside(), nowMs);
        } while (docket.late.keepBack(members.values(), decision));
        return decision;
    }

    private NavigableMap<Stamp, Pending> members(long nowMs, boolean rests) {
        Deque<Pending> open = new ArrayDeque<>(docket.reopened);
        open.addAll(rests ? List.of() : polled.takeAll());
        docket.reopened.forEach(sealWaits::remove);
        docket.reopened.clear();
        open.addAll(sealWaits.takeDue(nowMs));
        for (int index = undecided.nextSetBit(0); index >= 0; index = undecided.nextSetBit(index + 1)) {
            Board.Page page = board.pages().get(index);
            if (!page.notices.isEmpty()) {
                page.notices
                        .between(page.decided, page.sealed)
                        .forEachOrdered(
                                ofCarrier -> docket.get(ofCarrier.getFirst().carrier()));
            }
            open.addAll(docket.of(page)
                    .subMap(page.decided, false, page.sealed, true)
                    .values());
        }
        NavigableMap<Stamp, Pending> members = new TreeMap<>();
        judge.beginDecision();
        for (Pending next = open.poll(); next != null; next = open.poll()) {
            if (sealWaits.has(next)) {
                continue;
            }
            if (rests && mayRest(next)) {
                polled.add(next);
            } else if (restsAlone(next, nowMs)) {
                polled.add(next);
                wakeAtMs = Math.min(wakeAtMs, next.restsUntilMs);
            } else if (next.equals(docket.find(next.stamp)) && members.put(next.stamp, next) == null) {
                next.sealedAtMs = Math.min(next.sealedAtMs, nowMs);
                judge.judge(next);
                for (Stamp other : next.after) {
                    // Even one that has nothing here is in line behind its origin's earlier ones.
                    if (docket.find(other) == null && board.isSealed(other) && !isComplete(other)) {
                        open.add(docket.get(other));
                    }
                }
                if (next.obstacle == null) {
                    // They may be after each other, and then show together or not at all.
                    open.addAll(next.dependents);
                    next.dependents.clear();
                }
            }
        }
        return members;
    }

    /** One that is still in its origin's line is decided with the rest of that. */
    private boolean mayRest(Pending next) {
        return !board.marks.isStable(next.stamp) && !isInLine(next);
    }

    /** The rest ends when the link has brought all, since what has waited for one peer shows in one step. */
    private boolean restsAlone(Pending next, long nowMs) {
        Relevance.Obstacle obstacle = next.obstacle;
        return nowMs < next.restsUntilMs
                && mayRest(next)
                && large.nextLarge == null
                && board.of(next.stamp).reversed().stream()
                        .anyMatch(notice -> notice instanceof Claim claim
                                && claim.isOpen()
                                && (obstacle == null || claim.isBeside(obstacle.claim())));
    }

    private boolean isInLine(Pending next) {
        return next.stamp.clock() > requireNonNull(board.page(next.stamp.origin())).decided;
    }

    private void putOff(Pending next, Decision decision, Map<Pending, String> causes) {
        Stamp blocker = decision.blocker(next.stamp);
        Pending before = blocker == null ? null : docket.find(blocker);
        if (next.state != Pending.State.LATE && (next.obstacle != null || blocker != null)) {
            waiting.list(next, blocker, before, waiting.cause(next, decision, docket, causes));
            docket.noteWaiting(next);
        }
        if (next.obstacle != null && !next.hasStuckPart()) {
            // No notice of its own will say when that ends.
            next.isJudged = false;
            polled.add(next);
        } else if (next.obstacle == null && !next.isArriving) {
            if (before != null
                    && decision.of(before.stamp) == Decision.Outcome.WAITS
                    && !decision.hasTimedOut(next.stamp)) {
                before.dependents.add(next);
            } else {
                polled.add(next);
            }
        }
        for (Stamp stamp : blocker == null ? List.of(next.stamp) : List.of(next.stamp, blocker)) {
            if (next.state == Pending.State.WAITING) {
                ask.accept(stamp);
            }
        }
    }

    private void remove(Pending done) {
        docket.remove(done);
        large.closeOwnClaim(done.stamp);
        if (done.isAdmitted) {
            waiting.forget(done.stamp);
        } else if (done.state == Pending.State.WAITING) {
            waiting.remove(done.stamp);
        }
    }

    private final class Outside implements Decision.Context {
        @Override
        public Decision.Outcome outcome(Stamp transaction) {
            if (!board.isSealed(transaction)) {
                return Decision.Outcome.KEPT_BACK;
            }
            Pending found = docket.find(transaction);
            if (found != null
                    && (sealWaits.has(found) || !parts.policy().isOwn(transaction) || transaction.isRepair())) {
                return found.state == Pending.State.WAITING ? Decision.Outcome.WAITS : Decision.Outcome.KEPT_BACK;
            }
            return judge.isArriving(transaction) ? Decision.Outcome.KEPT_BACK : Decision.Outcome.SHOWS;
        }

        @Override
        public boolean isInLine(Pending next) {
            return Visibility.this.isInLine(next);
        }
    }

    private final class News implements Board.Listener {
        @Override
        public void noticed(Notice notice, @Nullable Link from) {
            review(notice, notice instanceof Claim claim && relevance.noteRouting(claim));
        }

        @Override
        public void restaged(Claim claim, @Nullable Link from) {
            review(claim, false);
        }

        private void review(Notice notice, boolean opensWay) {
            Pending found = docket.find(notice.carrier());
            // The message of a claim that has closed may have brought scouts, which make other claims matter.
            if (found != null
                    && (opensWay
                            || (found.state == Pending.State.IN_FLIGHT
                                    && notice instanceof Claim claim
                                    && !claim.isOpen()))) {
                found.harmless.clear();
            } else if (found != null) {
                found.harmless.remove(notice);
            }
            if (found != null && notice instanceof Claim claim && claim.stage > 0) {
                found.hear(claim);
            }
            // One that is stuck stays so until that claim changes or is bounded, whatever else is said of it.
            if (found != null
                    && (found.obstacle == null
                            || notice instanceof Bounds
                            || found.obstacle.claim().equals(notice))) {
                docket.reopen(found);
            }
            hasNews = true;
        }

        @Override
        public void sealed(Board.Page page, @Nullable Link from) {
            undecided.set(page.index);
            hasNews = true;
        }

        @Override
        public void marked(Board.Page page) {
            NavigableMap<Long, Pending> ofOrigin = docket.of(page);
            if (!ofOrigin.isEmpty()) {
                ofOrigin.headMap(board.stable(page), true).values().forEach(docket::reopen);
            }
            hasNews |= !docket.reopened.isEmpty() || !polled.isEmpty() || !undecided.isEmpty();
        }
    }
}
