package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Lets this peer's reader see the items whose needs it shows, and notes what that changes. */
public final class Opening {
    /** What the reader makes of a transaction. */
    public interface Shown {
        /** Whether all that it can bring here has come, and may show. */
        boolean isComplete(Stamp transaction);

        /** The row has an item that stays hidden until this transaction is complete. */
        void await(Stamp transaction, RowId row);
    }

    /** One row that has changed for the reader. */
    public static final class Opened {
        /** The transactions for whose sake it was opened. */
        public final List<Stamp> carriers = new ArrayList<>(1);

        /** Those that its history names now. */
        public final List<Stamp> named = new ArrayList<>(2);
    }

    /** The state of an end that was {@link End#RETURNED}, and now waits only for other origins' transactions. */
    private static final int HAS_RETURNED = 16;

    private final Rows rows;
    private final Policy policy;
    private final Shown shown;
    private final Map<RowId, Opened> opened = new LinkedHashMap<>();

    public Opening(Rows rows, Policy policy, Shown shown) {
        this.rows = rows;
        this.policy = policy;
        this.shown = shown;
    }

    public Map<RowId, Opened> opened() {
        return opened;
    }

    /** An own transaction shows at once, but for what comes back from the neighbours. */
    public void open(RowId id, Stamp carrier) {
        if (id.kind() == RowId.Kind.HOLDER) {
            return;
        }
        Row row = rows.get(id);
        Opened result = opened.get(id);
        Stamp[] lastNeeds = Marks.NO_NEEDS;
        Set<Derivation> ended = new LinkedHashSet<>(0);
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation next = row.derivations.get(i);
            boolean isReturned = next.is(Derivation.RETURNED);
            boolean awaitsOwn = isReturned || (!next.isVisible() && isReturnedByRepair(next));
            if (!next.isVisible()
                    && ((next.needs == lastNeeds && !awaitsOwn) || mayShow(next.needs, awaitsOwn, id))
                    && !awaitsOwnCut(row, next)) {
                lastNeeds = next.needs;
                if (next.sender != 0 && !row.endsOf(next).isEmpty()) {
                    ended.add(next);
                }
                next.state = (next.state | Derivation.VISIBLE) & ~Derivation.RETURNED;
                result = name(row, next, result == null ? new Opened() : result);
            } else if (isReturned && areOwnComplete(next.needs, id) && !awaitsOwnCut(row, next)) {
                // What it replaces goes now, so it must not wait for the own transaction again, should more of that
                // come.
                next.state &= ~Derivation.RETURNED;
                rows.touch(row);
            }
        }
        letLinger(row, ended);
        for (int i = 0; i < row.ends.size(); i++) {
            End end = row.ends.get(i);
            int before = end.state;
            if (before != End.VISIBLE && mayShow(end.needs, before == End.RETURNED, id)) {
                boolean isEarly = before != HAS_RETURNED && awaitsReturn(row, end) && !mayShow(end.needs, true, id);
                end.state = isEarly ? End.EARLY : End.VISIBLE;
            } else if (before == End.RETURNED && areOwnComplete(end.needs, id)) {
                end.state = HAS_RETURNED;
                rows.touch(row);
                continue;
            }
            if (end.state != before) {
                result = result == null ? new Opened() : result;
                if (!result.named.contains(end.time.stamp()) && endsAnyVisible(row, end)) {
                    add(result.named, end.time.stamp());
                }
            }
        }
        for (int i = 0; result == null && i < row.markers.size(); i++) {
            // It has ended no derivation, but may have cut a default that is only supposed so far.
            if (row.markers.get(i).at().equals(carrier)) {
                result = new Opened();
                add(result.named, carrier);
            }
        }
        if (result != null) {
            add(result.carriers, carrier);
            opened.put(id, result);
            rows.touch(row);
        }
    }

    /** A peer that recovers sends what it makes of an own transaction under its repair. That still shows with the rest of what comes back. */
    private boolean isReturnedByRepair(Derivation derivation) {
        if (!policy.isOwn(derivation.bornIn())) {
            return false;
        }
        for (Stamp need : derivation.needs) {
            if (need.isRepair() && !policy.isOwn(need)) {
                return true;
            }
        }
        return false;
    }

    /**
     * What a neighbour sends may have been ended by an own transaction at a time when nothing here rested on that end. If it replaces
     * something, it lasts until that transaction is back, as if it had come first. Otherwise its cell would be empty in between.
     *
     * @param ended what has just become visible, and has ends. Nothing else is brought back.
     */
    private void letLinger(Row row, Set<Derivation> ended) {
        for (Derivation next : ended) {
            for (End end : row.endsOf(next)) {
                if (end.state == End.VISIBLE
                        && policy.isOwn(end.time.stamp())
                        && row.awaitsReturn(next, end)
                        && replacesAny(row, next)
                        && lingering(row, end).stream().allMatch(each -> !each.isVisible() || ended.contains(each))
                        && !areOwnComplete(end.needs, row.id)) {
                    end.state = End.EARLY;
                }
            }
        }
    }

    private static boolean replacesAny(Row row, Derivation next) {
        return row.derivations.stream()
                .anyMatch(old -> old.isVisible()
                        && old.isAtHome()
                        && old.fact.column() == next.fact.column()
                        && !next.bornIn().isBefore(row.death(old).stamp())
                        && row.visibleEnd(old).equals(Stamp.LAST));
    }

    private static List<Derivation> lingering(Row row, End end) {
        return row.derivations.stream()
                .filter(next -> next.isAtHome() && next.restsOn(end.token) && row.awaitsReturn(next, end))
                .toList();
    }

    private static boolean endsAnyVisible(Row row, End end) {
        for (Derivation ended : row.derivations) {
            if (ended.isVisible() && ended.isAtHome() && ended.restsOn(end.token)) {
                return true;
            }
        }
        return false;
    }

    /** A row that is to go does not outlast the binding of a placeholder in it, or it would show under a name that it never had. */
    private boolean awaitsReturn(Row row, End end) {
        List<Derivation> lingering = lingering(row, end);
        if (lingering.isEmpty()) {
            return false;
        }
        return !row.id.isOfTable()
                || row.derivations.stream()
                        .anyMatch(
                                next -> next.isAtHome() && next.fact.column() == Relation.EXISTS && row.isLiving(next))
                || Stream.concat(row.id.key().stream(), lingering.stream().map(next -> next.value))
                        .noneMatch(value -> isUnboundAtOnce(value, end.time.stamp()));
    }

    /** Whether a transaction ends what a placeholder resolves by, with no neighbour's binding left to last until it is back. */
    private boolean isUnboundAtOnce(Value name, Stamp transaction) {
        if (!Names.isBindable(name)) {
            return false;
        }
        Row alias = rows.get(RowId.alias(name));
        boolean hasEnded = false;
        for (Derivation binding : alias.derivations) {
            Ends ends = alias.endsOf(binding);
            if (binding.fact.column() != Fact.BINDING || ends.death().stamp().isBefore(transaction)) {
                continue;
            }
            boolean goes = ends.stream()
                    .anyMatch(end -> end.time.stamp().equals(transaction) && !alias.awaitsReturn(binding, end));
            if (!goes && !isUnboundAtOnce(binding.value, transaction)) {
                return false;
            }
            hasEnded = true;
        }
        return hasEnded;
    }

    /** An own value may come back under a placeholder after it was deleted here, whatever brings it. It then shows only with what comes of the delete. */
    private boolean awaitsOwnCut(Row row, Derivation derivation) {
        boolean isEcho =
                derivation.is(Derivation.RETURNED) || (!derivation.isLocal() && policy.isOwn(derivation.fact.source()));
        for (int i = 0; isEcho && i < row.places.size(); i++) {
            Row place = rows.get(row.places.get(i));
            rows.thawCuts(place, derivation.fact.source());
            rows.thaw(place, derivation.bornIn());
            // The delete may count as complete while its end is still stuck on the way. That opens this row when it
            // comes.
            boolean lacksEnd = row.endsOf(derivation).isEmpty()
                    && place.endsOf(derivation.root()).stream().anyMatch(end -> end.version == 0);
            if (lacksEnd || !mayShow(place.cutters(derivation.fact, false).toArray(Stamp[]::new), true, row.id)) {
                return true;
            }
        }
        return false;
    }

    private boolean areOwnComplete(Stamp[] needs, RowId row) {
        return mayShow(Arrays.stream(needs).filter(policy::isOwn).toArray(Stamp[]::new), true, row);
    }

    private boolean mayShow(Stamp[] needs, boolean awaitsOwn, RowId row) {
        for (Stamp need : needs) {
            if ((awaitsOwn || !policy.isOwn(need) || need.isRepair()) && !shown.isComplete(need)) {
                shown.await(need, row);
                return false;
            }
        }
        return true;
    }

    private static Opened name(Row row, Derivation derivation, Opened result) {
        add(result.named, derivation.born.stamp());
        if (!derivation.fact.is(Fact.RESTATED)) {
            add(result.named, derivation.fact.source());
        }
        derivation.fact.others().transactions().forEach(other -> add(result.named, other));
        for (End end : row.endsOf(derivation)) {
            add(result.named, end.time.stamp());
        }
        return result;
    }

    private static void add(List<Stamp> stamps, Stamp stamp) {
        if (!stamps.contains(stamp) && !stamp.equals(Stamp.LAST) && !stamp.equals(Stamp.FIRST)) {
            stamps.add(stamp);
        }
    }
}
