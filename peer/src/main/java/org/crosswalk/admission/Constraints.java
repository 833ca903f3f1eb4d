package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Table;
import org.crosswalk.replay.*;
import org.crosswalk.value.*;

/** The schema's rules, and the visible rows that have given values. */
public final class Constraints {
    /** Some columns of a table: its key, a UNIQUE rule, or a foreign key. */
    public record Columns(Rel rel, int[] columns, Rel.Access access, long id) {
        /** Null if one is NULL. */
        public Value[] of(Value[] row) {
            if (row == null) {
                return null;
            }
            Value[] values = new Value[columns.length];
            for (int i = 0; i < values.length; i++) {
                if ((values[i] = row[columns[i]]) instanceof Value.Null) {
                    return null;
                }
            }
            return values;
        }

        public boolean differ(Value[] a, Value[] b) {
            for (int i = 0; i < columns.length && a != null && b != null; i++) {
                if (!a[columns[i]].equals(b[columns[i]])) {
                    return true;
                }
            }
            return a == null != (b == null);
        }

        long slot(Value[] values) {
            long hash = id;
            for (Value value : values) {
                hash = (hash + value.hashCode()) * 0x9E3779B97F4A7C15L;
            }
            return hash;
        }

        public String describe(Value[] values) {
            return rel.table.describe(Arrays.stream(columns).boxed().toList(), Arrays.asList(values));
        }
    }

    public record Reference(Columns child, Columns parent, Table.ForeignKey declared) {}

    public record Rules(Columns key, List<Columns> uniques, List<Reference> parents, List<Reference> children, List<Columns> all) {}

    record Flaw(String reason, String message, int[] columns) {}

    private final List<Rules> rules = new ArrayList<>();
    private final Map<Rel, List<Rel.Access>> pointers = new HashMap<>();
    private final Rows rows;
    private final View view;

    public Constraints(Plan plan, Rows rows, View view) {
        this.rows = rows;
        this.view = view;
        List<Rel> tables = plan.rels.stream().filter(rel -> rel.table != null).toList();
        for (Rel rel : tables) {
            List<Columns> uniques = rel.table.uniques().stream().map(unique -> columns(rel, unique, 0)).toList();
            rules.add(new Rules(columns(rel, rel.table.key(), 0), uniques, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(uniques)));
            of(rel).all.add(of(rel).key);
        }
        for (Rel rel : tables) {
            for (Table.ForeignKey key : rel.table.foreignKeys()) {
                Reference reference = new Reference(columns(rel, key.columns(), 1), columns(plan.rel(key.parent()), key.parentColumns(), 0), key);
                of(rel).parents.add(reference);
                of(rel).all.add(reference.child);
                of(reference.parent.rel).children.add(reference);
                if (of(reference.parent.rel).all.stream().noneMatch(known -> known.id == reference.parent.id)) {
                    of(reference.parent.rel).all.add(reference.parent);
                }
            }
            Register register = rel.register;
            for (int c = 0; c < register.width; c++) {
                if (register.resolvers[c] != null) {
                    pointers.computeIfAbsent(register.resolvers[c].directory, _ -> new ArrayList<>())
                            .add(register.entries.access(List.of(register.pointerColumn(c))));
                }
            }
        }
    }

    private static Columns columns(Rel rel, List<Integer> columns, int role) {
        return new Columns(rel, Rel.ints(columns), rel.access(columns), Rel.hash((rel.index + " " + columns + role).getBytes()));
    }

    public Rules of(Rel rel) {
        return rules.get(rel.index);
    }

    /** The ways to the entries that a directory resolves. */
    public List<Rel.Access> pointersTo(Rel directory) {
        return pointers.get(directory);
    }

    private static Value[] probe(Columns by, Value[] values) {
        Value[] probe = new Value[by.access.columns().length];
        for (int i = 0; i < probe.length; i++) {
            for (int j = 0; j < values.length; j++) {
                probe[i] = by.columns[j] == by.access.columns()[i] ? values[j] : probe[i];
            }
        }
        return probe;
    }

    List<Row> everHaving(Columns by, Value[] values) {
        return rows.find(by.access, probe(by, values), null, Integer.MAX_VALUE);
    }

    /** At least so many of the visible rows with these values, if there are that many. */
    public List<Row> having(Columns by, Value[] values, int enough) {
        List<Row> found = new ArrayList<>(2);
        Value[] probe = probe(by, values);
        for (Key after = null; ; ) {
            List<Row> page = rows.find(by.access, probe, after, 32);
            for (int i = 0; i < page.size(); i++) {
                if (Arrays.equals(by.of(view.values(page.get(i))), values)) {
                    found.add(page.get(i));
                }
            }
            if (page.size() < 32 || found.size() >= enough) {
                return found;
            }
            after = page.getLast().id;
        }
    }

    /** What is wrong with a row by itself, or null. */
    static Flaw flaw(Table table, Value[] row) {
        for (int c = 0; c < row.length; c++) {
            Table.Column column = table.columns().get(c);
            try {
                if (Rule.ERROR.equals(row[c])) {
                    throw new ValueException("it cannot be computed");
                }
                column.type().fit(row[c]);
            } catch (ValueException e) {
                return new Flaw("type", table.name() + "." + column.name() + ": " + e.getMessage(), new int[] {c});
            }
            if (column.notNull() && row[c] instanceof Value.Null) {
                return new Flaw("not_null", table.name() + "." + column.name() + " must not be NULL", new int[] {c});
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
            return new Flaw("check", table.name() + " breaks CHECK (" + check.text() + ")", Rel.ints(check.condition().slots()));
        }
        return null;
    }
}
