package org.crosswalk.lab.simulation.script;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Draws a transaction with an {@link Aim} from what a peer shows, whatever its schema. */
public final class AimedEdits {
    private static final int TRIES = 12;

    /** Keys up to this one are few enough to meet, and enough for one to be free. */
    private static final int GREATEST_KEY = 6;

    private record Column(Table table, int position) {}

    private final Dice dice;
    private final Tables shown;

    private AimedEdits(Dice dice, Tables shown) {
        this.dice = dice;
        this.shown = shown;
    }

    /**
     * Empty if no edits with that aim were found that keep the peer's constraints.
     *
     * @param past the edits that all peers have been sent so far
     */
    public static List<Change> drawn(Aim aim, Dice dice, Network network, Tables shown, List<Change> past) {
        AimedEdits edits = new AimedEdits(dice, shown);
        Supplier<List<Change>> draw = switch (aim) {
            case ANYTHING -> List::of;
            case GIVE_A_REAL_ID -> edits::giveRealId;
            case UPDATE_THE_HOT_ROW -> () -> edits.ofHotRow(edits::update);
            case DELETE_THE_HOT_ROW -> () -> edits.ofHotRow((table, row) -> List.of(delete(table, row)));
            case RENAME_THE_HOT_ROW -> () -> edits.ofHotRow(edits::rename);
            case REUSE_A_KEY -> () -> edits.reuseKey(past);
            case UPDATE_A_JOINED_COLUMN -> {
                List<Column> joined = joinedColumns(network, shown.peer().name());
                yield () -> edits.updateOneOf(joined);
            }
        };
        return Stream.generate(draw)
                .limit(TRIES)
                .filter(changes -> !changes.isEmpty() && edits.keepsConstraints(changes))
                .findFirst()
                .orElse(List.of());
    }

    /** By writing it where the placeholder stands or, for a key, by entering the row again under its UNIQUE values. */
    private List<Change> giveRealId() {
        List<Supplier<Change>> ways = new ArrayList<>();
        for (Table table : RandomEdits.editableTables(shown)) {
            for (List<Value> row : shown.rows(table.name()).values()) {
                for (int column : columns(table, position -> isPlaceholder(row.get(position)))) {
                    ways.add(() -> update(table, row, column, freshValue(table, column)));
                    if (table.key().contains(column) && !table.uniques().isEmpty()) {
                        ways.add(() -> insert(table, with(row, column, freshValue(table, column))));
                    }
                }
            }
        }
        return ways.isEmpty() ? List.of() : List.of(dice.oneOf(ways).get());
    }

    private List<Change> ofHotRow(BiFunction<Table, List<Value>, List<Change>> edit) {
        Table table = shown.peer().tables().get(dice.has(Feature.CAMPUSES) ? campusTable() : "r");
        return table == null
                ? List.of()
                : shown.rows(table.name()).entrySet().stream()
                        .min(Map.Entry.comparingByKey(Comparators.lexicographical(Values::compare)))
                        .map(row -> edit.apply(table, row.getValue()))
                        .orElse(List.of());
    }

    private String campusTable() {
        return dice.among("exam", "exam", "exam", "course", "student");
    }

    private List<Change> update(Table table, List<Value> row) {
        List<Integer> others = columns(table, column -> !table.key().contains(column));
        if (others.isEmpty()) {
            return List.of();
        }
        int column = dice.chance(70) ? others.getFirst() : dice.oneOf(others);
        return changeOf(table, row, column, value(table, column));
    }

    private List<Change> rename(Table table, List<Value> row) {
        int column = dice.oneOf(columns(
                table,
                position -> table.key().contains(position)
                        || table.uniques().stream().anyMatch(unique -> unique.contains(position))));
        List<Change> changes = new ArrayList<>(changeOf(table, row, column, freshValue(table, column)));
        if (!changes.isEmpty() && dice.chance(35)) {
            List<Value> heir = redrawn(table, row);
            if (!table.key().contains(column)) {
                int id = table.key().getFirst();
                heir = with(with(heir, column, row.get(column)), id, freshValue(table, id));
            }
            changes.add(insert(table, heir));
        }
        return changes;
    }

    private List<Change> reuseKey(List<Change> past) {
        for (Change change : dice.chance(75) ? past.reversed() : List.<Change>of()) {
            Table table = shown.peer().tables().get(change.table());
            if (table != null
                    && !Mark.SIDES.contains(table.name())
                    && change.key().size() == table.key().size()
                    && givesUpItsKey(table, change)
                    && !shown.rows(table.name()).containsKey(change.key())) {
                List<Value> row =
                        new ArrayList<>(Collections.nCopies(table.columns().size(), Value.NULL));
                for (int i = 0; i < change.key().size(); i++) {
                    row.set(table.key().get(i), change.key().get(i));
                }
                return List.of(insert(table, redrawn(table, row)));
            }
        }
        return ofHotRow((table, row) -> List.of(delete(table, row), insert(table, redrawn(table, row))));
    }

    private static boolean givesUpItsKey(Table table, Change change) {
        return change.op() == Change.Op.DELETE
                || change.cells().keySet().stream().map(table::position).anyMatch(table.key()::contains);
    }

    private List<Change> updateOneOf(List<Column> columns) {
        if (columns.isEmpty()) {
            return List.of();
        }
        Column column = dice.oneOf(columns);
        List<List<Value>> rows = List.copyOf(shown.rows(column.table().name()).values());
        return rows.isEmpty()
                ? List.of()
                : changeOf(
                        column.table(), dice.oneOf(rows), column.position(), value(column.table(), column.position()));
    }

    /** The columns that decide whether one of a peer's rules fires, or for which key; a key column only if it is joined. */
    private static List<Column> joinedColumns(Network network, String peer) {
        List<Column> found = new ArrayList<>();
        for (Mapping mapping : network.mappings()) {
            if (!mapping.source().equals(peer)) {
                continue;
            }
            List<Integer> bound = slots(mapping.body().stream()
                    .flatMap(atom -> atom.terms().stream())
                    .map(Mapping.Term::value));
            List<Integer> deciding = slots(Stream.concat(
                    mapping.conditions().stream(),
                    mapping.head().stream()
                            .flatMap(atom -> atom.terms().stream()
                                    .filter(term -> atom.table().key().contains(term.column())))
                            .map(Mapping.Term::value)));
            for (Mapping.Atom atom : mapping.body()) {
                for (Mapping.Term term : atom.terms()) {
                    boolean isKey = atom.table().key().contains(term.column());
                    if (term.value() instanceof Expression.Variable(int slot)
                            ? Collections.frequency(bound, slot) > 1 || (!isKey && deciding.contains(slot))
                            : !isKey) {
                        found.add(new Column(atom.table(), term.column()));
                    }
                }
            }
        }
        return found;
    }

    private static List<Integer> slots(Stream<Expression> expressions) {
        return expressions.flatMap(expression -> expression.slots().stream()).toList();
    }

    private static boolean isPlaceholder(Value value) {
        return value instanceof Value.Placeholder;
    }

    private boolean keepsConstraints(List<Change> changes) {
        Tables after = shown.copy();
        for (Change change : changes) {
            Table table = Objects.requireNonNull(shown.peer().tables().get(change.table()));
            int rows = after.rows(table.name()).size();
            boolean isTaken = after.rows(table.name()).containsKey(change.key());
            after.apply(change.effectOn(after));
            if (change.op() == Change.Op.INSERT
                    ? isTaken
                    : change.op() == Change.Op.UPDATE
                            && after.rows(table.name()).size() < rows) {
                return false;
            }
        }
        // A real id takes its placeholder's place in other rows too, and so mends what this would take for broken.
        return Constraints.broken(after).isEmpty() || changes.stream().anyMatch(this::mayBind);
    }

    private boolean mayBind(Change change) {
        Table table = Objects.requireNonNull(shown.peer().tables().get(change.table()));
        return change.op() == Change.Op.INSERT
                ? shown.rows(table.name()).entrySet().stream()
                        .anyMatch(row -> row.getKey().stream().anyMatch(AimedEdits::isPlaceholder)
                                && change.cells().equals(cells(table, row.getValue())))
                : change.op() == Change.Op.UPDATE
                        && IntStream.range(0, change.key().size())
                                .anyMatch(i -> isPlaceholder(change.key().get(i))
                                        && change.cells()
                                                .containsKey(
                                                        name(table, table.key().get(i))));
    }

    /** The same key with other values. */
    private List<Value> redrawn(Table table, List<Value> row) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> table.key().contains(column) ? row.get(column) : value(table, column))
                .toList();
    }

    /** Often one that the column has, since a campus's grades and references are not just any. */
    private Value value(Table table, int column) {
        List<Value> seen = shown.rows(table.name()).values().stream()
                .map(row -> row.get(column))
                .filter(Value::isReal)
                .toList();
        return !seen.isEmpty() && dice.chance(40) ? dice.oneOf(seen) : freshValue(table, column);
    }

    private Value freshValue(Table table, int column) {
        Type type = table.columns().get(column).type();
        return type.kind() == Type.Kind.INTEGER && dice.chance(35)
                ? new Value.Int(dice.between(1, GREATEST_KEY))
                : RandomEdits.realValue(dice, type);
    }

    private static List<Change> changeOf(Table table, List<Value> row, int column, Value value) {
        return value.equals(row.get(column)) ? List.of() : List.of(update(table, row, column, value));
    }

    private static Change update(Table table, List<Value> row, int column, Value value) {
        return new Change(Change.Op.UPDATE, table.name(), keyOf(table, row), Map.of(name(table, column), value));
    }

    private static Change insert(Table table, List<Value> row) {
        return new Change(Change.Op.INSERT, table.name(), keyOf(table, row), cells(table, row));
    }

    private static Change delete(Table table, List<Value> row) {
        return new Change(Change.Op.DELETE, table.name(), keyOf(table, row), Map.of());
    }

    private static Map<String, Value> cells(Table table, List<Value> row) {
        Map<String, Value> cells = new TreeMap<>();
        columns(table, column -> !table.key().contains(column))
                .forEach(column -> cells.put(name(table, column), row.get(column)));
        return cells;
    }

    private static List<Value> with(List<Value> row, int column, Value value) {
        List<Value> changed = new ArrayList<>(row);
        changed.set(column, value);
        return changed;
    }

    private static List<Value> keyOf(Table table, List<Value> row) {
        return Constraints.project(row, table.key());
    }

    private static String name(Table table, int column) {
        return table.columns().get(column).name();
    }

    private static List<Integer> columns(Table table, IntPredicate wanted) {
        return IntStream.range(0, table.columns().size()).filter(wanted).boxed().toList();
    }
}
