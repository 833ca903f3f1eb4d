package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Candidates;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Lifetime;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * Finds the arrivals that would break a constraint for want of something that has not had its turn. A {@link Trial} could
 * blame that on what already shows, and would try all of them again with each new one. So they stay behind their gates.
 */
public final class Screening {
    /** What an arrival would break, and the rows whose change may mend that. */
    public record Objection(String code, String message, RowId row, Set<RowId> involved) {}

    private final Trial.Court court;
    private final Holds holds;

    Screening(Trial.Court court, Holds holds) {
        this.court = court;
        this.holds = holds;
    }

    /** Takes the rows that each transaction has just opened, and changes nothing. */
    public Map<Stamp, Objection> objections(Map<Stamp, Set<RowId>> opened, List<Stamp> released) {
        Map<RowId, Set<Stamp>> openers = new LinkedHashMap<>();
        opened.forEach((stamp, rows) -> note(stamp, rows, openers));
        released.forEach(stamp -> court.touched().from(stamp, false).forEach((_, rows) -> note(stamp, rows, openers)));
        Map<Unit, Boolean> hidden = new HashMap<>();
        Scene scene = new Scene(court, unit -> hidden.computeIfAbsent(unit, _ -> isWaiting(unit) || holds.has(unit)));
        List<Fault> faults =
                new ArrayList<>(new Inspector(scene, court.policy(), scene.refresh(openers.keySet())).faults());
        faults.removeIf(fault -> fault.involved().stream().noneMatch(row -> isIncomplete(scene.actor(row).history)));
        openers.forEach((row, stamps) -> faults.addAll(gaps(scene.actor(row), stamps)));
        Map<Stamp, Objection> objections = new LinkedHashMap<>();
        for (Fault fault : faults) {
            Violation violation = fault.violation();
            culprits(fault, openers)
                    .forEach(culprit -> objections
                            .computeIfAbsent(
                                    culprit,
                                    _ -> new Objection(
                                            violation.reason().code(),
                                            violation.message(),
                                            fault.row(),
                                            new LinkedHashSet<>()))
                            .involved()
                            .addAll(fault.involved()));
        }
        return objections;
    }

    /** Looks for an entry that has come and is only hidden, and without which the row would flicker or show half an arrival. */
    private List<Fault> gaps(Scene.Actor actor, Set<Stamp> openers) {
        RowId row = actor.history.id();
        List<Fault> found = new ArrayList<>(0);
        if (actor.states.getFirst() == null
                || court.rows().closedGates(row).findAny().isEmpty()) {
            return found;
        }
        for (Candidate candidate : Candidates.of(
                court.rows().get(row),
                court.policy(),
                _ -> true,
                news -> news.gate().visible())) {
            Entry entry = candidate.entry();
            Predicate<Spell> isItsOwn = spell -> spell.entry().equals(entry);
            if (entry.isMarker()
                    || !lasts(candidate.standing())
                    || actor.history.spells().stream().filter(isItsOwn).anyMatch(actor.view::isOn)) {
                continue;
            }
            Unit blamed = goes(actor, entry)
                    ? actor.view.remover(isItsOwn)
                    : openers.contains(entry.source()) && lacks(actor.view, entry)
                            ? new Unit(entry.source(), false)
                            : null;
            if (blamed != null) {
                found.add(new Fault(
                        Violation.supportHeld(actor.history.relation(), row.key()), blamed, row, List.of(row)));
            }
        }
        return found;
    }

    private static boolean lasts(Lifetime life) {
        return !life.isEmpty() && life.end(life.spells() - 1).stamp().equals(Stamp.LAST);
    }

    private static boolean goes(Scene.Actor actor, Entry entry) {
        List<Value> before = requireNonNull(actor.states.getFirst());
        List<Value> after = actor.view.values();
        return entry.column() == Relation.EXISTS
                ? after == null
                : after != null
                        && entry.value().equals(before.get(entry.column()))
                        && !entry.value().equals(after.get(entry.column()));
    }

    /** Whether the row shows, with an older value in this entry's cell. */
    private static boolean lacks(View view, Entry entry) {
        Spell shown = view.shown(entry.column());
        return view.values() != null
                && entry.column() != Relation.EXISTS
                && entry.value().isReal()
                && (shown == null || shown.entry().source().isBefore(entry.source()));
    }

    private static void note(Stamp opener, Set<RowId> rows, Map<RowId, Set<Stamp>> openers) {
        rows.forEach(
                row -> openers.computeIfAbsent(row, _ -> new LinkedHashSet<>()).add(opener));
    }

    /** The one that is blamed, if it has just arrived; else all that have just changed the rows. */
    private static Set<Stamp> culprits(Fault fault, Map<RowId, Set<Stamp>> openers) {
        Set<Stamp> all = new LinkedHashSet<>();
        fault.involved().forEach(row -> all.addAll(openers.getOrDefault(row, Set.of())));
        return all.contains(fault.blamed().stamp()) ? Set.of(fault.blamed().stamp()) : all;
    }

    /** A row that nothing has come for may be stuck on its way. */
    private boolean isIncomplete(History history) {
        return history.spells().isEmpty()
                || court.rows().closedGates(history.id()).findAny().isPresent()
                || history.spells().stream()
                        .anyMatch(spell -> isWaiting(spell.source())
                                || isWaiting(spell.start())
                                || (spell.end() != null && isWaiting(spell.end())));
    }

    private boolean isWaiting(Unit unit) {
        return court.isWaiting().test(unit.stamp());
    }
}
