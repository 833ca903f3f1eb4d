package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Renewals;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Finds the entries that one row would lose, lack or show too soon in a step, because others are hidden or on their way. */
final class Gaps {
    private final Trial.Court court;
    private final Scene.Actor actor;
    private final Set<Stamp> openers;
    private final Row row;

    /** The openers are the transactions that the step is to show in this row. */
    Gaps(Trial.Court court, Scene.Actor actor, Set<Stamp> openers) {
        this.court = court;
        this.actor = actor;
        this.openers = openers;
        row = court.rows().get(actor.history.id());
    }

    List<Fault> faults() {
        List<Entry> expected = expected(_ -> true);
        boolean isToExist = expected.stream().anyMatch(Gaps::inserts)
                || row.adverts().stream().noneMatch(advert -> inserts(advert.entry()));
        List<Fault> found = new ArrayList<>(0);
        for (Entry entry : expected) {
            if (isMet(entry)) {
                continue;
            }
            Unit source = new Unit(entry.source(), false);
            Predicate<Spell> isItsOwn = spell -> spell.entry().equals(entry);
            // An older transaction can end an entry before its birth, and then no spell names that.
            Unit remover = actor.history.spells().stream().anyMatch(isItsOwn) ? actor.view.remover(isItsOwn) : source;
            if (goes(entry)) {
                if (remover != null && isDueWith(remover.stamp(), entry)) {
                    found.add(fault(remover));
                }
            } else if (openers.contains(entry.source())
                    && (actor.view.values() == null ? isToExist : lacks(entry))
                    && isDueWith(View.later(remover, source).stamp(), entry)) {
                found.add(fault(source));
            }
        }
        for (int column = Relation.EXISTS;
                column < actor.history.relation().table().columns().size();
                column++) {
            Spell spell = actor.view.shown(column);
            if (spell != null && comes(column) && Renewals.renewsHidden(row, spell.entry(), court.isWaiting())) {
                found.add(fault(spell.start()));
            }
        }
        if (actor.view.values() != null) {
            Renewals.hiddenDeleter(row, openers).ifPresent(deleter -> found.add(fault(new Unit(deleter, false))));
        }
        return found;
    }

    private List<Entry> expected(Predicate<Gate> mayFill) {
        return Renewals.expected(row, court.policy(), mayFill, court.isWaiting().negate());
    }

    /** What a later transaction of the same origin brings, or brings back, is rightly absent until then. */
    private boolean isDueWith(Stamp transaction, Entry entry) {
        return expected(gate -> gate.visible()
                        || gate.carrier().origin() != transaction.origin()
                        || !transaction.isBefore(gate.carrier()))
                .contains(entry);
    }

    /** Whether the row shows this entry or a better one. */
    private boolean isMet(Entry entry) {
        Spell shown = actor.view.shown(entry.column());
        return actor.view.values() != null
                && shown != null
                && (inserts(entry) || court.policy().order(row.id()).compare(shown.entry(), entry) <= 0);
    }

    private boolean goes(Entry entry) {
        List<Value> before = actor.states.getFirst();
        List<Value> after = actor.view.values();
        if (before == null || after == null) {
            return before != null && inserts(entry);
        }
        return entry.value().equals(before.get(entry.column()))
                && !entry.value().equals(after.get(entry.column()));
    }

    private boolean comes(int column) {
        List<Value> before = actor.states.getFirst();
        List<Value> after = actor.view.values();
        return after != null
                && (column == Relation.EXISTS
                        ? before == null
                        : before != null && !before.get(column).equals(after.get(column)));
    }

    /** Whether the cell shows an older value, or no real one. */
    private boolean lacks(Entry entry) {
        Spell shown = actor.view.shown(entry.column());
        return entry.value().isReal()
                && (shown == null
                        || !shown.entry().value().isReal()
                        || shown.entry().source().isBefore(entry.source()));
    }

    private Fault fault(Unit blamed) {
        RowId id = row.id();
        return new Fault(Violation.supportHeld(actor.history.relation(), id.key()), blamed, id, List.of(id));
    }

    private static boolean inserts(Entry entry) {
        return entry.column() == Relation.EXISTS && !entry.isMarker();
    }
}
