package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;
import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One row as it shows under one choice of holds, and who is responsible for each part of that. */
final class View {
    final RowId id;
    final Relation relation;

    /** Its own history, and those of the rows that bindings could lead here. */
    final List<History> sources;

    /** The spells that belong here under these holds, with their values resolved. */
    final List<Spell> spells;

    final Histories histories;
    final Predicate<Unit> isHeld;
    private final boolean isLent;

    /** The spell that each cell shows, existence first. */
    private final @Nullable Spell[] shown;

    private final @Nullable List<Value> values;
    private boolean isResolved;
    private boolean hasLosers;

    View(RowId id, Histories histories, Predicate<Unit> isHeld, boolean isLent) {
        this.id = id;
        this.histories = histories;
        this.isHeld = isHeld;
        this.isLent = isLent;
        relation = histories.tables.relation(id);
        History own = histories.of(id);
        sources = own.row.members().isEmpty()
                ? List.of(own)
                : Stream.concat(Stream.of(own), own.row.members().stream().map(histories::of))
                        .toList();
        spells = new ArrayList<>(own.spells.size());
        List<Spell> on = new ArrayList<>(own.spells.size());
        for (int i = 0; i < sources.size(); i++) {
            History source = sources.get(i);
            if (!source.spells.isEmpty()
                    && histories.resolve(source.row.id(), isHeld).equals(id)) {
                isResolved |= i > 0;
                take(source, on);
            }
        }
        shown = new Spell[relation.table().columns().size() + 1];
        for (int i = 0; i < on.size(); i++) {
            weigh(on.get(i), on, false);
        }
        for (Spell best : shown) {
            if (best != null && best.showsChosenPlaceholder()) {
                on.stream().filter(next -> next.column() == best.column()).forEach(next -> weigh(next, on, true));
            }
        }
        values = shown[0] == null ? null : assemble();
    }

    static View unheld(RowId id, Histories histories) {
        return new View(id, histories, _ -> false, false);
    }

    /** Null if the row does not show. */
    @Nullable
    List<Value> values() {
        return values;
    }

    @Nullable
    Spell shown(int column) {
        return shown[column + 1];
    }

    /** Whether a binding has had a part in it. */
    boolean isResolved() {
        return isResolved;
    }

    /** Whether a cell may have a value beside the one that it shows. */
    boolean hasLosers() {
        return hasLosers;
    }

    /** The rules that the row breaks by itself. */
    List<Violation> violations() {
        List<Violation> found = Violation.of(relation, requireNonNull(values));
        for (int i = shown.length - 1; i >= 0; i--) {
            Spell spell = shown[i];
            if (spell != null && spell.fact().is(Fact.FAILED)) {
                found.addFirst(Violation.failure(relation, spell.column(), spell.value()));
            }
        }
        return found;
    }

    boolean isOn(Spell spell) {
        return spell.history().isOn(spell, isHeld, isLent);
    }

    boolean isStale(Spell spell) {
        return spell.isStaleAmong(spells.stream().filter(this::isOn).toList());
    }

    /** The writers of these columns; or that of the row, if it came later. */
    List<Unit> writers(List<Integer> columns) {
        List<Unit> writers = new ArrayList<>();
        for (int column : columns) {
            Unit writer = writer(column);
            if (writer != null) {
                writers.add(writer);
            }
        }
        Unit inserter = spells.stream()
                .filter(spell -> spell.column() == EXISTS && isOn(spell))
                .map(spell -> requireNonNull(
                        histories.withBinders(spell.start(), spell.spelt().key(), isHeld)))
                .min(Unit::compareTo)
                .orElseThrow();
        if (writers.stream().allMatch(writer -> writer.compareTo(inserter) < 0)) {
            writers.add(inserter);
        }
        return writers;
    }

    /** Adds the transactions by which it differs from these earlier values: the writers, and those whose values now show. */
    void addAuthors(@Nullable List<Value> before, Consumer<Stamp> writers, Consumer<Stamp> authors) {
        Stamp last = Stamp.FIRST;
        for (int column = EXISTS; column < shown.length - 1; column++) {
            boolean differs = column == EXISTS
                    ? (values == null) != (before == null)
                    : values != null && (before == null || !before.get(column).equals(values.get(column)));
            Unit writer = differs ? writer(column) : null;
            if (writer != null && !writer.stamp().equals(last)) {
                last = writer.stamp();
                writers.accept(last);
            }
            Spell spell = shown(column);
            // A patch may have had its turn before its row.
            Unit source =
                    differs && spell != null && (before != null || spell.fact().is(Fact.PATCH)) ? spell.source() : null;
            if (source != null) {
                authors.accept(source.stamp());
            }
        }
    }

    /** The latest transaction that is shown and has ended one of the chosen spells. */
    @Nullable
    Unit remover(Predicate<Spell> isChosen) {
        Unit latest = null;
        for (Spell spell : spells) {
            Unit end = spell.end();
            if (end != null && isChosen.test(spell) && hasStarted(spell) && !isHeld.test(end)) {
                latest = Unit.later(latest, end);
            }
        }
        return latest;
    }

    /** The transaction whose value shows in this cell in place of another, which would show without it. */
    @Nullable
    Unit coverer(int column, Value covered) {
        Spell best = shown(column);
        return best != null
                        && !best.value().equals(covered)
                        && spells.stream()
                                .anyMatch(spell -> spell.column() == column
                                        && spell.value().equals(covered)
                                        && isOn(spell))
                ? best.start()
                : null;
    }

    /** Whether the row shows only because this peer's own deletes of it are held. */
    boolean awaitsOwnDelete() {
        return values != null
                && spells.stream()
                        .filter(spell -> spell.column() == EXISTS && isOn(spell))
                        .allMatch(spell -> spell.end() != null && spell.end().isDirect());
    }

    /** For a row that does not show: the transactions that are shown although they edit it after a hidden insert. */
    List<Unit> editsOfHiddenInsert() {
        List<Spell> hidden = new ArrayList<>(0);
        for (Spell spell : spells) {
            if (spell.column() == EXISTS && !hasStarted(spell) && (spell.end() == null || isHeld.test(spell.end()))) {
                hidden.add(spell);
            }
        }
        List<Unit> editors = new ArrayList<>(0);
        for (int i = 0; i < spells.size() && !hidden.isEmpty(); i++) {
            Spell spell = spells.get(i);
            Unit start = spell.start();
            boolean follows = hidden.stream()
                    .anyMatch(insert -> insert.start().compareTo(start) < 0 && mayWaitFor(start, insert));
            if (follows && start.stamp().equals(spell.fact().source()) && isOn(spell) && !existedAt(start.stamp())) {
                editors.add(start);
            }
        }
        return editors;
    }

    /** The transactions that would show without a value, since that also rests on one that is held. */
    List<Unit> startersOfHeldValues() {
        List<Unit> found = List.of();
        for (int i = 0; i < spells.size(); i++) {
            Spell spell = spells.get(i);
            boolean isComputed =
                    spell.history().hasHeldOperand(spell, isHeld) && (spell.end() == null || isHeld.test(spell.end()));
            if ((isComputed || leavesGap(spell)) && !spell.start().isDirect() && !isHeld.test(spell.start())) {
                found = Stream.concat(found.stream(), Stream.of(spell.start())).toList();
            }
        }
        return found;
    }

    /** Whether its cell is empty since its source is held: an update whose old value has stayed behind, or what a new row takes from another. */
    private boolean leavesGap(Spell spell) {
        Unit source = spell.source();
        Spell best = shown(spell.column());
        return spell.end() == null
                && source != null
                && isHeld.test(source)
                && (best == null || !best.value().isReal())
                && (spell.fact().is(Fact.REPLACING)
                        || (!spell.isStopgap() && isInsertedBy(spell.start().stamp())));
    }

    /** An own edit has been acknowledged, so neither it nor what comes of it waits for another peer's insert. */
    private boolean mayWaitFor(Unit edit, Spell insert) {
        if (edit.isDirect()) {
            return insert.start().isDirect();
        }
        Policy policy = histories.policy;
        return !policy.isOwn(edit.stamp())
                || (policy.isOwn(insert.start().stamp())
                        && policy.isOwn(insert.fact().source()));
    }

    private boolean isInsertedBy(Stamp transaction) {
        return spells.stream()
                .anyMatch(spell ->
                        spell.column() == EXISTS && spell.fact().source().equals(transaction));
    }

    /** The transactions of another row that takes this key, while the delete of the one that has it is held. */
    List<Unit> successorsOfHeldDelete() {
        List<Unit> found = List.of();
        for (int i = 0; i < spells.size(); i++) {
            Spell old = spells.get(i);
            Unit delete = old.end();
            if (old.column() == EXISTS && delete != null && isOn(old)) {
                Stream<Unit> successors = spells.stream()
                        .filter(next -> next.column() == EXISTS
                                && OriginRow.areRivals(
                                        old.fact().row(), next.fact().row())
                                && !next.start().stamp().isBefore(delete.stamp())
                                && (next.end() == null || isHeld.test(next.end())))
                        .flatMap(this::shownSince);
                found = Stream.concat(found.stream(), successors).distinct().toList();
            }
        }
        return found;
    }

    /** The starts and ends, from an existence's start on, of what its origin has entered, unless they are held or direct. */
    private Stream<Unit> shownSince(Spell existence) {
        return spells.stream()
                .filter(spell -> spell.fact().source().origin()
                        == existence.fact().source().origin())
                .flatMap(spell -> Stream.concat(Stream.of(spell.start()), Stream.ofNullable(spell.end())))
                .filter(unit -> !unit.stamp().isBefore(existence.start().stamp()))
                .filter(unit -> !unit.isDirect() && !isHeld.test(unit));
    }

    private void take(History source, List<Spell> on) {
        for (int i = 0; i < source.spells.size(); i++) {
            Spell spell = source.spells.get(i);
            Value resolved = histories.resolve(spell.value(), isHeld);
            if (Names.isBindable(spell.value()) && !resolved.equals(spell.value())) {
                isResolved = true;
                spell = spell.resolved(relation.type(spell.column()).fitOrKeep(resolved));
            }
            spells.add(spell);
            if (source.isOn(spell, isHeld, isLent)) {
                on.add(spell);
            }
        }
    }

    private void weigh(Spell next, List<Spell> on, boolean namesCount) {
        Spell best = shown(next.column());
        hasLosers |= best != null && !best.value().equals(next.value()) && !best.isStopgap() && !next.isStopgap();
        if (histories.isBetter(id, next, best, namesCount) && next.competesAmong(on)) {
            shown[next.column() + 1] = next;
        }
    }

    private List<Value> assemble() {
        Value[] row = new Value[shown.length - 1];
        for (int column = 0; column < row.length; column++) {
            Spell spell = shown[column + 1];
            row[column] = spell == null ? Value.NULL : spell.value();
        }
        for (int i = 0; i < id.key().size(); i++) {
            row[relation.table().key().get(i)] = id.key().get(i);
        }
        return List.of(row);
    }

    private boolean hasStarted(Spell spell) {
        return History.hasStarted(spell, isHeld, isLent);
    }

    /** Whether an insert that is not hidden had the row there at the end of this transaction. */
    private boolean existedAt(Stamp transaction) {
        return spells.stream()
                .anyMatch(spell -> spell.column() == EXISTS && hasStarted(spell) && spell.covers(transaction));
    }

    private @Nullable Unit writer(int column) {
        Spell best = shown(column);
        Unit latest = best == null ? null : best.start();
        for (int i = 0; i < spells.size(); i++) {
            Spell spell = spells.get(i);
            Unit end = spell.end();
            if (end != null
                    && spell.column() == column
                    && (best == null || histories.policy.compare(id, spell, best) < 0)
                    && hasStarted(spell)
                    && !isHeld.test(end)) {
                latest = Unit.later(latest, end);
            }
        }
        if (best == null) {
            return latest;
        }
        latest = histories.withBinders(latest, best.spelt().key(), isHeld);
        return Names.isBindable(best.fact().value())
                ? histories.withBinders(latest, List.of(best.fact().value()), isHeld)
                : latest;
    }
}
