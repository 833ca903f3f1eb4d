package org.crosswalk.core.meaning;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.value.Tau;

/**
 * Decides whether an entry of a shared row may travel with a value of its own that has lost to another entry's. It may only if the mapping selected
 * the row while that value counted. So a draft does not pass a filter for final grades behind the grade that has replaced it.
 */
final class LosingValues {
    private final Derivation derivation;
    private final Speaker speaker;
    private final Target target;

    LosingValues(Derivation derivation) {
        this.derivation = derivation;
        speaker = derivation.speaker();
        target = derivation.target();
    }

    /** @param values those of the formula's one operand, with the winner first */
    boolean mayTravel(Cell own, List<Cell> values, Target.Formula formula) {
        if (own.equals(values.getFirst()) || own.kind() == Cell.Kind.NULL) {
            return true;
        }
        Tau lost = values.stream()
                .takeWhile(cell -> !cell.equals(own))
                .map(Cell::age)
                .reduce(Tau.NEVER, Tau::min);
        return selectedSince(formula.operands().getFirst()).isBefore(lost) || wasSent(own, formula.column());
    }

    /** When the last thing came that lets the row through, but for one cell, which is tested with the value that is sent. */
    private Tau selectedSince(Spot sent) {
        Rule rule = target.rule;
        Tau since = speaker.plan.timetable.start(rule.changed, rule.version.number(), target.peer);
        for (Spot spot : target.tested) {
            since = spot.equals(sent) ? since : Tau.max(since, hasItsValueSince(spot));
        }
        for (int atom = 0; atom < rule.body.size(); atom++) {
            if (atom != target.anchor && !rule.isImplied[atom]) {
                since = Tau.max(since, derivation.row(atom).life().birth);
            }
            for (Spot spot : selects(atom) ? target.choosers.get(atom) : List.<Spot>of()) {
                since = isOwnName(spot) ? since : Tau.max(since, hasItsValueSince(spot));
            }
        }
        return since;
    }

    private boolean selects(int atom) {
        return !target.rule.isImplied[atom] || target.tested.stream().anyMatch(spot -> spot.atom() == atom);
    }

    /** A student's new number takes her enrolment along, and so selects nothing anew. */
    private boolean isOwnName(Spot spot) {
        Rel rel = derivation.row(spot.atom()).rel();
        return !rel.isReference[spot.column()] && (rel.keyPlace[spot.column()] >= 0 || rel.isName(spot.column()));
    }

    private Tau hasItsValueSince(Spot spot) {
        Image row = derivation.row(spot.atom());
        Cell face = row.face(spot.column());
        return face.verb() == Cell.Verb.CASCADE ? row.life().birth : face.age();
    }

    private boolean wasSent(Cell value, int column) {
        speaker.hasRecalled = true;
        return speaker.memory.stream()
                .filter(given -> given.head() == target.id)
                .flatMap(given -> Stream.iterate(given.claim().cell(column), Objects::nonNull, Cell::next))
                .anyMatch(sent -> sent.age().equals(value.age()));
    }
}
