package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One peer's history under a set of held units: which spells are on, and in which rows its bindings put them. */
final class Outlook {
    private final History history;
    private final Set<Unit> held;
    private final Map<Value, View> aliases = new HashMap<>();
    private final Map<Integer, List<View>> tables = new HashMap<>();

    Outlook(History history, Set<Unit> held) {
        this.history = history;
        this.held = held;
        Map<RowId, List<View.Part>> rows = new LinkedHashMap<>();
        for (RowId row : history.rows()) {
            for (Spell spell : row.isOfTable() ? history.speltIn(row) : List.<Spell>of()) {
                Placement placement = spell.statement().asSpelt();
                if (!placement.bindables().isEmpty()) {
                    placement = placement.with(site().relation(row), this::resolve);
                }
                rows.computeIfAbsent(placement.row(), _ -> new ArrayList<>()).add(new View.Part(spell, placement));
            }
        }
        rows.forEach((row, parts) ->
                tables.computeIfAbsent(row.owner(), _ -> new ArrayList<>()).add(new View(this, row, parts, false)));
    }

    Site site() {
        return history.site();
    }

    /** Every row to which a spell belongs, whether or not it shows. */
    List<View> rows(Relation relation) {
        return tables.getOrDefault(relation.id(), List.of());
    }

    boolean isHeld(@Nullable Unit unit) {
        return unit != null && held.contains(unit);
    }

    boolean hasHeldSource(Spell spell) {
        return !spell.fact().is(Fact.RESTATED) && isHeld(spell.source());
    }

    boolean hasHeldOperand(Spell spell) {
        return spell.operands(site()).anyMatch(this::isHeld);
    }

    /** {@code lending} is whether the holds that a lent row may ignore are ignored. */
    boolean hasStarted(Spell spell, boolean lending) {
        return !hasHeldSource(spell)
                && !hasHeldOperand(spell)
                && (!isHeld(spell.start()) || (lending && spell.fact().is(Fact.SHARED)));
    }

    boolean isOn(Spell spell, boolean lending) {
        Unit end = spell.end();
        return hasStarted(spell, lending) && (end == null || lingers(spell, end));
    }

    /** The writers of the aliases that resolving these values reads. */
    Stream<Unit> writersOfAliases(List<Value> values) {
        // The writer of an alias takes in those of the aliases after it.
        return values.stream()
                .filter(Names::isBindable)
                .flatMap(placeholder -> alias(placeholder).writer(Fact.BINDING).stream());
    }

    private Value resolve(Value value) {
        return Names.isBindable(value)
                ? alias(value)
                        .shown(Fact.BINDING)
                        .map(binding -> resolve(binding.value()))
                        .orElse(value)
                : value;
    }

    private View alias(Value placeholder) {
        return aliases.computeIfAbsent(placeholder, _ -> {
            RowId row = RowId.alias(placeholder);
            List<View.Part> parts = history.speltIn(row).stream()
                    .map(spell -> new View.Part(spell, spell.statement().asSpelt()))
                    .toList();
            return new View(this, row, parts, false);
        });
    }

    private boolean lingers(Spell spell, Unit end) {
        return isHeld(end)
                && history.cuts().markersThatCut(spell.statement()).stream()
                        .allMatch(marker -> isHeld(Unit.of(site(), marker, true)))
                && ofSameOrigin(spell, spell.fact().column())
                        .noneMatch(
                                later -> !later.start().stamp().isBefore(end.stamp()) && hasEndAgainst(later, spell));
    }

    private boolean hasEndAgainst(Spell later, Spell spell) {
        Unit end = later.end();
        if (end == null || isHeld(end)) {
            return false;
        }
        return !spell.isFirm()
                || later.isFirm()
                || ofSameOrigin(spell, spell.fact().column())
                        .anyMatch(
                                other -> other.isFirm() && other.start().stamp().equals(end.stamp()))
                || ofSameOrigin(spell, Relation.EXISTS).noneMatch(existence -> existence.standsAfter(end));
    }

    /** The spells of a column that are spelt in this one's row and have its origin. */
    private Stream<Spell> ofSameOrigin(Spell spell, int column) {
        return history.speltIn(spell.statement().row()).stream()
                .filter(other -> other.fact().column() == column
                        && other.fact().source().origin()
                                == spell.fact().source().origin());
    }
}
