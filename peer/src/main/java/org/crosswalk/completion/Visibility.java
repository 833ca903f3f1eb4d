package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.admission.Holds;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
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
    private final LateParts late;
    private final Detours detours;
    private final Function<Stamp, List<RowId>> shownRows;
    private final Consumer<Stamp> ask;
    private final List<NavigableMap<Long, Pending>> pending = new ArrayList<>();
    private final List<Pending> unsaved = new ArrayList<>();

    /** The origins that have sealed transactions which are not decided. */
    private final BitSet undecided = new BitSet();

    /** The waiting and late transactions to look at again. */
    private final Set<Pending> reopened = new LinkedHashSet<>();

    /** Those that are after a transaction which will soon be decided, or may never be sealed. */
    private final Set<Pending> polled = new LinkedHashSet<>();

    /** The large transaction that would have shown by the last decision, and is to be admitted in slices. */
    private @Nullable Stamp nextLarge;

    /** Those that a lost disk had shown, until the peer serves again. */
    private Set<Stamp> recalled = Set.of();

    private boolean hasNews = true;
    private boolean isPaused;
    private long wakeAtMs = Long.MAX_VALUE;

    Visibility(
            Exchange.Parts parts,
            Board board,
            Relevance relevance,
            Holds holds,
            Function<Stamp, List<RowId>> shownRows,
            Consumer<Stamp> ask) {
        this.parts = parts;
        this.board = board;
        this.relevance = relevance;
        this.shownRows = shownRows;
        this.ask = ask;
        batch = parts.batch();
        waiting = new Waiting(parts, holds);
        late = new LateParts(parts);
        detours = new Detours(parts.catalogue(), parts.policy().self());
        board.pages().forEach(_ -> pending.add(new TreeMap<>()));
        waiting.forEach(stamp -> {
            Pending found = pending(stamp);
            found.state = Pending.State.WAITING;
            late.remove(stamp);
            reopened.add(found);
        });
        List<RowId> ofRetired = new ArrayList<>();
        batch.forEach(Space.PENDING.key(), (key, value) -> {
            Stamp stamp = Stamp.readByOrigin(Decoder.ofKey(key));
            if (board.page(stamp.origin()) == null) {
                ofRetired.addAll(Pending.rowsIn(value));
                batch.delete(key);
            } else {
                pending(stamp).load(value);
            }
        });
        add(Stamp.sealedRepair(parts.policy().self()), ofRetired, List.of());
        save();
        undecided.set(0, pending.size());
        board.listen(new News());
    }

    /** While a peer gathers its rows again, it decides nothing. */
    public void setPaused(boolean paused) {
        isPaused = paused;
        hasNews = true;
    }

    void setRecalled(Set<Stamp> shown) {
        recalled = shown;
    }

    /** Notes the rows in which a transaction has hidden items. */
    public void add(Stamp carrier, Collection<RowId> rows, Collection<Stamp> earlier) {
        if (!rows.isEmpty()) {
            Pending found = pending(carrier);
            if (found.add(rows, earlier, batch)) {
                unsaved.add(found);
            }
            if (found.state != Pending.State.IN_FLIGHT) {
                reopened.add(found);
            }
            hasNews |= board.isSealed(carrier);
        }
    }

    @Override
    public boolean isComplete(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        return page == null || (transaction.clock() <= page.decided && find(transaction) == null);
    }

    @Override
    public void await(Stamp transaction, RowId row) {
        // An own edit may yet be refused, and then nothing must have changed here.
        batch.onKeep(() -> add(transaction, List.of(row), List.of()));
    }

    /** Whether a transaction has had its turn: it shows, or a constraint holds it. */
    public boolean hasShown(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        Pending found = find(transaction);
        return (page == null || transaction.clock() <= page.decided)
                && (found == null || found.state != Pending.State.WAITING);
    }

    /** Where more may come of the transactions that show. It takes a way to get the own transactions after a clock. */
    public List<Gap> gaps(LongFunction<List<Transaction>> ownAfter) {
        long decided = requireNonNull(board.page(parts.policy().self())).decided;
        return new Gaps(parts, board, relevance, this)
                .among(Stream.concat(
                        ownAfter.apply(decided).stream().map(Transaction::stamp),
                        allPending().map(each -> each.stamp)));
    }

    /** Whether any of this peer's own repairs has yet to show. */
    public boolean awaitsOwnRepair() {
        return pending.get(board.marks.indexOf(parts.policy().self())).values().stream()
                .anyMatch(each -> each.stamp.isRepair());
    }

    /** The rows in which a transaction has hidden items. */
    public Set<RowId> hiddenRows(Stamp transaction) {
        Pending found = find(transaction);
        return found == null ? Set.of() : found.rows(batch);
    }

    /** How many rows a transaction has here before its turn. */
    int rowsAhead(Stamp transaction) {
        Pending found = find(transaction);
        return found == null || transaction.isRepair() || hasShown(transaction)
                ? 0
                : found.rows(batch).size();
    }

    /** Whether a transaction has parts here, and has yet to have its turn. */
    boolean isAhead(Stamp transaction) {
        return find(transaction) != null && !hasShown(transaction);
    }

    public @Nullable Stamp nextLarge() {
        return isPaused ? null : nextLarge;
    }

    /** Lets a large transaction have its turn with the next decision, with all its rows unless those are admitted. */
    public void release(Stamp large, boolean isAdmitted) {
        if (isAdmitted) {
            requireNonNull(find(large)).isAdmitted = true;
        } else {
            closeOwnClaim(large);
        }
        hasNews = true;
    }

    public boolean isDue(long nowMs) {
        return !isPaused && (hasNews || nowMs >= wakeAtMs);
    }

    /** The clock of an origin's last transaction that has yet to show or to be completed here; 0 if there is none. */
    long lastAwaited(Board.Page page) {
        long last = board.isSmall() && page.sealed > board.stable(page) ? page.sealed : 0;
        return pending.get(page.index).isEmpty()
                ? last
                : Math.max(last, pending.get(page.index).lastKey());
    }

    long wakeAtMs() {
        return isPaused ? Long.MAX_VALUE : hasNews ? 0 : wakeAtMs;
    }

    /** Returns the transactions whose turn has come, with their rows. They are to show in one step. */
    public Map<Stamp, Set<RowId>> decide(long nowMs) {
        hasNews = false;
        wakeAtMs = Long.MAX_VALUE;
        NavigableMap<Stamp, Pending> members = members(nowMs);
        Decision decision = setLargeAside(members, decide(members, nowMs), nowMs);
        Map<Stamp, Set<RowId>> shown = new LinkedHashMap<>();
        Map<Integer, Long> keptBack = new HashMap<>();
        for (Pending next : members.values()) {
            Decision.Outcome outcome = decision.of(next.stamp);
            if (outcome == Decision.Outcome.SHOWS) {
                shown.put(next.stamp, next.isAdmitted ? Set.of() : next.rows(batch));
            } else if (outcome == Decision.Outcome.WAITS || next.state != Pending.State.IN_FLIGHT) {
                putOff(next, decision);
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
        hasNews |= !polled.isEmpty() && !shown.isEmpty();
        return shown;
    }

    void save() {
        unsaved.forEach(each -> each.save(batch));
        unsaved.clear();
    }

    private Decision decide(NavigableMap<Stamp, Pending> members, long nowMs) {
        Decision decision;
        do {
            decision = new Decision(members, new Outside(), nowMs);
        } while (late.keepBack(members.values(), decision));
        return decision;
    }

    /** Keeps back the large transactions that would show, if one of them can be admitted without the others. */
    private Decision setLargeAside(NavigableMap<Stamp, Pending> members, Decision plain, long nowMs) {
        Stamp last = nextLarge;
        nextLarge = null;
        List<Pending> large = board.openClaims() == 0
                ? List.of()
                : members.values().stream()
                        .filter(next -> !next.isAdmitted
                                && ownClaim(next.stamp) != null
                                && plain.of(next.stamp) == Decision.Outcome.SHOWS)
                        .toList();
        boolean isReturn =
                large.stream().anyMatch(next -> next.state == Pending.State.WAITING && !next.stamp.equals(last))
                        && members.values().stream()
                                        .filter(next -> next.state != Pending.State.IN_FLIGHT)
                                        .filter(next -> plain.of(next.stamp) == Decision.Outcome.SHOWS)
                                        .count()
                                > 1;
        // All that has waited for a peer shows in one step.
        if (large.isEmpty() || isReturn) {
            return plain;
        }
        large.forEach(next -> next.isSetAside = true);
        Decision without = decide(members, nowMs);
        for (Pending next : large) {
            next.isSetAside = false;
            if (without.standsAlone(next) && (nextLarge == null || next.stamp.equals(last))) {
                nextLarge = next.stamp;
            }
        }
        return nextLarge == null ? plain : without;
    }

    private @Nullable Claim ownClaim(Stamp transaction) {
        Claim claim =
                board.claim(transaction, parts.policy().self(), parts.policy().self(), 0);
        return claim != null && claim.isOpen() ? claim : null;
    }

    private void closeOwnClaim(Stamp transaction) {
        Claim claim = board.openClaims() == 0 ? null : ownClaim(transaction);
        if (claim != null) {
            board.add(claim.at(Claim.CLOSED), null);
        }
    }

    private NavigableMap<Stamp, Pending> members(long nowMs) {
        Deque<Pending> open = new ArrayDeque<>(reopened);
        open.addAll(polled);
        reopened.clear();
        polled.clear();
        for (int index = undecided.nextSetBit(0); index >= 0; index = undecided.nextSetBit(index + 1)) {
            Board.Page page = board.pages().get(index);
            if (!page.notices.isEmpty()) {
                page.notices
                        .between(page.decided, page.sealed)
                        .forEachOrdered(
                                ofCarrier -> pending(ofCarrier.getFirst().carrier()));
            }
            open.addAll(pending.get(index)
                    .subMap(page.decided, false, page.sealed, true)
                    .values());
        }
        NavigableMap<Stamp, Pending> members = new TreeMap<>();
        for (Pending next = open.poll(); next != null; next = open.poll()) {
            if (next.equals(find(next.stamp)) && members.put(next.stamp, next) == null) {
                next.sealedAtMs = Math.min(next.sealedAtMs, nowMs);
                judge(next);
                for (Stamp other : next.after) {
                    // Even one that has nothing here is in line behind its origin's earlier ones.
                    if (find(other) == null && board.isSealed(other) && !isComplete(other)) {
                        open.add(pending(other));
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

    private void judge(Pending next) {
        if (recalled.contains(next.stamp)) {
            next.recall(isArriving(next.stamp));
            return;
        }
        if (!next.isJudged) {
            next.isJudged = true;
            next.obstacle = null;
            next.isArriving = false;
            List<Notice> notices = board.of(next.stamp);
            next.after = notices.isEmpty() && next.earlier.isEmpty() ? List.of() : judge(next, notices);
        }
        if (parts.policy().isStrict(next.stamp) && next.state != Pending.State.LATE && !next.stamp.isRepair()) {
            Pending before = pending
                    .get(board.marks.indexOf(next.stamp.origin()))
                    .headMap(next.stamp.clock(), false)
                    .descendingMap()
                    .values()
                    .stream()
                    .filter(each -> each.state != Pending.State.LATE && !each.stamp.isRepair())
                    .findFirst()
                    .orElse(null);
            if (before != null && !next.after.contains(before.stamp)) {
                next.after = Stream.concat(next.after.stream(), Stream.of(before.stamp))
                        .toList();
            }
        }
    }

    /** Finds its obstacle, and returns what it is after. */
    private List<Stamp> judge(Pending next, List<Notice> notices) {
        Set<Stamp> after = new LinkedHashSet<>(next.earlier);
        // A repair is no part of the meaning, so what needs one must not come later than the rest of its transaction.
        after.removeIf(other -> other.isRepair()
                && !next.stamp.isRepair()
                && next.rows(batch).stream()
                        .noneMatch(row -> parts.rows().get(row).needsBoth(next.stamp, other)));
        Supplier<Excuses> excuses = Suppliers.memoize(() -> new Excuses(
                next.stamp,
                Stream.concat(
                                next.rows(batch).stream(),
                                parts.policy().isOwn(next.stamp) ? shownRows.apply(next.stamp).stream() : Stream.of())
                        .distinct()
                        .map(parts.rows()::get)));
        // One that waits already does so until all that may let something through has come.
        Predicate<Part> isOutrun = next.state == Pending.State.WAITING
                ? _ -> true
                : relevance
                        .outrunAmong(next.stamp, notices)
                        .and(_ -> !next.rows(batch).isEmpty());
        for (Notice notice : notices) {
            if (next.harmless.contains(notice)) {
                continue;
            }
            switch (notice) {
                case Notice.After reliance -> {
                    if (!after.contains(reliance.on()) && !board.marks.isStable(reliance.on())) {
                        if (next.after.contains(reliance.on()) || relevance.matters(reliance)) {
                            after.add(reliance.on());
                        } else {
                            next.harmless.add(notice);
                        }
                    }
                    if (next.obstacle == null && after.contains(reliance.on()) && reliance.isOwed()) {
                        next.obstacle = anyObstacle(reliance.on());
                    }
                }
                case Bounds _ -> {}
                case Claim claim
                when next.state == Pending.State.LATE -> {
                    next.isArriving |=
                            claim.isTaken() || (claim.isOpen() && (next.isUnannounced || claim.isTorn(notices)));
                    awaitRestorer(next, claim);
                }
                case Claim claim -> {
                    if (claim.isOpen() && next.obstacle == null) {
                        // A peer that is back may add to what has come by other routes, so nothing is excused
                        // meanwhile.
                        next.obstacle = relevance.obstacle(
                                claim,
                                claim.isTaken() ? null : Bounds.of(claim, notices),
                                isOutrun,
                                claim.isTaken()
                                        ? () -> new Excuses(next.stamp, Stream.of())
                                        : Suppliers.memoize(() -> excuses.get().beside(claim, notices, detours)));
                        awaitRestorer(next, claim);
                        if (next.obstacle == null) {
                            next.harmless.add(claim);
                        }
                    }
                }
            }
        }
        return List.copyOf(after);
    }

    private void awaitRestorer(Pending next, Claim claim) {
        if (next.obstacle == null) {
            next.obstacle = relevance.restorer(claim, () -> next.losses(parts));
        }
    }

    private void putOff(Pending next, Decision decision) {
        Stamp blocker = decision.blocker(next.stamp);
        Pending before = blocker == null ? null : find(blocker);
        if (next.state != Pending.State.LATE && (next.obstacle != null || blocker != null)) {
            waiting.list(next, blocker, before, cause(next, decision));
            if (next.state != Pending.State.WAITING) {
                next.harmless.clear();
            }
            next.state = Pending.State.WAITING;
            unsaved.add(next);
        }
        if (next.obstacle != null && !next.obstacle.claim().carrier().equals(next.stamp)) {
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

    /** Why it waits, or the first in the line of those that it is after. */
    private String cause(Pending next, Decision decision) {
        Pending first = next;
        Set<Stamp> seen = new HashSet<>();
        for (Stamp blocker = decision.blocker(first.stamp);
                first.obstacle == null && blocker != null;
                blocker = decision.blocker(first.stamp)) {
            Pending before = find(blocker);
            if (before == null
                    || !seen.add(blocker)
                    || (before.obstacle == null && decision.blocker(blocker) == null && before.cause.isEmpty())) {
                return waiting.incomplete(blocker);
            }
            first = before;
            if (before.stamp.isBefore(next.stamp) && !before.cause.isEmpty()) {
                break;
            }
        }
        return first.obstacle == null ? first.cause : waiting.stuck(first.obstacle);
    }

    private void remove(Pending done) {
        pending.get(board.marks.indexOf(done.stamp.origin())).remove(done.stamp.clock());
        done.delete(batch);
        late.remove(done.stamp);
        closeOwnClaim(done.stamp);
        if (done.isAdmitted) {
            waiting.forget(done.stamp);
        } else if (done.state == Pending.State.WAITING) {
            waiting.remove(done.stamp);
        }
    }

    private Stream<Pending> allPending() {
        return pending.stream().flatMap(each -> each.values().stream());
    }

    private @Nullable Pending find(Stamp transaction) {
        int index = board.marks.indexOf(transaction.origin());
        return index < 0 || pending.get(index).isEmpty()
                ? null
                : pending.get(index).get(transaction.clock());
    }

    /** What comes under a retired origin's transaction is as late as can be. */
    private Pending pending(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        if (page == null) {
            return pending(Stamp.sealedRepair(parts.policy().self()));
        }
        Pending found = pending.get(page.index).get(transaction.clock());
        if (found == null) {
            found = new Pending(
                    transaction, transaction.clock() <= page.decided ? Pending.State.LATE : Pending.State.IN_FLIGHT);
            pending.get(page.index).put(transaction.clock(), found);
            if (found.state == Pending.State.LATE) {
                late.add(transaction);
                found.isUnannounced = true;
                reopened.add(found);
            }
        }
        return found;
    }

    /** Whether a peer that is back is at work on a part that may come here. */
    private boolean isArriving(Stamp transaction) {
        for (Notice notice : board.of(transaction)) {
            if (notice instanceof Claim claim && claim.isTaken() && relevance.unexcused(claim) != null) {
                return true;
            }
        }
        return false;
    }

    private Relevance.@Nullable Obstacle anyObstacle(Stamp transaction) {
        return board.of(transaction).stream()
                .flatMap(notice -> notice instanceof Claim claim && claim.isOpen()
                        ? Stream.ofNullable(relevance.unexcused(claim))
                        : Stream.of())
                .findFirst()
                .orElse(null);
    }

    private final class Outside implements Decision.Context {
        @Override
        public Decision.Outcome outcome(Stamp transaction) {
            if (!board.isSealed(transaction)) {
                return Decision.Outcome.KEPT_BACK;
            }
            Pending found = find(transaction);
            if (found != null && !(parts.policy().isOwn(transaction) && !transaction.isRepair())) {
                return found.state == Pending.State.WAITING ? Decision.Outcome.WAITS : Decision.Outcome.KEPT_BACK;
            }
            return isArriving(transaction) ? Decision.Outcome.KEPT_BACK : Decision.Outcome.SHOWS;
        }

        @Override
        public boolean isInLine(Pending next) {
            return next.stamp.clock() > requireNonNull(board.page(next.stamp.origin())).decided;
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
            Pending found = find(notice.carrier());
            // A claim that has closed no longer names a routing row, which may then have got further than the others.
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
                reopen(found);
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
            NavigableMap<Long, Pending> ofOrigin = pending.get(page.index);
            if (!ofOrigin.isEmpty()) {
                ofOrigin.headMap(board.stable(page), true).values().forEach(this::reopen);
            }
            hasNews |= !reopened.isEmpty() || !polled.isEmpty() || !undecided.isEmpty();
        }

        private void reopen(Pending found) {
            found.isJudged = false;
            if (found.state != Pending.State.IN_FLIGHT) {
                reopened.add(found);
            }
        }
    }
}
