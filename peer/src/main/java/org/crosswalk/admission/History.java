package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;

/**
 * What the transactions that have had their turn have done to the facts spelt in one row. It goes by the union of a fact's
 * derivations, since which of those have come depends on timing.
 */
final class History {
    private record Stretch(Stamp from, Stamp until) {}

    private static final int FEW = 16;

    final Row row;
    final List<Spell> spells;
    private final Policy policy;

    @SuppressWarnings("NullAway") // A spell does not look at its history until that is complete.
    History(Row row, Policy policy) {
        this.row = row;
        this.policy = policy;
        List<Derivation> all = row.derivations();
        spells = new ArrayList<>(all.size());
        // Most of a crowded row is placed there, or held for a parent.
        all = all.size() > FEW ? all.stream().filter(this::counts).toList() : all;
        for (int i = 0; i < all.size(); i++) {
            Derivation next = all.get(i);
            if (!counts(next)) {
                continue;
            }
            boolean isAlone = true;
            boolean isFirst = true;
            for (int j = 0; j < all.size() && isFirst; j++) {
                Derivation other = all.get(j);
                if (j != i && bearsOn(other, next)) {
                    isAlone = false;
                    isFirst &= j > i || !showsSame(other.fact(), next.fact());
                }
            }
            if (isAlone) {
                add(next, next.bornIn(), row.visibleEnd(next));
            } else if (isFirst) {
                addAmongKin(next);
            }
        }
    }

    /** Adds the defaults of new columns that have yet to come. Edits have cut them as they would the facts themselves. */
    void suppose(NewColumns newColumns) {
        for (Derivation existence : row.derivations()) {
            if (existence.fact().column() != EXISTS || !counts(existence)) {
                continue;
            }
            for (Derivation next : newColumns.supposed(row, existence)) {
                Stamp until = row.cutters(next.fact(), false).stream().reduce(row.visibleEnd(next), Stamp::min);
                add(
                        next,
                        next.bornIn(),
                        until,
                        next.isLogged() && row.cutters(existence.fact(), true).contains(until));
            }
        }
    }

    /** Of an alias: the ids that were filled in here, and stand. */
    List<Spell> fills() {
        return spells.stream()
                .filter(spell -> spell.isEnteredHere() && spell.end() == null)
                .toList();
    }

    boolean isChangedBy(Stamp transaction) {
        return spells.stream().anyMatch(spell -> spell.names(transaction));
    }

    /** A lent row ignores the holds on starts that other transactions would have made too. */
    static boolean hasStarted(Spell spell, Predicate<Unit> isHeld, boolean isLent) {
        Unit source = spell.source();
        return (source == null || !isHeld.test(source))
                && !spell.history().hasHeldOperand(spell, isHeld)
                && ((isLent && spell.fact().is(Fact.SHARED)) || !isHeld.test(spell.start()));
    }

    /** Whether its value was computed from a cell that a held transaction has written. */
    boolean hasHeldOperand(Spell spell, Predicate<Unit> isHeld) {
        for (Stamp other : spell.fact().others().transactions()) {
            if (isHeld.test(new Unit(other, policy.isOwn(other)))) {
                return true;
            }
        }
        return false;
    }

    boolean isOn(Spell spell, Predicate<Unit> isHeld, boolean isLent) {
        Unit end = spell.end();
        return (end == null || lingers(spell, end, isHeld)) && hasStarted(spell, isHeld, isLent);
    }

    /** A held transaction leaves the old value in place, but only until a later one has dealt with the cell. */
    private boolean lingers(Spell spell, Unit end, Predicate<Unit> isHeld) {
        if (!isHeld.test(end)) {
            return false;
        }
        for (Stamp cutter : row.cutters(spell.fact(), false)) {
            if (!isHeld.test(new Unit(cutter, true))) {
                return false;
            }
        }
        int origin = spell.fact().source().origin();
        for (Spell next : spells) {
            if (next.column() == spell.column()
                    && next.fact().source().origin() == origin
                    && next.end() != null
                    && !next.start().stamp().isBefore(end.stamp())
                    && !isHeld.test(next.end())
                    && (spell.isStopgap() || !next.isStopgap() || settles(next.end(), spell.column(), origin))) {
                return false;
            }
        }
        return true;
    }

    /** Stopgaps come and go with the rows that they are made for. That deals with a cell only if it gets a value, or its row goes. */
    private boolean settles(Unit end, int column, int origin) {
        List<Spell> kin = spells.stream()
                .filter(next -> next.fact().source().origin() == origin)
                .toList();
        return kin.stream().noneMatch(other -> other.column() == EXISTS && other.covers(end.stamp()))
                || kin.stream()
                        .anyMatch(other -> other.column() == column
                                && !other.isStopgap()
                                && other.start().stamp().equals(end.stamp()));
    }

    private boolean counts(Derivation derivation) {
        return derivation.isVisible()
                && derivation.isAtHome()
                && !derivation.fact().is(Fact.ERASURE | Fact.RECALLED)
                && (row.id().isOfTable() || derivation.fact().column() == Fact.BINDING);
    }

    private boolean bearsOn(Derivation other, Derivation derivation) {
        Fact fact = derivation.fact();
        return (other.fact().column() == fact.column() || fact.is(Fact.STOPGAP))
                && (other.fact().outranks(fact, true) || showsSame(other.fact(), fact))
                && counts(other);
    }

    private static boolean showsSame(Fact one, Fact other) {
        return one.withoutSuspects().saysSame(other.withoutSuspects());
    }

    private void addAmongKin(Derivation first) {
        List<Stretch> there = new ArrayList<>();
        List<Stretch> outranked = new ArrayList<>();
        Derivation best = first;
        for (Derivation other : row.derivations()) {
            if (bearsOn(other, first)) {
                Stretch stretch = new Stretch(other.bornIn(), row.visibleEnd(other));
                boolean isSame = showsSame(other.fact(), first.fact());
                (isSame ? there : outranked).add(stretch);
                boolean isBetter = other.isLogged()
                        || (stretch.until().equals(Stamp.LAST)
                                && !row.visibleEnd(best).equals(Stamp.LAST));
                best = isSame && isBetter && !best.isLogged() ? other : best;
            }
        }
        List<Stamp> bounds = new ArrayList<>();
        for (Stretch stretch : Iterables.concat(there, outranked)) {
            bounds.add(stretch.from());
            bounds.add(stretch.until());
        }
        Collections.sort(bounds);
        Stamp start = null;
        for (Stamp bound : bounds) {
            boolean stands = contains(there, bound) && !contains(outranked, bound);
            if (!stands && start != null) {
                add(best, start, bound);
            }
            start = !stands ? null : start == null ? bound : start;
        }
    }

    private static boolean contains(List<Stretch> stretches, Stamp transaction) {
        for (Stretch stretch : stretches) {
            if (!transaction.isBefore(stretch.from()) && transaction.isBefore(stretch.until())) {
                return true;
            }
        }
        return false;
    }

    private void add(Derivation derivation, Stamp from, Stamp until) {
        add(derivation, from, until, false);
    }

    private void add(Derivation derivation, Stamp from, Stamp until, boolean goesWithOwnDelete) {
        if (!from.isBefore(until)) {
            return;
        }
        Fact fact = derivation.fact();
        // The transaction in which this peer has looked up a patch's row has no say in whether that is held.
        boolean hasStrayed = fact.hasStrayedTo(row.id().owner()) && policy.isOwn(from) && !policy.isOwn(fact.source());
        Unit start = hasStrayed
                ? new Unit(fact.source(), false)
                : new Unit(from, derivation.isLogged() && from.equals(fact.source()));
        Unit source = fact.is(Fact.RESTATED) ? null : new Unit(fact.source(), policy.isOwn(fact.source()));
        Unit end = until.equals(Stamp.LAST)
                ? null
                : new Unit(until, goesWithOwnDelete || row.cutters(fact, true).contains(until));
        spells.add(new Spell(this, derivation, fact.value(), source, start, end));
    }
}
