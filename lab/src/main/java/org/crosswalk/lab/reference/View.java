package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/**
 * One row of a table under a set of held units.
 *
 * @param lending whether the holds that a lent row may ignore are ignored
 */
record View(Relation relation, Row row, Set<Unit> held, boolean lending) {
    boolean shows() {
        return on(Relation.EXISTS).findAny().isPresent();
    }

    View asLent() {
        return new View(relation, row, held, true);
    }

    List<Value> key() {
        return row.id().key();
    }

    List<Value> values() {
        return IntStream.range(0, relation.table().columns().size())
                .mapToObj(column -> isKey(column)
                        ? key().get(relation.keyPosition(column))
                        : shown(column).map(spell -> spell.entry().value()).orElse(Value.NULL))
                .toList();
    }

    List<Value> values(List<Integer> columns) {
        return Relation.project(values(), columns);
    }

    /** The latest spell that is on of the best entry that is on. */
    Optional<History.Spell> shown(int column) {
        return on(column)
                .min(Comparator.comparing(History.Spell::entry, row.order())
                        .thenComparing(History.Spell::start, Unit.BY_TIME.reversed()));
    }

    boolean hasFailed(int column) {
        return shown(column)
                .filter(spell -> spell.entry().kind() == Entry.Kind.FAILED)
                .isPresent();
    }

    Unit culprit(List<Integer> columns) {
        List<Unit> writers = new ArrayList<>();
        columns.stream()
                .filter(column -> !isKey(column))
                .forEach(column -> writer(column).ifPresent(writers::add));
        Unit ofRow =
                on(Relation.EXISTS).map(History.Spell::start).min(Unit.BY_TIME).orElseThrow();
        if (writers.stream().allMatch(writer -> Unit.BY_TIME.compare(writer, ofRow) < 0)) {
            writers.add(ofRow);
        }
        return Collections.max(writers, Unit.BY_BLAME);
    }

    /** The ends, not held, of this column's spells whose start and source are not held. */
    Stream<Unit> ends(int column, Predicate<Entry> wanted) {
        return spells(column)
                .filter(spell -> hasBegun(spell) && wanted.test(spell.entry()))
                .flatMap(spell -> Stream.ofNullable(spell.end()))
                .filter(end -> !held.contains(end));
    }

    /** The start of what shows in a cell, if that hides this value. */
    Optional<Unit> coverer(int column, Value covered) {
        return shown(column)
                .filter(best -> !best.entry().value().equals(covered))
                .filter(_ -> on(column).anyMatch(spell -> spell.entry().value().equals(covered)))
                .map(History.Spell::start);
    }

    boolean hasHad(int column, Value value) {
        return isKey(column)
                ? key().get(relation.keyPosition(column)).equals(value)
                : spells(column).anyMatch(spell -> spell.entry().value().equals(value));
    }

    /** The edits of this row that wait for its held insert. The row must not show. */
    Stream<Unit> editsOfHeldRow() {
        return spells(Relation.EXISTS)
                .filter(spell -> (spell.end() == null || held.contains(spell.end())) && !hasBegun(spell))
                .map(History.Spell::start)
                .flatMap(insert -> row.history().spells().stream()
                        .filter(spell -> isOn(spell)
                                && spell.start().stamp().equals(spell.entry().source()))
                        .map(History.Spell::start)
                        .filter(start -> Unit.BY_TIME.compare(start, insert) > 0 && !existedAt(start))
                        .filter(start -> start.part() != Unit.Part.DIRECT || insert.part() == Unit.Part.DIRECT));
    }

    private boolean existedAt(Unit edit) {
        return spells(Relation.EXISTS).filter(this::hasBegun).anyMatch(spell -> standsAfter(spell, edit));
    }

    private static boolean standsAfter(History.Spell spell, Unit unit) {
        return !unit.stamp().isBefore(spell.start().stamp())
                && (spell.end() == null || unit.stamp().isBefore(spell.end().stamp()));
    }

    private Optional<Unit> writer(int column) {
        Optional<History.Spell> shown = shown(column);
        Stream<Unit> ends = ends(
                column,
                entry -> shown.isEmpty()
                        || row.order().compare(entry, shown.get().entry()) < 0);
        return Stream.concat(shown.map(History.Spell::start).stream(), ends).max(Unit.BY_TIME);
    }

    private Stream<History.Spell> on(int column) {
        return spells(column).filter(this::isOn);
    }

    private boolean isOn(History.Spell spell) {
        Unit end = spell.end();
        return hasBegun(spell) && (end == null || lingers(spell.entry(), end));
    }

    private boolean hasBegun(History.Spell spell) {
        Rule.Sharing sharing = lending ? spell.entry().sharing() : Rule.Sharing.NONE;
        return (sharing != Rule.Sharing.NONE || !held.contains(spell.start()))
                && (sharing == Rule.Sharing.ANY_SOURCE || !held.contains(spell.source()));
    }

    private boolean lingers(Entry entry, Unit end) {
        return held.contains(end)
                && row.history().ownCutters(entry).allMatch(held::contains)
                && successors(entry, entry.column())
                        .noneMatch(later -> !later.start().stamp().isBefore(end.stamp())
                                && later.end() != null
                                && !held.contains(later.end())
                                && (isStopgap(entry)
                                        || !isStopgap(later.entry())
                                        || fillsOrRemoves(later.end(), entry)));
    }

    private boolean fillsOrRemoves(Unit end, Entry entry) {
        return successors(entry, entry.column())
                        .anyMatch(spell -> !isStopgap(spell.entry())
                                && spell.start().stamp().equals(end.stamp()))
                || successors(entry, Relation.EXISTS).noneMatch(spell -> standsAfter(spell, end));
    }

    private static boolean isStopgap(Entry entry) {
        return entry.kind() == Entry.Kind.DEFAULT || entry.value() instanceof Value.Placeholder;
    }

    /** The spells of a column that have an entry's origin in this row, or its source in a row that this has moved to. */
    private Stream<History.Spell> successors(Entry entry, int column) {
        Stream<History.Spell> here = spells(column)
                .filter(spell ->
                        spell.entry().source().origin() == entry.source().origin());
        Stream<History.Spell> moved = row.history()
                .sequel(relation)
                .filter(spell -> spell.entry().column() == column
                        && spell.entry().source().equals(entry.source()));
        return Stream.concat(here, moved);
    }

    private Stream<History.Spell> spells(int column) {
        return row.history().spells().stream().filter(spell -> spell.entry().column() == column);
    }

    private boolean isKey(int column) {
        return relation.keyPosition(column) >= 0;
    }
}
