package org.crosswalk.lab.reference;

import com.google.common.collect.Iterables;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One row of a table, or one alias, under a set of held units. */
final class View {
    /** A spell that belongs to the row, with its resolved value. */
    record Part(Spell spell, Placement placement) {
        int column() {
            return placement.column();
        }

        Value value() {
            return placement.value();
        }

        Unit start() {
            return spell.start();
        }

        List<Value> speltKey() {
            return spell.statement().row().key();
        }
    }

    private static final Comparator<Part> TIES =
            Comparator.comparing(Part::start, Unit.BY_TIME.reversed()).thenComparing(Part::speltKey, Winners.BY_KEY);

    private final Outlook outlook;
    private final RowId id;
    private final List<Part> parts;
    private final boolean lending;
    private final Winners winners;
    private final List<Part> on = new ArrayList<>();
    private final List<Placement> placements = new ArrayList<>();
    private @Nullable List<Value> values;

    /** {@code lending} is whether the holds that a lent row may ignore are ignored. */
    View(Outlook outlook, RowId id, List<Part> parts, boolean lending) {
        this.outlook = outlook;
        this.id = id;
        this.parts = parts;
        this.lending = lending;
        winners = new Winners(outlook.site());
        for (Part part : parts) {
            if (outlook.isOn(part.spell(), lending)) {
                on.add(part);
                placements.add(part.placement());
            }
        }
    }

    Relation relation() {
        return outlook.site().relation(id);
    }

    List<Value> key() {
        return id.key();
    }

    boolean shows() {
        return Iterables.any(on, part -> part.column() == Relation.EXISTS);
    }

    View asLent() {
        return new View(outlook, id, parts, true);
    }

    List<Value> values() {
        if (values == null) {
            Relation relation = relation();
            values = IntStream.range(0, relation.table().columns().size())
                    .mapToObj(column -> isKey(column)
                            ? key().get(relation.keyPosition(column))
                            : shown(column).map(Part::value).orElse(Value.NULL))
                    .toList();
        }
        return values;
    }

    List<Value> values(List<Integer> columns) {
        return Relation.project(values(), columns);
    }

    /** The winner among the spells that are on. */
    Optional<Part> shown(int column) {
        Placement winner = winners.of(placements, column);
        Part best = null;
        for (Part part : on) {
            if (winner != null
                    && part.column() == column
                    && (part.placement().equals(winner) || ties(part.placement(), winner))
                    && (best == null || TIES.compare(part, best) < 0)) {
                best = part;
            }
        }
        return Optional.ofNullable(best);
    }

    boolean hasFailed(int column) {
        return shown(column).filter(part -> part.placement().is(Fact.FAILED)).isPresent();
    }

    Optional<Unit> writer(int column) {
        Optional<Part> shown = shown(column);
        List<Unit> units = new ArrayList<>();
        shown.ifPresent(winner -> {
            units.add(winner.start());
            outlook.writersOfAliases(id.isOfTable() ? winner.speltKey() : List.of())
                    .forEach(units::add);
            outlook.writersOfAliases(List.of(winner.spell().fact().value())).forEach(units::add);
        });
        ends(
                        column,
                        part -> shown.isEmpty()
                                || winners.compare(part.placement(), shown.get().placement()) < 0)
                .forEach(units::add);
        return units.stream().max(Unit.BY_TIME);
    }

    Unit culprit(List<Integer> columns) {
        List<Unit> writers = new ArrayList<>();
        columns.stream()
                .filter(column -> !isKey(column))
                .forEach(column -> writer(column).ifPresent(writers::add));
        Unit ofRow = writerOfRow(_ -> true).orElseThrow();
        if (writers.stream().allMatch(writer -> Unit.BY_TIME.compare(writer, ofRow) < 0)) {
            writers.add(ofRow);
        }
        return Collections.max(writers, Unit.BY_BLAME);
    }

    /** The writers of the parties that a column tells apart in this row, if one is spelt with a named placeholder. */
    Stream<Unit> claimants(int column) {
        MutableGraph<Object> sharing = GraphBuilder.undirected().build();
        parts(column)
                .filter(part -> on.contains(part) || part.placement().is(Fact.PATCH))
                .filter(part -> part.spell().fact().statesValue())
                .filter(part -> writerOfRow(part.speltKey()::equals).isPresent())
                .forEach(part ->
                        sharing.putEdge(part.speltKey(), part.spell().fact().value()));
        boolean isNamed = on.stream()
                .map(Part::speltKey)
                .filter(sharing.nodes()::contains)
                .flatMap(List::stream)
                .anyMatch(value -> Names.isBindable(value) && !Winners.isLinked(value));
        return sharing.nodes().stream()
                .filter(_ -> isNamed)
                .map(node -> Set.copyOf(Graphs.reachableNodes(sharing, node)))
                .distinct()
                .map(party -> writerOfRow(party::contains).orElseThrow());
    }

    private Optional<Unit> writerOfRow(Predicate<List<Value>> isSpeltSo) {
        return on.stream()
                .filter(part -> part.column() == Relation.EXISTS && isSpeltSo.test(part.speltKey()))
                .map(part -> outlook.writersOfAliases(part.speltKey())
                        .reduce(part.start(), BinaryOperator.maxBy(Unit.BY_TIME)))
                .min(Unit.BY_TIME);
    }

    /** The ends, not held, of this column's spells that have started. */
    Stream<Unit> ends(int column, Predicate<Part> wanted) {
        return parts(column)
                .filter(part -> hasStarted(part) && wanted.test(part))
                .flatMap(part -> Stream.ofNullable(part.spell().end()))
                .filter(end -> !outlook.isHeld(end));
    }

    /** The start of what shows in a cell, if that hides this value. */
    Optional<Unit> coverer(int column, Value covered) {
        return shown(column)
                .filter(best -> !best.value().equals(covered))
                .filter(_ -> on.stream()
                        .anyMatch(
                                part -> part.column() == column && part.value().equals(covered)))
                .map(Part::start);
    }

    boolean hasHad(int column, Value value) {
        return isKey(column)
                ? key().get(relation().keyPosition(column)).equals(value)
                : parts(column).anyMatch(part -> part.value().equals(value));
    }

    /** What has brought a value to this row, which shows, that also rests on a held transaction. */
    Stream<Unit> startersOfHeldValues() {
        return parts.stream()
                .filter(part -> leavesGap(part)
                        || (outlook.hasHeldOperand(part.spell())
                                && (part.spell().end() == null
                                        || outlook.isHeld(part.spell().end()))))
                .map(Part::start)
                .filter(start -> !outlook.isHeld(start) && start.part() != Unit.Part.DIRECT);
    }

    private boolean leavesGap(Part part) {
        boolean isOfNewRow = part.spell().isFirm()
                && parts(Relation.EXISTS)
                        .anyMatch(existence -> existence
                                .spell()
                                .fact()
                                .source()
                                .equals(part.start().stamp()));
        return (part.placement().is(Fact.REPLACING) || isOfNewRow)
                && part.spell().end() == null
                && outlook.hasHeldSource(part.spell())
                && shown(part.column())
                        .filter(best -> best.placement().isReal())
                        .isEmpty();
    }

    /** The edits of this row, which does not show, that wait for its held insert. */
    Stream<Unit> editsOfHeldRow() {
        return parts(Relation.EXISTS)
                .filter(part -> part.spell().end() == null
                        || outlook.isHeld(part.spell().end()))
                .filter(part -> !hasStarted(part))
                .flatMap(insert -> on.stream()
                        .filter(part ->
                                part.start().stamp().equals(part.spell().fact().source()))
                        .map(Part::start)
                        .filter(start -> Unit.BY_TIME.compare(start, insert.start()) > 0 && !existedAt(start))
                        .filter(start -> switch (start.part()) {
                            case DIRECT -> insert.start().part() == Unit.Part.DIRECT;
                            case DERIVED ->
                                insert.start().part() != Unit.Part.REMOTE
                                        && insert.spell().source().part() != Unit.Part.REMOTE;
                            case REMOTE -> true;
                        }));
    }

    /** The edits of a rival that would take this row's key while its delete is held. */
    Stream<Unit> editsBehindHeldDelete() {
        return parts(Relation.EXISTS)
                .map(Part::spell)
                .filter(rival -> rival.end() == null || outlook.isHeld(rival.end()))
                .filter(rival -> Iterables.any(on, part -> givesWayTo(part.spell(), rival)))
                .flatMap(rival -> parts.stream()
                        .map(Part::spell)
                        .filter(spell -> spell.fact().source().origin()
                                == rival.fact().source().origin())
                        .flatMap(spell -> Stream.concat(Stream.of(spell.start()), Stream.ofNullable(spell.end())))
                        .filter(unit -> !unit.stamp().isBefore(rival.start().stamp())))
                .filter(unit -> unit.part() != Unit.Part.DIRECT && !outlook.isHeld(unit));
    }

    private static boolean givesWayTo(Spell spell, Spell rival) {
        return spell.fact().column() == Relation.EXISTS
                && spell.end() != null
                && !rival.start().stamp().isBefore(spell.end().stamp())
                && OriginRow.areRivals(spell.fact().row(), rival.fact().row());
    }

    private boolean existedAt(Unit edit) {
        return parts(Relation.EXISTS)
                .anyMatch(part -> hasStarted(part) && part.spell().standsAfter(edit));
    }

    private boolean ties(Placement placement, Placement winner) {
        return winners.in(placements, winner.column()).compare(placement, winner) == 0
                && Winners.competes(placement.statement(), placements);
    }

    private boolean hasStarted(Part part) {
        return outlook.hasStarted(part.spell(), lending);
    }

    private Stream<Part> parts(int column) {
        return parts.stream().filter(part -> part.column() == column);
    }

    private boolean isKey(int column) {
        return relation().keyPosition(column) >= 0;
    }
}
