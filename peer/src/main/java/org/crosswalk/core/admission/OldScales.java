package org.crosswalk.core.admission;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * An edition computes only a cell's present value anew. If that is held, the one before it is of the old scale, and would be misread among
 * the others. So it is converted here, if the old text copied it as it was entered. Else readers see none.
 */
public final class OldScales {
    private record Input(String table, int column, Type type) {}

    /** A head's term with all its variables in the first slot, and the columns that they come from. */
    private record Scale(Expression formula, List<Input> inputs) {
        static Stream<Scale> allOf(Mapping mapping, String peer, Table table, int column) {
            return mapping.head().stream()
                    .filter(atom ->
                            mapping.target().equals(peer) && atom.table().name().equals(table.name()))
                    .flatMap(atom -> atom.terms().stream())
                    .filter(term -> term.column() == column)
                    .map(term -> new Scale(
                            term.value().moved(_ -> 0),
                            inputs(mapping, term.value().slots())));
        }

        private static List<Input> inputs(Mapping mapping, List<Integer> slots) {
            return mapping.body().stream()
                    .flatMap(atom -> atom.terms().stream()
                            .filter(term ->
                                    term.value() instanceof Expression.Variable(int slot) && slots.contains(slot))
                            .map(term -> new Input(
                                    atom.table().name(),
                                    term.column(),
                                    atom.table().columns().get(term.column()).type())))
                    .toList();
        }
    }

    private OldScales() {}

    static boolean mayRescale(Event event) {
        return event.tau.isEdition() && event.kind == State.CHANGE;
    }

    /** What shows in place of a held event, which is mostly nothing. */
    static @Nullable Event inPlaceOf(Plan plan, Row row, State shown, Event held, Predicate<Event> shows) {
        if (!mayRescale(held) || row.rel.isBindings() || !row.rel.hasRows) {
            return null;
        }
        Claim old = row.stateAt(held.tau.previous()).statementOf(held.source) instanceof Statement said
                ? said.claim()
                : Claim.NOTHING;
        Cell[] cleared = new Cell[held.body.cells().length];
        for (int c = 0; c < cleared.length; c++) {
            if (!row.rel.isReference[c]
                    && held.body.cell(c) instanceof Cell now
                    && old.cell(c) instanceof Cell before
                    && now.author().equals(before.author())
                    && !now.value().equals(row.rel.table.columns().get(c).type().fitOrKeep(before.value()))) {
                cleared[c] = shown.statementOf(held.source) instanceof Statement seen
                                && seen.claim().cell(c) instanceof Cell cell
                                && firstScale(plan.atlas, plan.peerName(plan.self), row.rel.table, c)
                                        instanceof Expression scale
                        ? converted(cell, scale, row.rel.table.columns().get(c).type())
                        : Cell.GONE;
            } else if (held.body.cell(c) != null && old.cell(c) == null) {
                cleared[c] = beforeABreak(plan, row, held, c, shows);
            }
        }
        return Arrays.stream(cleared).allMatch(Objects::isNull)
                ? null
                : held.saying(Claim.patch(held.body.birth(), 0, cleared));
    }

    /** Whether a peer that holds this value converts the one before it. It hears of the new scale only if that changes the held value. */
    public static boolean convertsBehind(Atlas atlas, String peer, Table table, int column, Value held) {
        try {
            return firstScale(atlas, peer, table, column) instanceof Expression scale
                    && !table.columns()
                            .get(column)
                            .type()
                            .fitOrKeep(scale.evaluate(new Value[] {held}))
                            .equals(held);
        } catch (ValueException _) {
            return false;
        }
    }

    /** The formula of one value, if just one text has ever changed what this column is given, and the text before it copied that value. */
    private static @Nullable Expression firstScale(Atlas atlas, String peer, Table table, int column) {
        List<Scale> changed = changedScales(atlas, peer, table, column);
        return changed.size() == 2
                        && changed.getFirst().formula instanceof Expression.Variable
                        && changed.getFirst().inputs.equals(changed.getLast().inputs)
                        && changed.getFirst().inputs.size() == 1
                        && table.columns()
                                .get(column)
                                .type()
                                .storesLike(changed.getFirst().inputs.getFirst().type())
                ? changed.getLast().formula
                : null;
    }

    /** Those of the mappings that have given this column more than one, oldest first. */
    private static List<Scale> changedScales(Atlas atlas, String peer, Table table, int column) {
        Map<Integer, Set<Scale>> byMapping = new TreeMap<>();
        atlas.numbers.versionsOf(atlas.numbers.peer(peer)).stream()
                .filter(text -> text.fate() != Fate.DROPPED)
                .sorted(Comparator.comparing(Version::from))
                .forEach(text -> Scale.allOf(text.mapping(), peer, table, column)
                        .forEach(byMapping.computeIfAbsent(text.number(), _ -> new LinkedHashSet<>())::add));
        return byMapping.values().stream()
                .filter(all -> all.size() > 1)
                .flatMap(Set::stream)
                .toList();
    }

    private static Cell converted(Cell cell, Expression scale, Type type) {
        try {
            Value value = type.fit(scale.evaluate(new Value[] {cell.value()}));
            return cell.value().isReal() && value.isReal() && cell.next() == null
                    ? cell.with(value, cell.kind())
                    : Cell.GONE;
        } catch (ValueException _) {
            return Cell.GONE;
        }
    }

    /** A mapping that is put back starts its rows without their held cells. This is what readers had seen there, if it can still stand. */
    private static @Nullable Cell beforeABreak(Plan plan, Row row, Event held, int column, Predicate<Event> shows) {
        if (row.rel.isReference[column] || row.rel.table.uniques().stream().anyMatch(rule -> rule.contains(column))) {
            return null;
        }
        return row.events.stream()
                .filter(event -> event.source == held.source
                        && event.tau.isBefore(held.tau)
                        && event.body.birth().equals(held.body.birth())
                        && (event.kind == State.START || event.kind == State.CHANGE)
                        && shows.test(event))
                .flatMap(event -> Stream.ofNullable(event.body.cell(column)))
                .reduce((_, later) -> later)
                .filter(_ -> changedScales(plan.atlas, plan.peerName(plan.self), row.rel.table, column)
                        .isEmpty())
                .orElse(null);
    }
}
