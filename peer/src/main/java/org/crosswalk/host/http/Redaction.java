package org.crosswalk.host.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.State;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes out of the engine's reports what a person may not read. The engine's own words may quote any row, so most are replaced. */
final class Redaction {
    private Redaction() {}

    /** A {@link ForbiddenException} never depends on a row. Of any other refusal she hears only the parts that she may read. */
    static Outcome outcome(Outcome outcome, Rights rights) {
        if (!(outcome instanceof Outcome.Refused refused) || refused.code().equals(ForbiddenException.CODE)) {
            return outcome;
        }
        Rights stored = rights.stored();
        return new Outcome.Refused(
                refused.code(),
                refused.phrase() instanceof Phrase phrase
                        ? phrase.text((quote, column) -> reads(stored.of(quote.table()), quote.known(), column))
                        : cause(refused.code()));
    }

    private static boolean reads(TableRights rights, Map<Integer, Value> known, int column) {
        Value[] row = new Value[rights.table().columns().size()];
        Arrays.setAll(row, c -> known.getOrDefault(c, Value.NULL));
        return rights.readsBy(known.keySet(), row, column);
    }

    static Hold hold(Hold of, boolean namesRow) {
        return new Hold(
                of.transaction(),
                of.reason(),
                cause(of.reason()),
                of.table(),
                namesRow ? of.key() : List.of(),
                of.cursor());
    }

    static boolean isHersByKey(Hold hold, Rights rights) {
        return rights.names(hold.table()) && rights.of(hold.table()).seesByKey(hold.key());
    }

    static boolean isHers(Hold hold, Rights rights, Engine engine) {
        return isHersByKey(hold, rights)
                || (rights.names(hold.table())
                        && !hold.key().isEmpty()
                        && rights.of(hold.table()).dependsOnValues()
                        && row(engine.why(hold.table(), hold.key())) instanceof Value[] row
                        && rights.of(hold.table()).sees(row));
    }

    static boolean isHers(Loss loss, Rights rights) {
        return rights.of(loss.table()).readsByKey(loss.key(), loss.table().position(loss.column()));
    }

    static String message(Loss loss) {
        return "a value of %s in %s.%s does not show; 'why' explains each row"
                .formatted(loss.loser().transaction(), loss.table().name(), loss.column());
    }

    static Premises premises(Premises of, Rights rights) {
        return new Premises(
                of.mapping(),
                of.rows().stream()
                        .filter(row -> rights.names(row.table()))
                        .map(row -> why(row, row.key(), rights.of(row.table()), Set.of()))
                        .filter(row -> row.row() != null || !row.existence().isEmpty())
                        .toList());
    }

    /** As it shows, or else as a held transaction would make it. Null if it is neither. */
    private static Value @Nullable [] row(Explanation of) {
        if (of.row() != null || of.existence().stream().noneMatch(Redaction::isHeld)) {
            return of.row() == null ? null : of.row().toArray(Value[]::new);
        }
        Table table = of.table();
        Value[] row = new Value[table.columns().size()];
        Arrays.setAll(
                row, c -> table.key().contains(c) ? of.key().get(table.key().indexOf(c)) : Value.NULL);
        for (Explanation.Cell cell : of.cells()) {
            List<Value> values = cell.sources().stream()
                    .filter(Redaction::isHeld)
                    .map(Explanation.Source::value)
                    .distinct()
                    .toList();
            if (values.size() == 1) {
                row[table.position(cell.column())] = values.getFirst();
            }
        }
        return row;
    }

    private static boolean isHeld(Explanation.Source source) {
        return source.fate().state() == State.HELD;
    }

    private static String cause(String code) {
        return switch (code) {
            case "foreign_key" -> "a row would refer to one that is not there";
            case "unique" -> "two rows would have the same values where they must be UNIQUE";
            case "not_null" -> "a value that must not be NULL is missing";
            case "check" -> "a row would break a CHECK of its table";
            case "type" -> "a value does not fit its column";
            case "duplicate_key" -> "another row has that key, here or at another campus";
            case "missing_row" -> "a row that it names does not exist";
            case "stale" -> "a row has changed since it was read";
            case "kept_elsewhere" ->
                "another campus would keep the row under its old number; change it where it was entered, one number at a time";
            case "cannot_undo" -> "it cannot be undone; enter the former values again";
            case "row_held" -> "it cannot do without a transaction that is held";
            case "waiting_for_peer" -> "a part of it may lie behind a peer that cannot be reached";
            case ForbiddenException.CODE -> "it goes past the rights of its laptop";
            default -> "it cannot be shown as things stand; the holder of the peer's own token can see why";
        };
    }

    /**
     * A hidden row is explained just as one that never was, under the key that was asked for.
     *
     * @param always the columns that were hers in each state that the row has shown in
     */
    static Explanation why(Explanation of, List<Value> asked, TableRights rights, Set<Integer> always) {
        Value[] row = row(of);
        Set<Integer> steady = new HashSet<>(of.table().key());
        for (Explanation.Cell cell : of.cells()) {
            int column = of.table().position(cell.column());
            if (row != null && hasAlwaysHad(cell, row[column], of.existence())) {
                steady.add(column);
            }
        }
        boolean isOneRow =
                of.existence().stream().noneMatch(source -> source.fate().state() == State.REMOVED);
        IntPredicate wasAlwaysHers = column -> rights.readsByKey(of.key(), column)
                || (always.contains(column) && isOneRow && row != null && rights.readsBy(steady, row, column));
        List<Explanation.Cell> cells = new ArrayList<>();
        for (Explanation.Cell cell : of.cells()) {
            int column = of.table().position(cell.column());
            boolean isAlwaysHers = wasAlwaysHers.test(column);
            if (isAlwaysHers || (row != null && rights.reads(row, column))) {
                cells.add(new Explanation.Cell(cell.column(), sources(cell.sources(), isAlwaysHers)));
            }
        }
        List<Value> shown = rights.shown(of.row());
        boolean isAlwaysHers = wasAlwaysHers.test(of.table().key().getFirst());
        return isAlwaysHers || shown != null
                ? new Explanation(rights.narrowed(), of.key(), shown, sources(of.existence(), isAlwaysHers), cells)
                : new Explanation(rights.narrowed(), asked, null, List.of(), List.of());
    }

    /** A cell that is empty has no source to say so, neither before its first value nor after that was erased. */
    private static boolean hasAlwaysHad(Explanation.Cell cell, Value value, List<Explanation.Source> existence) {
        String first = cell.sources().stream()
                .map(Explanation.Source::stamp)
                .min(String::compareTo)
                .orElse("");
        return existence.stream().allMatch(insert -> first.compareTo(insert.stamp()) <= 0)
                && cell.sources().stream()
                        .allMatch(source ->
                                source.value().equals(value) && source.fate().state() != State.OVERRIDDEN);
    }

    /** Where a cell that makes a row hers has had other values, a value that does not show may be of a state that was not. */
    private static List<Explanation.Source> sources(List<Explanation.Source> sources, boolean isAlwaysHers) {
        return sources.stream()
                .filter(source -> isAlwaysHers
                        || source.fate().state() == State.SHOWN
                        || source.fate().state() == State.AGREES)
                .map(source -> source.fate().state() == State.HELD
                        ? source.with(
                                new Explanation.Fate(State.HELD, source.fate().by(), "its transaction is held"))
                        : source)
                .toList();
    }
}
