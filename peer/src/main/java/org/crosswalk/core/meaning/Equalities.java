package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Keys as equalities: binds a placeholder that has no name to what a cell or a UNIQUE rule shows it to be. */
final class Equalities {
    private final Speaker speaker;
    private final Plan plan;
    private final World world;
    private final Rel rel;
    private final Tables unbound;

    Equalities(Speaker speaker, Tables unbound) {
        this.speaker = speaker;
        plan = speaker.plan;
        world = speaker.tables.world;
        rel = speaker.rel;
        this.unbound = unbound;
    }

    void speak(@Nullable Image row) {
        if (speaker.isDoubted) {
            speaker.bind(
                    plan.self,
                    speaker.key.getFirst(),
                    Binding.DOUBTED,
                    Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                    speaker.source(Binding.DOUBTED));
        } else if (rel.isBindings) {
            List<Cell> found = Binding.found(world.sibling(rel, speaker.key).live(rel));
            unify(found, 0, Doubt.strength(found.size(), 0));
        }
        for (int i = 0;
                row != null && i < rel.sameRows.size() && speaker.key.stream().anyMatch(Unknown::isNameless);
                i++) {
            unifyKeys(row, i);
        }
        for (int c = 0; row != null && c < rel.width; c++) {
            if (rel.mayBeUnknown[c] && row.cells().get(c).size() > 1) {
                unifyValues(row, c);
            }
        }
    }

    /** The nameless placeholders of a cell are one, and stand for the value that beats them. An update moves its row away from an id. */
    private void unifyValues(Image row, int column) {
        Cell winner = row.winner(column);
        List<Image.Witness> stating = row.witnesses().stream()
                .filter(one -> one.claim().cell(column) instanceof Cell said
                        && said.value().equals(winner.value()))
                .toList();
        // What is deduced by way of a placeholder is as weak as a default, but is none.
        boolean isStated = winner.isInsert()
                && (winner.kind() != Cell.Kind.DEFAULT
                        || stating.stream().anyMatch(one -> one.claim().is(Claim.DEDUCED)));
        unify(
                row.cells().get(column).stream()
                        .filter(cell -> cell.kind() == Cell.Kind.PLACEHOLDER
                                ? Unknown.SHARED.is(cell.value()) || (isStated && Unknown.isNameless(cell.value()))
                                : cell.equals(winner)
                                        && (cell.value().isReal() || (isStated && Unknown.CODE.is(cell.value()))))
                        .toList(),
                column,
                strength(stating));
    }

    /** An equality needs a support of each spelling, and so is as deep as the deepest of those. */
    private static Tau strength(List<Image.Witness> supports) {
        Map<List<Value>, Integer> depths = new HashMap<>();
        supports.forEach(one -> depths.merge(one.part().key(), one.claim().depth(), Math::min));
        return Doubt.strength(supports.size(), depths.values().stream().reduce(0, Math::max));
    }

    /** Rows with the same UNIQUE values have the same key. That says nothing of the rows that their keys refer to. */
    private void unifyKeys(Image row, int rule) {
        Access unique = rel.sameRows.get(rule);
        List<Value> values = row.at(unique.columns());
        List<Image.Witness> same = values.contains(Value.NULL)
                ? List.of()
                : speaker.tables.find(unique, values).stream()
                        .filter(other -> other.at(unique.columns()).equals(values))
                        .flatMap(other -> other.witnesses().stream())
                        .toList();
        for (int column : rel.key) {
            int place = rel.keyPlace[column];
            if (same.size() > 1
                    && !rel.isReference[column]
                    && Arrays.stream(unique.columns()).noneMatch(other -> other == column)) {
                bindTo(
                        same.stream()
                                .map(one -> one.claim()
                                        .support()
                                        .with(one.part().key().get(place), Cell.Kind.ENTERED))
                                .min(Comparator.comparing(Cell::value, Binding.FIRMEST_FIRST))
                                .orElseThrow(),
                        speaker.key.get(place),
                        (rule + 1) * rel.width + column,
                        strength(same));
            }
        }
    }

    private void unify(List<Cell> same, int reason, Tau strength) {
        same.stream()
                .min(Comparator.comparing(Cell::value, Binding.FIRMEST_FIRST))
                .ifPresent(firmest -> same.forEach(cell -> bindTo(firmest, cell.value(), reason, strength)));
    }

    /** One that is filled, or whose row is edited, stays what it is. */
    private void bindTo(Cell firmer, Value placeholder, int reason, Tau strength) {
        if (Unknown.isNameless(placeholder)
                && !placeholder.equals(firmer.value())
                && !isFilled(placeholder)
                && !isEdited(placeholder)) {
            Cell found = speaker.tables
                    .binding
                    .offer(firmer.with(speaker.tables.binding.local(firmer.value()), Cell.Kind.ENTERED))
                    .seeing(strength);
            speaker.bind(plan.self, placeholder, Binding.FOUND, found, speaker.source(-1 - ((long) reason << 32)));
        }
    }

    private boolean isEdited(Value parent) {
        return plan.owners.stream()
                .flatMap(owner -> world.state(owner, List.of(parent)).lives(owner).stream())
                .anyMatch(Life::isEdited);
    }

    private boolean isFilled(Value placeholder) {
        return unbound.binding.fill(placeholder) != null;
    }
}
