package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/** The schema's rules, and the visible rows that have given values. */
public final class Constraints {
    /** Some columns of a table: its key, a UNIQUE rule, or a foreign key. */
    public record Columns(Rel rel, int[] columns, Access access, long id, Predicate<Value[]> isUnknown) {
        /** Null if one is NULL, or a laptop has not been sent it. */
        public Value @Nullable [] of(Value @Nullable [] row) {
            if (row == null || isUnknown.test(row)) {
                return null;
            }
            Value[] values = new Value[columns.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = row[columns[i]];
                if (values[i] instanceof Value.Null) {
                    return null;
                }
            }
            return values;
        }

        public boolean differ(Value @Nullable [] a, Value @Nullable [] b) {
            for (int i = 0; i < columns.length && a != null && b != null; i++) {
                if (!a[columns[i]].equals(b[columns[i]])) {
                    return true;
                }
            }
            return (a == null) != (b == null);
        }

        String describe(Value[] values) {
            return rel.table.describe(Arrays.stream(columns).boxed().toList(), Arrays.asList(values));
        }
    }

    public record Reference(Columns child, Columns parent, Table.ForeignKey declared) {}

    public record Rules(
            Columns key, List<Columns> uniques, List<Reference> parents, List<Reference> children, List<Columns> all) {}

    public record Flaw(String reason, String message, int[] columns) {}

    private static final int PAGE = 32;

    private final List<Rules> rules = new ArrayList<>();
    private final Rows rows;
    private final Visibility visibility;

    public Constraints(Plan plan, Rows rows, Visibility visibility) {
        this.rows = rows;
        this.visibility = visibility;
        for (Rel rel : plan.rels) {
            List<Columns> uniques = rel.table.uniques().stream()
                    .map(unique -> columns(rel, unique, 0, new UnsentColumns(plan, rel.table).lackingAnyOf(unique)))
                    .toList();
            rules.add(new Rules(
                    columns(rel, rel.table.key(), 0),
                    uniques,
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(uniques)));
            of(rel).all.add(of(rel).key);
        }
        for (Rel rel : plan.tables) {
            for (Table.ForeignKey key : rel.table.foreignKeys()) {
                Reference reference = new Reference(
                        columns(rel, key.columns(), 1), columns(plan.rel(key.parent()), key.parentColumns(), 0), key);
                of(rel).parents.add(reference);
                of(rel).all.add(reference.child);
                of(reference.parent.rel).children.add(reference);
            }
        }
    }

    private static Columns columns(Rel rel, List<Integer> columns, int role) {
        return columns(rel, columns, role, _ -> false);
    }

    private static Columns columns(Rel rel, List<Integer> columns, int role, Predicate<Value[]> isUnknown) {
        return new Columns(
                rel,
                Rel.ints(columns),
                rel.access(columns),
                Rel.hash((rel.index + " " + columns + role).getBytes(StandardCharsets.UTF_8)),
                isUnknown);
    }

    public Rules of(Rel rel) {
        return rules.get(rel.index);
    }

    static List<Value> probe(Columns by, Value[] values) {
        Value[] probe = new Value[by.access.columns().length];
        for (int i = 0; i < probe.length; i++) {
            for (int j = 0; j < values.length; j++) {
                probe[i] = by.columns[j] == by.access.columns()[i] ? values[j] : probe[i];
            }
        }
        return List.of(probe);
    }

    /** Whether a row shows with these values. A heavy one does not stay in the heap, since each of many short children may have its own. */
    boolean exists(Columns by, Value[] values, Predicate<Row> counts) {
        boolean[] isFound = {false};
        long bulk = rows.bulkRead();
        rows.glance(() -> {
            isFound[0] = Iterables.any(having(by, values, 1), counts::test);
            return rows.bulkRead() == bulk;
        });
        return isFound[0];
    }

    /** At least so many of the items that show a row with these values, if there are that many. */
    public List<Row> having(Columns by, Value[] values, int enough) {
        Set<Row> found = new LinkedHashSet<>(2);
        Tables shown = visibility.tables();
        for (List<Value> spelling : shown.spellings(by.rel, by.access.columns(), probe(by, values))) {
            List<Row> page = rows.find(by.access, spelling, null, PAGE);
            addHaving(by, values, page, found);
            if (page.size() == PAGE) {
                addLater(by, values, spelling, page.getLast().id, enough, found);
            }
        }
        return List.copyOf(found);
    }

    /** Any number of rows can have had the values, as a placeholder's children have. Those do not stay in the heap. */
    private void addLater(Columns by, Value[] values, List<Value> spelling, Key after, int enough, Set<Row> found) {
        List<Row> page = new ArrayList<>();
        for (Key last = after;
                last != null && found.size() < enough;
                last = page.size() == PAGE ? page.getLast().id : null) {
            Key done = last;
            page.clear();
            rows.glance(() ->
                    page.addAll(rows.find(by.access, spelling, done, PAGE)) && addHaving(by, values, page, found));
        }
    }

    /** Returns whether it has added any. */
    private boolean addHaving(Columns by, Value[] values, List<Row> items, Set<Row> found) {
        int before = found.size();
        for (Row item : items) {
            boolean isMerged =
                    visibility.view(item) == null && visibility.state(item).live(by.rel) != null;
            Row first = isMerged
                    ? rows.get(
                            by.rel,
                            requireNonNull(visibility.tables().row(by.rel, item.key))
                                    .parts()
                                    .getFirst()
                                    .key())
                    : item;
            if (Arrays.equals(by.of(visibility.view(first)), values)) {
                found.add(first);
            }
        }
        return found.size() > before;
    }

    /** What is wrong with a row by itself, or null. */
    public static @Nullable Flaw flaw(Table table, Value[] row) {
        return flaw(table, row, _ -> false);
    }

    static @Nullable Flaw flaw(Table table, Value[] row, IntPredicate isUnsent) {
        for (int c = 0; c < row.length; c++) {
            Table.Column column = table.columns().get(c);
            try {
                if (Unknown.ERROR.is(row[c])) {
                    throw new ValueException("it cannot be computed");
                }
                column.type().fit(row[c]);
            } catch (ValueException e) {
                return new Flaw("type", table.title() + "." + column.name() + ": " + e.getMessage(), new int[] {c});
            }
            if (column.notNull() && row[c] instanceof Value.Null) {
                return new Flaw("not_null", table.title() + "." + column.name() + " must not be NULL", new int[] {c});
            }
        }
        for (int i = 0; i < table.checks().size(); i++) {
            Table.Check check = table.checks().get(i);
            try {
                if (!(check.condition().evaluate(row) instanceof Value.Bool(boolean holds)) || holds) {
                    continue;
                }
            } catch (ValueException e) {
                // It is broken too if it cannot be computed.
            }
            List<Integer> read = check.condition().slots();
            if (read.stream().anyMatch(isUnsent::test)) {
                continue;
            }
            return new Flaw(
                    "check",
                    table.describe(
                                    read,
                                    read.stream().map(column -> row[column]).toList()) + " breaks CHECK ("
                            + check.text() + ")",
                    Rel.ints(read));
        }
        return null;
    }
}
