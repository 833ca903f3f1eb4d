package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;

/** Finds, from the notices of one transaction, what is stuck of it that may come here, and which others it is after. */
final class Judge {
    private final Exchange.Parts parts;
    private final Batch batch;
    private final Board board;
    private final Docket docket;
    private final Relevance relevance;
    private final Detours detours;
    private final Function<Stamp, List<RowId>> shownRows;

    /** What is stuck of the transactions that others rely on. In an outage many rely on one, which has many claims. */
    private final Map<Stamp, Optional<Relevance.Obstacle>> unexcused = new HashMap<>();

    /** Those that a lost disk had shown, until the peer serves again. */
    Set<Stamp> recalled = Set.of();

    Judge(
            Exchange.Parts parts,
            Board board,
            Docket docket,
            Relevance relevance,
            Function<Stamp, List<RowId>> shownRows) {
        this.parts = parts;
        this.board = board;
        this.docket = docket;
        this.relevance = relevance;
        this.shownRows = shownRows;
        batch = parts.batch();
        detours = new Detours(parts.catalogue(), parts.policy().self());
    }

    /** The board may have changed since the last decision. */
    void beginDecision() {
        unexcused.clear();
    }

    void judge(Pending next) {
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
            if (next.obstacle == null && board.openClaims() > 0) {
                awaitRestorersOfOthers(next);
            }
        }
        if (parts.policy().isStrict(next.stamp) && next.state != Pending.State.LATE && !next.stamp.isRepair()) {
            Pending before =
                    docket.of(next.stamp.origin()).headMap(next.stamp.clock(), false).descendingMap().values().stream()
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

        Set<Stamp> afterBefore = new HashSet<>(next.after);
        for (Notice notice : notices) {
            if (next.harmless.contains(notice)) {
                continue;
            }
            switch (notice) {
                case Notice.After reliance -> {
                    if (!after.contains(reliance.on()) && !board.marks.isStable(reliance.on())) {
                        if (afterBefore.contains(reliance.on()) || relevance.matters(reliance)) {
                            after.add(reliance.on());
                        } else {
                            next.harmless.add(notice);
                        }
                    }
                    if (next.obstacle == null && after.contains(reliance.on()) && reliance.isOwed()) {
                        next.obstacle = unexcused
                                .computeIfAbsent(reliance.on(), this::anyObstacle)
                                .orElse(null);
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

    /** Another transaction may show without its stuck part only as long as that owes nothing here. This one can change that. */
    private void awaitRestorersOfOthers(Pending next) {
        Set<Stamp> others = new LinkedHashSet<>();
        next.losses(parts).forEach(loss -> others.addAll(loss.needs()));
        others.remove(next.stamp);
        for (Stamp other : others) {
            if (board.isSealed(other) && !isStuck(other)) {
                for (Notice notice : board.of(other)) {
                    if (notice instanceof Claim claim && claim.isOpen()) {
                        awaitRestorer(next, claim);
                    }
                }
            }
        }
        // Claims are all known only with the seal.
        next.isJudged = others.stream().allMatch(board::isSealed);
    }

    /** The ends of one that is stay hidden, and it is judged again with the rows that they have met. */
    private boolean isStuck(Stamp transaction) {
        Pending found = docket.find(transaction);
        if (found == null || found.state == Pending.State.LATE || parts.policy().isOwn(transaction)) {
            return false;
        }
        judge(found);
        return found.obstacle != null;
    }

    /** Whether a peer that is back is at work on a part that may come here. */
    boolean isArriving(Stamp transaction) {
        for (Notice notice : board.of(transaction)) {
            if (notice instanceof Claim claim && claim.isTaken() && relevance.unexcused(claim) != null) {
                return true;
            }
        }
        return false;
    }

    private Optional<Relevance.Obstacle> anyObstacle(Stamp transaction) {
        return board.of(transaction).stream()
                .flatMap(notice -> notice instanceof Claim claim && claim.isOpen()
                        ? Stream.ofNullable(relevance.unexcused(claim))
                        : Stream.of())
                .findFirst();
    }
}
