package org.crosswalk.model.network;

import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One table of a peer's schema. Names are in lower case, and columns are referred to by position.
 *
 * @param key the primary key, whose columns are all NOT NULL
 * @param uniques UNIQUE rules and unique indexes, other than the primary key
 * @param indexes the other indexes that the schema declares, which serve queries only
 * @param generators the columns that get an id or the time from the peer when an insert leaves them out
 * @param title what messages call it. Only a stored table's can differ from its name
 * @param storedAs after {@code ALTER TABLE}, the table as logs and neighbours know it: under its first name, and with dropped columns in their places
 */
public record Table(
        String name,
        List<Column> columns,
        List<Integer> key,
        List<List<Integer>> uniques,
        List<ForeignKey> foreignKeys,
        List<Check> checks,
        List<List<Integer>> indexes,
        Map<Integer, Generator> generators,
        String title,
        @Nullable Table storedAs) {

    /** One that has been neither renamed nor altered. */
    public Table(
            String name,
            List<Column> columns,
            List<Integer> key,
            List<List<Integer>> uniques,
            List<ForeignKey> foreignKeys,
            List<Check> checks,
            List<List<Integer>> indexes,
            Map<Integer, Generator> generators) {
        this(name, columns, key, uniques, foreignKeys, checks, indexes, generators, name, null);
    }

    public Table stored() {
        return storedAs == null ? this : storedAs;
    }

    /** Whether a column is in the key or in a UNIQUE rule. */
    public boolean identifies(int column) {
        return key.contains(column) || uniques.stream().anyMatch(name -> name.contains(column));
    }

    public int storedPosition(int column) {
        return storedAs == null ? column : storedAs.position(columns.get(column).name());
    }

    /** The positions of the columns that are not dropped. */
    public List<Integer> keptColumns() {
        return IntStream.range(0, columns.size())
                .filter(column -> !columns.get(column).isDropped())
                .boxed()
                .toList();
    }

    public enum Generator {
        /** An integer, where the insert gives none. */
        IDENTITY,
        /** An integer, and an insert that gives one must say that it means to. */
        IDENTITY_ALWAYS,
        UUID,
        /** The time at which the peer got the insert. */
        NOW,
        /** The day of that time, in UTC. */
        TODAY;

        public boolean isInteger() {
            return this == IDENTITY || this == IDENTITY_ALWAYS;
        }

        public boolean isClock() {
            return this == NOW || this == TODAY;
        }
    }

    /** A column without a DEFAULT has NULL as its default. */
    public record Column(String name, Type type, boolean notNull, Value defaultValue, String firstName) {
        public Column(String name, Type type, boolean notNull, Value defaultValue) {
            this(name, type, notNull, defaultValue, name);
        }

        /** What stays in its place in the stored table. */
        public Column dropped() {
            return new Column("", type, false, Value.NULL, firstName);
        }

        public boolean isDropped() {
            return name.isEmpty();
        }
    }

    /** {@code parentColumns} equals the parent's key or one of its uniques, in that one's order. */
    public record ForeignKey(
            List<Integer> columns, String parent, List<Integer> parentColumns, Action onDelete, Action onUpdate) {
        /** What an action that keeps the children sets in them, once their parent has become this row or has gone. */
        public Map<Integer, Value> cellsOfChild(Table child, @Nullable List<Value> parentRow) {
            Action action = parentRow == null ? onDelete : onUpdate;
            Map<Integer, Value> cells = new HashMap<>();
            for (int i = 0; i < columns.size(); i++) {
                Column column = child.columns().get(columns.get(i));
                Value value = action == Action.CASCADE && parentRow != null
                        ? column.type().fitOrKeep(parentRow.get(parentColumns.get(i)))
                        : action == Action.SET_DEFAULT ? column.defaultValue() : Value.NULL;
                cells.put(columns.get(i), value);
            }
            return cells;
        }
    }

    /** It is broken only if the condition is false or cannot be computed. {@code text} is its source. */
    public record Check(Expression condition, String text) {}

    public enum Action {
        NO_ACTION,
        RESTRICT,
        CASCADE,
        SET_NULL,
        SET_DEFAULT
    }

    /** A row that was stored before columns were added has their defaults. */
    public @Nullable List<Value> widen(@Nullable List<Value> row) {
        return row == null || row.size() >= columns.size()
                ? row
                : Stream.concat(row.stream(), columns.stream().skip(row.size()).map(Column::defaultValue))
                        .toList();
    }

    /** Whether an insert that leaves the column out gives it a value. */
    public boolean isFilledIn(int column) {
        return generators.containsKey(column)
                || columns.get(column).defaultValue().isReal();
    }

    public boolean isByClock(int column) {
        Generator generator = generators.get(column);
        return generator != null && generator.isClock();
    }

    /** What a column that {@link #isByClock} gets at this time, which is in UTC. */
    public Value timeFor(int column, LocalDateTime now) {
        Type type = columns.get(column).type();
        boolean isDay = generators.get(column) == Generator.TODAY || type.kind() == Type.Kind.DATE;
        return type.fit(isDay ? new Value.Date(now.toLocalDate()) : new Value.Timestamp(now));
    }

    /** The columns of an inserted row that are to get an id. A NULL asks for one where it could not stay. */
    public List<Integer> lackingIds(Map<Integer, Value> cells) {
        return generators.keySet().stream()
                .filter(column -> !cells.containsKey(column)
                        || (cells.get(column) instanceof Value.Null
                                && columns.get(column).notNull()))
                .sorted()
                .toList();
    }

    /** The columns of an inserted row that have a value although they are GENERATED ALWAYS. */
    public List<Integer> overriddenIds(Map<Integer, Value> cells) {
        return generators.keySet().stream()
                .filter(column -> generators.get(column) == Generator.IDENTITY_ALWAYS
                        && !(cells.getOrDefault(column, Value.NULL) instanceof Value.Null))
                .sorted()
                .toList();
    }

    /** Such as {@code exam(student = 7, course = 'L101')}. */
    public String describe(List<Integer> positions, List<Value> values) {
        return IntStream.range(0, positions.size())
                .mapToObj(i -> columns.get(positions.get(i)).name() + " = " + Values.text(values.get(i)))
                .collect(Collectors.joining(", ", title + "(", ")"));
    }

    /** With only its first columns, but all its other constraints. */
    public Table narrowed(int width) {
        return withColumns(columns.stream().limit(width).toList());
    }

    public Table withColumns(List<Column> others) {
        return new Table(name, List.copyOf(others), key, uniques, foreignKeys, checks, indexes, generators);
    }

    /** The position of the column with this name in any letter case, or -1. */
    public int position(String column) {
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).name().equalsIgnoreCase(column)) {
                return i;
            }
        }
        return -1;
    }
}
