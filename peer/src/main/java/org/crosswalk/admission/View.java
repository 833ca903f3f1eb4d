package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;
import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One row as it shows under one choice of holds, and who is responsible for each part of that. */
final class View {
    final History history;
    private final Predicate<Unit> isHeld;
    private final boolean isLent;
    /** The spell that each cell shows, existence first. */
    private final @Nullable Spell[] shown;

    private final @Nullable List<Value> values;

    /** A lent row ignores the holds on what other transactions would have derived too. */
    View(History history, Predicate<Unit> isHeld, boolean isLent) {
        this.history = history;
        this.isHeld = isHeld;
        this.isLent = isLent;
        Relation relation = history.relation();
        shown = new Spell[relation.table().columns().size() + 1];
        for (Spell spell : history.spells()) {
            Spell best = shown[spell.column() + 1];
            if ((best == null || best.candidate() == spell.candidate()) && isOn(spell)) {
                shown[spell.column() + 1] = spell;
            }
        }
        Value[] row = new Value[shown.length - 1];
        Arrays.setAll(row, column -> {
            int position = relation.keyPosition(column);
            Spell spell = shown[column + 1];
            return position >= 0
                    ? history.id().key().get(position)
                    : spell == null ? Value.NULL : spell.entry().value();
        });
        values = shown[0] == null ? null : List.of(row);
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

    /** Whether a cell has a value beside the one that it shows. */
    boolean hasLosers() {
        return history.spells().stream().anyMatch(spell -> {
            Spell best = shown(spell.column());
            return best != null
                    && !spell.isStopgap()
                    && !best.entry().value().equals(spell.entry().value())
                    && isOn(spell);
        });
    }

    /** The rules that the row breaks by itself. */
    List<Violation> violations() {
        List<Violation> found = new ArrayList<>(0);
        for (Spell spell : shown) {
            if (spell != null && spell.entry().kind() == Entry.Kind.FAILED) {
                found.add(Violation.failure(
                        history.relation(), spell.column(), spell.entry().value()));
            }
        }
        found.addAll(Violation.of(history.relation(), requireNonNull(values)));
        return found;
    }

    boolean isOn(Spell spell) {
        return hasStarted(spell) && (spell.end() == null || lingers(spell, spell.end()));
    }

    boolean hasStarted(Spell spell) {
        Rule.Sharing sharing = isLent ? spell.entry().sharing() : Rule.Sharing.NONE;
        return sharing == Rule.Sharing.ANY_SOURCE
                || (!isHeld.test(spell.source())
                        && (sharing == Rule.Sharing.SAME_SOURCE || !isHeld.test(spell.start())));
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
        Unit inserter = history.spells().stream()
                .filter(spell -> spell.column() == EXISTS && isOn(spell))
                .map(Spell::start)
                .min(Unit::compareTo)
                .orElseThrow();
        if (writers.stream().allMatch(writer -> writer.compareTo(inserter) < 0)) {
            writers.add(inserter);
        }
        return writers;
    }

    /** The transactions by which it differs from these earlier values. */
    List<Unit> authorsOfChange(@Nullable List<Value> before) {
        List<Unit> authors = new ArrayList<>(2);
        for (int column = EXISTS; column < shown.length - 1; column++) {
            boolean differs = column == EXISTS
                    ? (values == null) != (before == null)
                    : values != null && (before == null || !before.get(column).equals(values.get(column)));
            Unit writer = differs ? writer(column) : null;
            if (writer != null && !writer.stamp().equals(Stamp.FIRST)) {
                authors.add(writer);
            }
            Spell spell = shown(column);
            if (differs
                    && before != null
                    && spell != null
                    && !spell.source().stamp().equals(Stamp.FIRST)) {
                authors.add(spell.source());
            }
        }
        return authors;
    }

    /** The latest transaction that is shown and has ended one of the chosen spells. */
    @Nullable
    Unit remover(Predicate<Spell> isChosen) {
        Unit latest = null;
        for (Spell spell : history.spells()) {
            Unit end = spell.end();
            if (end != null && isChosen.test(spell) && hasStarted(spell) && !isHeld.test(end)) {
                latest = later(latest, end);
            }
        }
        return latest;
    }

    /** The transaction whose value shows in this cell in place of another, which would show without it. */
    @Nullable
    Unit coverer(int column, Value covered) {
        Spell best = shown(column);
        boolean covers = best != null
                && !best.entry().value().equals(covered)
                && history.spells().stream()
                        .anyMatch(spell -> spell.column() == column
                                && spell.entry().value().equals(covered)
                                && isOn(spell));
        return best != null && covers ? best.start() : null;
    }

    /** Whether the row shows only because this peer's own deletes of it are held. */
    boolean awaitsOwnDelete() {
        return values != null
                && history.spells().stream()
                        .filter(spell -> spell.column() == EXISTS && isOn(spell))
                        .allMatch(spell -> spell.end() != null && spell.end().isDirect());
    }

    /** For a row that does not show: the transactions that are shown although they edit it after a hidden insert. */
    List<Unit> editsOfHiddenInsert() {
        List<Unit> hidden = new ArrayList<>(0);
        for (Spell spell : history.spells()) {
            if (spell.column() == EXISTS && !hasStarted(spell) && (spell.end() == null || isHeld.test(spell.end()))) {
                hidden.add(spell.start());
            }
        }
        List<Unit> editors = new ArrayList<>(0);
        for (Spell spell : history.spells()) {
            Unit start = spell.start();
            // An own edit has been acknowledged, so it waits for nothing but an own insert.
            boolean follows = hidden.stream()
                            .anyMatch(insert -> insert.compareTo(start) < 0 && (insert.isDirect() || !start.isDirect()))
                    || (!spell.source().isDirect() && history.arrivingInsert().isBefore(start.stamp()));
            if (follows && start.stamp().equals(spell.entry().source()) && isOn(spell) && !existedAt(start.stamp())) {
                editors.add(start);
            }
        }
        return editors;
    }

    /** Whether an insert that is not hidden had the row there at the end of this transaction. */
    private boolean existedAt(Stamp transaction) {
        return history.spells().stream()
                .anyMatch(spell -> spell.column() == EXISTS && hasStarted(spell) && spell.covers(transaction));
    }

    /** The remote transactions that delete a hidden insert of it, and so cannot take effect yet. */
    List<Unit> deletesOfHiddenInsert() {
        return history.overtakings().stream()
                .filter(overtaking -> isHeld.test(new Unit(overtaking.hidden(), false)))
                .map(overtaking -> new Unit(overtaking.later(), false))
                .filter(isHeld.negate())
                .toList();
    }

    private @Nullable Unit writer(int column) {
        Spell best = shown(column);
        List<Spell> better = history.spells().stream()
                .takeWhile(spell -> best == null || spell.candidate() != best.candidate())
                .filter(spell -> spell.column() == column)
                .toList();
        Unit uncoverer = remover(better::contains);
        return best == null ? uncoverer : later(uncoverer, best.start());
    }

    /** A held transaction leaves the old value in place, but only until a later one has dealt with the cell. */
    private boolean lingers(Spell spell, Unit end) {
        if (!isHeld.test(end)) {
            return false;
        }
        for (Stamp overrider : spell.candidate().overriders()) {
            if (!isHeld.test(new Unit(overrider, true))) {
                return false;
            }
        }
        Stamp source = spell.entry().source();
        Stream<Spell> here =
                history.spells().stream().filter(next -> next.entry().source().origin() == source.origin());
        Stream<Spell> moved = history.sequel().get().stream()
                .filter(next -> next.entry().source().equals(source));
        List<Spell> kin = Stream.concat(here, moved).toList();
        return kin.stream()
                .noneMatch(next -> next.column() == spell.column()
                        && !next.start().stamp().isBefore(end.stamp())
                        && next.end() != null
                        && !isHeld.test(next.end())
                        && (spell.isStopgap() || !next.isStopgap() || settles(next.end(), spell.column(), kin)));
    }

    /** Stopgaps come and go with the rows that they are made for. That deals with a cell only if it gets a value, or its row goes. */
    private static boolean settles(Unit end, int column, List<Spell> kin) {
        return kin.stream().noneMatch(other -> other.column() == EXISTS && other.covers(end.stamp()))
                || kin.stream()
                        .anyMatch(other -> other.column() == column
                                && !other.isStopgap()
                                && other.start().stamp().equals(end.stamp()));
    }

    static Unit later(@Nullable Unit a, Unit b) {
        return a == null || a.compareTo(b) < 0 ? b : a;
    }
}
