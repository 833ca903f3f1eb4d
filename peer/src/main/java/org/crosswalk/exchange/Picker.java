package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the derivations that rules read: each that no picked one covers. So a row passes one derivation of a fact on, however
 * many come, until that ends.
 *
 * <p>The many derivations of a gathered row stay in the children that brought them. The row itself has copies of the few that
 * cover the rest.
 */
final class Picker {
    /** Told of each picked derivation that is new or has a new end. */
    interface Listener {
        void changed(Row row, Derivation derivation, Stamp since);
    }

    /** So many derivations of a fact are picked before a transaction rather relies on another. */
    private static final int SPARES = 3;

    /** A copy is cheap, and a transaction that relied on one which does not show yet would wait for as long as that does. */
    private static final int SPARE_COPIES = 32;

    private final Rows rows;
    private final Index index;
    private final Listener listener;

    Picker(Rows rows, Index index, Listener listener) {
        this.rows = rows;
        this.index = index;
        this.listener = listener;
    }

    /** Looks at what has come to a row since the last time. */
    void settle(Change change, Work work) {
        Row row = change.row;
        long since = change.settledAt;
        boolean hasEnds = !row.endsSince(since).isEmpty();
        change.settledAt = work.count();
        change.isUnsettled = false;
        List<Derivation> shortened = hasEnds ? follow(row, since, work) : List.of();
        List<Derivation> open = new ArrayList<>(row.derivations.size());
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation next = row.derivations.get(i);
            if (next.is(Derivation.PICKED)) {
                if (next.is(Derivation.LATE) && isDominated(next, shortened)) {
                    // Whoever shows this end and not the earlier one needs what was sent for that.
                    work.rely(next.needs, row.id);
                }
            } else if (next.isNew
                    || (hasEnds && isRevised(row.endsOf(next), since))
                    || isExposed(row, next, shortened, since, work)) {
                open.add(next);
            }
        }
        open.sort((a, b) -> compare(a, b, row));
        for (Derivation next : open) {
            boolean isLate = !next.isNew;
            next.isNew = false;
            if (isNeeded(row, next, row.endsOf(next), work)) {
                pick(row, next, isLate, work);
            }
        }
        for (Derivation ended : shortened) {
            if (row.isGathered && ended.isAtHome()) {
                replace(row, ended, since, work);
            }
        }
    }

    /** What may cover the other comes first. */
    private static int compare(Derivation a, Derivation b, Row row) {
        int order = row.death(b).compareTo(row.death(a));
        order = order != 0 ? order : a.born.compareTo(b.born);
        order = order != 0 ? order : Integer.compare(a.fact.conversions(), b.fact.conversions());
        order = order != 0 ? order : Integer.compare(a.fact.depth(), b.fact.depth());
        order = order != 0
                ? order
                : Integer.compare(
                        a.fact.others().suspects().size(),
                        b.fact.others().suspects().size());
        order = order != 0 ? order : Integer.compare(a.needs.length, b.needs.length);
        return order != 0 ? order : Integer.compare(a.witnessLength(), b.witnessLength());
    }

    /** Adds a derivation that is kept elsewhere, or can be found again, if the row needs it. */
    void offer(Row row, Derivation copy, Ends itsEnds, boolean isLate, Work work) {
        rows.thaw(row, copy.born.stamp());
        boolean isThere = row.find(copy.token, null) != null;
        Ends ends = row.endsOf(copy).plus(itsEnds);
        if (isThere || isNeeded(row, copy, ends, work)) {
            for (End end : itsEnds) {
                work.add(row, end.needing(work.with(end.needs)));
            }
            if (!isThere) {
                add(row, copy, work);
                pick(row, copy, isLate, work);
            }
        }
    }

    /** Adds a derivation to a row, and lists the row under what is new in it. */
    void add(Row row, Derivation next, Work work) {
        // An archive may hold nothing but ends.
        if (row.derivations.isEmpty()) {
            index.addKey(row.id);
        }
        boolean isListed = false;
        for (int i = 0; i < row.derivations.size() && !isListed; i++) {
            Derivation old = row.derivations.get(i);
            isListed = next.parent != null
                    ? next.parent.equals(old.parent)
                    : old.parent == null && old.fact.column() == next.fact.column() && old.value.equals(next.value);
        }
        if (!isListed && next.parent != null) {
            index.addHolder(row.id, next.parent);
        } else if (!isListed && next.fact.column() != Relation.EXISTS) {
            index.add(row.id, next.fact.column(), next.value);
        }
        // The reader goes by the derivations that are at home alone.
        next.state |= !next.isAtHome() ? Derivation.VISIBLE : work.isReturn ? Derivation.RETURNED : 0;
        row.derivations.add(next);
        work.note(next.needs);
        work.arrived(row);
    }

    /** Has all that rests on new ends read again, and returns the picks among it. */
    private List<Derivation> follow(Row row, long settledAt, Work work) {
        List<Derivation> shortened = new ArrayList<>();
        for (Derivation pick : List.copyOf(row.derivations)) {
            Stamp since = pick.is(Derivation.PICKED) ? since(row.endsOf(pick), settledAt, work) : null;
            if (since != null) {
                shortened.add(pick);
                announce(row, pick, since, false, work);
            }
        }
        return shortened;
    }

    private void pick(Row row, Derivation next, boolean isLate, Work work) {
        next.state |= Derivation.PICKED | (isLate ? Derivation.LATE : 0);
        if (!work.isExhaustive && (next.is(Derivation.COPY) || hasOtherPick(row, next))) {
            next.state |= Derivation.SPARE;
        }
        next.pickedAt = work.next();
        if (isLate) {
            next.needs = work.with(next.needs);
        }
        announce(row, next, next.born.stamp(), isLate, work);
    }

    /** The first pick of a cell is taken to be in use, which spares writing its row again when it is. */
    private static boolean hasOtherPick(Row row, Derivation next) {
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation other = row.derivations.get(i);
            if (other.fact.column() == next.fact.column()
                    && other.is(Derivation.PICKED)
                    && other.token != next.token
                    && other.value.equals(next.value)
                    && Objects.equals(other.parent, next.parent)) {
                return true;
            }
        }
        return false;
    }

    private void announce(Row row, Derivation pick, Stamp since, boolean isLate, Work work) {
        RowId parent = pick.parent;
        boolean isNew = pick.pickedAt == work.count();
        if (parent != null) {
            work.stir(row, Change.HELD, since);
            Row gathered = rows.get(parent);
            if (!gathered.isGathered) {
                gathered.isGathered = true;
                rows.touch(gathered);
            }
            Ends ends = row.endsOf(pick);
            rows.thaw(gathered, since);
            // What only dies sooner is covered as it was.
            if (isNew
                    || gathered.find(pick.token, null) != null
                    || ends.stream().anyMatch(end -> end.version != 0)) {
                offer(gathered, copyOf(pick, work), ends, isLate, work);
            }
            return;
        }
        boolean isIdle = pick.is(Derivation.IDLE) && (pick.pickedAt <= work.startedAt || hasIdleTwin(row, pick, work));
        // An idle copy is in no match, so the joins with all the children are spared.
        work.stir(row, isIdle ? Change.OWN_STEPS : Change.bit(pick.fact.column()), since);
        listener.changed(row, pick, since);
    }

    private static Derivation copyOf(Derivation held, Work work) {
        Derivation copy = held.copy(held.token, held.born, work.with(held.needs));
        copy.state = Derivation.COPY | Derivation.IDLE;
        return copy;
    }

    /** One that had ended before says nothing of the matches that have come since. */
    private static boolean hasIdleTwin(Row row, Derivation copy, Work work) {
        for (Derivation other : row.derivations) {
            if (other.is(Derivation.IDLE)
                    && other.pickedAt <= work.startedAt
                    && other.fact.equals(copy.fact)
                    && row.endsOf(other).killer(work.startedAt) == null) {
                return true;
            }
        }
        return false;
    }

    /** Whether rules have to read it. If not, this relies on whatever that is owed to. */
    private boolean isNeeded(Row row, Derivation next, Ends itsEnds, Work work) {
        if (Inherited.isOnlyShown(row, next)) {
            return false;
        }
        RowId subject = next.parent == null ? row.id : next.parent;
        End killer = itsEnds.killer();
        Time death = killer == null ? Time.NEVER : killer.time;
        boolean isStillborn = killer != null
                && !next.born.isBefore(death)
                && (!work.isExhaustive || itsEnds.killAtBirth(next.born, work.marks));
        if (isStillborn && work.marks.areAmong(requireNonNull(killer).needs, work.needs)) {
            return false;
        }
        if (!isStillborn && work.supports.has(next.token)) {
            return true;
        }
        Stamp[] fewestDoubts = null;
        boolean coverShows = false;
        int picks = 0;
        int ofSender = 0;
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation old = row.derivations.get(i);
            if (!old.is(Derivation.PICKED)
                    || !(next.is(Derivation.COPY) ? speaksFor(old, next) : old.dominates(next))) {
                continue;
            }
            if (next.restsOn(old.token)) {
                return false;
            }
            // It may have been picked before the disk was lost. Without a limit, each recovery would multiply what the
            // last gave.
            if (work.isExhaustive
                    && !next.is(Derivation.LOCAL | Derivation.COPY)
                    && (old.sender != next.sender || ++ofSender < SPARES)) {
                continue;
            }
            Ends ends = row.endsOf(old);
            picks += ends.isEmpty() ? 1 : 0;
            if (!next.born.isBefore(old.born) && !row.death(old).isBefore(death) && !old.restsOn(next.token)) {
                Stamp[] doubts = doubts(old, ends, next, itsEnds, work);
                if (doubts.length == 0) {
                    return false;
                }
                if (fewestDoubts == null
                        || (old.isVisible() == coverShows ? doubts.length < fewestDoubts.length : !coverShows)) {
                    fewestDoubts = doubts;
                    coverShows = old.isVisible();
                }
            }
        }
        if (isStillborn) {
            work.rely(requireNonNull(killer).needs, subject);
            return false;
        }
        if (next.is(Derivation.COPY) && reliesOnCrowd(row, next, next.born, work)) {
            return false;
        }
        int spares = next.is(Derivation.COPY) && !coverShows ? SPARE_COPIES : SPARES;
        if (fewestDoubts == null || picks < spares || work.avoidsReliance) {
            return true;
        }
        work.rely(fewestDoubts, subject, next.is(Derivation.COPY));
        return false;
    }

    /** The old one covers the next now. These transactions must show for that to hold for every reader. */
    private static Stamp[] doubts(Derivation old, Ends oldEnds, Derivation next, Ends nextEnds, Work work) {
        Stamp[] certain = work.with(next.needs);
        Stamp[] all = work.marks.union(certain, old.needs);
        boolean endsApart = false;
        for (End end : oldEnds) {
            if (!next.restsOn(end.token) && !end.isMatchedAmong(nextEnds, work.marks)) {
                endsApart = true;
                all = work.marks.union(all, end.needs);
            }
        }
        for (int i = 0; endsApart && i < nextEnds.size(); i++) {
            all = work.marks.union(all, nextEnds.get(i).needs);
        }
        return all.length == certain.length ? Marks.NO_NEEDS : Arrays.copyOfRange(all, certain.length, all.length);
    }

    /** A reader may see a fresh end and not the earlier one that decides, so each needs its replacement. */
    private void replace(Row row, Derivation ended, long since, Work work) {
        Ends ends = row.endsOf(ended);
        End first = ends.killer();
        if (first == null) {
            return;
        }
        replace(row, ended, first, since, work);
        for (End end : ends) {
            if (end.addedAt > since && !end.time.equals(Time.NEVER) && !work.marks.areAmong(first.needs, end.needs)) {
                replace(row, ended, end, since, work);
            }
        }
    }

    /** Looks among the children for what a derivation has covered until this end. */
    private void replace(Row row, Derivation ended, End end, long since, Work work) {
        if (isReplaced(row, ended, end.time, work)) {
            return;
        }
        if (end.addedAt <= since
                && work.marks.areAmong(end.needs, work.needs)
                && row.endsOf(ended).reprieves(since).isEmpty()) {
            // It ends as it did, for every reader.
            return;
        }
        index.findHolders(row.id, Tokens.mix(end.token, 0), id -> {
            Row holder = rows.get(id);
            rows.thaw(holder, end.time.stamp());
            int before = row.derivations.size();
            for (Derivation held : List.copyOf(holder.derivations)) {
                if (held.is(Derivation.PICKED)
                        && row.id.equals(held.parent)
                        && ended.fact.dominates(held.fact)
                        && !held.restsOn(end.token)) {
                    Ends ends = holder.endsOf(held);
                    End own = ends.killer();
                    if (own != null && !end.time.isBefore(own.time) && work.marks.areAmong(own.needs, work.needs)) {
                        continue;
                    }
                    offer(row, copyOf(held, work), ends, true, work);
                }
            }
            return row.derivations.size() == before || !isReplaced(row, ended, end.time, work);
        });
    }

    private static boolean isReplaced(Row row, Derivation ended, Time from, Work work) {
        for (Derivation other : row.derivations) {
            if (other.is(Derivation.PICKED)
                    && speaksFor(other, ended)
                    && !from.isBefore(other.born)
                    && work.marks.areAmong(other.needs, work.needs)
                    && row.endsOf(other).isEmpty()) {
                return true;
            }
        }
        return reliesOnCrowd(row, ended, from, work);
    }

    /**
     * Whether the row has more picks of a fact than it should keep, and some of them cover it from a time on, one after another. The
     * work then relies on those. Without that, a parent would grow with all of its children that are in flight.
     */
    private static boolean reliesOnCrowd(Row row, Derivation covered, Time from, Work work) {
        if (work.avoidsReliance || row.derivations.size() <= SPARE_COPIES) {
            return false;
        }
        List<Derivation> crowd = row.derivations.stream()
                .filter(each -> each.is(Derivation.PICKED) && speaksFor(each, covered) && !each.restsOn(covered.token))
                .filter(each -> !row.endsOf(each).hasRevisions())
                .toList();
        if (crowd.size() <= SPARE_COPIES) {
            return false;
        }
        List<Derivation> chain = new ArrayList<>();
        for (Time reached = from; reached.isBefore(Time.NEVER); reached = row.death(chain.getLast())) {
            Time start = reached;
            Derivation longest = crowd.stream()
                    .filter(each -> !start.isBefore(each.born) && start.isBefore(row.death(each)))
                    .max(Comparator.comparing(row::death).thenComparing(Derivation::isVisible))
                    .orElse(null);
            if (longest == null) {
                return false;
            }
            chain.add(longest);
        }
        chain.forEach(each -> work.rely(each.needs, row.id, true));
        return true;
    }

    /** A child's value is read with its parent's verdict on it, so the parent must have that very fact, and not just a better one. */
    private static boolean speaksFor(Derivation inParent, Derivation copy) {
        return inParent.dominates(copy) && (copy.fact.column() == Relation.EXISTS || inParent.fact.saysSame(copy.fact));
    }

    /** From which transaction on those of a derivation's ends that came after a count change it; null if they do not. */
    private static @Nullable Stamp since(Ends ends, long count, Work work) {
        Stamp since = null;
        Time gone = null;
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            if (end.addedAt > count) {
                gone = gone == null ? ends.gone(count, work) : gone;
                if (end.time.isBefore(gone) || end.isWithdrawal || end.revisesAny(ends)) {
                    since = since == null ? end.from : since.min(end.from);
                }
            }
        }
        return since;
    }

    private static boolean isRevised(Ends ends, long count) {
        for (int i = 0; i < ends.size(); i++) {
            if (ends.get(i).addedAt > count && ends.get(i).revisesAny(ends)) {
                return true;
            }
        }
        return false;
    }

    /** Whether some reader may still have it when a new end takes away a pick that could stand in for it. */
    private static boolean isExposed(Row row, Derivation next, List<Derivation> shortened, long since, Work work) {
        Time gone = null;
        for (int i = 0; i < shortened.size(); i++) {
            for (End end : shortened.get(i).dominates(next) ? row.endsOf(shortened.get(i)) : Ends.NONE) {
                if (end.addedAt > since && !next.restsOn(end.token)) {
                    gone = gone == null ? row.endsOf(next).gone(Long.MAX_VALUE, work) : gone;
                    if (end.time.max(next.born).isBefore(gone)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean isDominated(Derivation derivation, List<Derivation> others) {
        for (int i = 0; i < others.size(); i++) {
            if (others.get(i).token != derivation.token && others.get(i).dominates(derivation)) {
                return true;
            }
        }
        return false;
    }
}
