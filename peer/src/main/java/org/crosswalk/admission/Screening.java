package org.crosswalk.admission;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Renewals;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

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

    /**
     * Takes the rows that each transaction has just opened, and changes nothing.
     *
     * @param effects what that has opened in each row, which may be the work of other transactions
     * @param isLate the transactions that show already
     */
    public Map<Stamp, Objection> objections(
            Map<Stamp, Set<RowId>> opened,
            Map<RowId, Rows.Opened> effects,
            List<Stamp> released,
            Predicate<Stamp> isLate) {
        Map<RowId, Set<Stamp>> openers = new LinkedHashMap<>();
        opened.forEach((stamp, rows) -> note(stamp, rows, openers));
        released.forEach(stamp -> court.touched().from(stamp, false).forEach((_, rows) -> note(stamp, rows, openers)));
        Map<Unit, Boolean> hidden = new HashMap<>();
        Scene scene = new Scene(court, unit -> hidden.computeIfAbsent(unit, _ -> isWaiting(unit) || holds.has(unit)));
        List<Fault> faults =
                new ArrayList<>(new Inspector(scene, court.policy(), scene.refresh(openers.keySet())).faults());
        faults.removeIf(fault -> !takesBack(fault, openers, isLate)
                && fault.involved().stream().noneMatch(row -> isIncomplete(scene.actor(row).history)));
        Scene lifted = new Scene(court, this::isWaiting);
        openers.forEach((row, stamps) -> {
            boolean isHeld = isHeld(scene.actor(row));
            if (isHeld) {
                faults.removeIf(fault -> fault.involved().equals(List.of(row)));
            }
            faults.addAll(new Gaps(court, (isHeld ? lifted : scene).actor(row), withNamed(stamps, effects.get(row)))
                    .faults());
        });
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

    /** Whether a trial has held the row's insert. Only another trial can tell whether an edit of the row lifts that hold. */
    private boolean isHeld(Scene.Actor actor) {
        return actor.view.values() == null
                && actor.history.spells().stream()
                        .anyMatch(spell -> spell.column() == Relation.EXISTS
                                && holds.has(spell.start())
                                && !isWaiting(spell.start()));
    }

    /** Whether a trial would hold something that shows for want of a parent or a value, which may be on its way. */
    private static boolean takesBack(Fault fault, Map<RowId, Set<Stamp>> openers, Predicate<Stamp> isLate) {
        Set<Stamp> culprits = culprits(fault, openers);
        return fault.violation().reason() != Violation.Reason.UNIQUE
                && (!culprits.contains(fault.blamed().stamp())
                        || culprits.stream().anyMatch(isLate));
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
        return history.spells().stream().noneMatch(spell -> spell.column() == Relation.EXISTS)
                || court.rows().closedGates(history.id()).findAny().isPresent()
                || Renewals.areAnyIn(court.rows().get(history.id()))
                || history.spells().stream()
                        .anyMatch(spell -> isWaiting(spell.source())
                                || isWaiting(spell.start())
                                || (spell.end() != null && isWaiting(spell.end())));
    }

    /** A late message can bring what a transaction has done that shows already. */
    private Set<Stamp> withNamed(Set<Stamp> openers, Rows.@Nullable Opened opened) {
        return opened == null
                ? openers
                : Sets.union(
                        openers,
                        Sets.filter(opened.named(), stamp -> !court.isWaiting().test(stamp)));
    }

    private boolean isWaiting(Unit unit) {
        return court.isWaiting().test(unit.stamp());
    }
}
