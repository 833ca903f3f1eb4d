package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/** A broken constraint, in the words that both a refusal and a hold use. */
public record Violation(Reason reason, List<Integer> columns, String message) {
    /** A transaction that is held for several is listed under the first. */
    public enum Reason {
        TYPE,
        NOT_NULL,
        CHECK,
        UNIQUE,
        FOREIGN_KEY,
        ROW_HELD;

        public String code() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final Value FALSE = new Value.Bool(false);

    /** The types, NOT NULL rules and CHECKs that a row breaks. */
    public static List<Violation> of(Relation relation, List<Value> row) {
        Table table = relation.table();
        List<Violation> found = new ArrayList<>(0);
        for (int column = 0; column < row.size(); column++) {
            try {
                relation.type(column).fit(row.get(column));
            } catch (ValueException e) {
                found.add(new Violation(Reason.TYPE, List.of(column), name(relation, column) + ": " + e.getMessage()));
            }
            if (row.get(column) instanceof Value.Null
                    && table.columns().get(column).notNull()) {
                found.add(
                        new Violation(Reason.NOT_NULL, List.of(column), name(relation, column) + " must not be NULL"));
            }
        }
        Value[] slots = row.toArray(new Value[0]);
        for (Table.Check check : table.checks()) {
            if (fails(check, slots)) {
                List<Integer> columns = check.condition().slots();
                String message = describe(relation, columns, Relation.project(row, columns)) + " breaks CHECK ("
                        + check.text() + ")";
                found.add(new Violation(Reason.CHECK, columns, message));
            }
        }
        return found;
    }

    static Violation failure(Relation relation, int column, Value cause) {
        String place =
                column == Relation.EXISTS ? "the key of " + relation.table().name() : name(relation, column);
        return cause instanceof Value.Text(String why)
                ? new Violation(Reason.TYPE, List.of(column), place + ": " + why)
                : new Violation(Reason.NOT_NULL, List.of(column), place + " must not be NULL");
    }

    public static Violation unique(Slot slot) {
        List<Integer> columns = slot.columns();
        return new Violation(
                Reason.UNIQUE,
                columns,
                "another row already has " + describe(slot.relation(), columns, slot.values()) + ", which is UNIQUE");
    }

    static Violation sharedId(Relation relation, List<Value> key, int column) {
        String row = describe(relation, relation.table().key(), key);
        return new Violation(
                Reason.UNIQUE,
                List.of(column),
                row + " would be the key of two rows that differ in " + name(relation, column));
    }

    public static Violation orphan(Reference reference, List<Value> values) {
        List<Integer> columns = reference.key().columns();
        String parent = describe(reference.parent(), reference.key().parentColumns(), values);
        return new Violation(
                Reason.FOREIGN_KEY,
                columns,
                "a row of " + reference.child().table().name() + " refers to " + parent + ", which would not exist");
    }

    static Violation rowHeld(Relation relation, List<Value> key) {
        String row = describe(relation, relation.table().key(), key);
        return new Violation(Reason.ROW_HELD, List.of(), "it edits " + row + ", whose insert is held");
    }

    static Violation deleteHeld(Relation relation, List<Value> key) {
        String row = describe(relation, relation.table().key(), key);
        return new Violation(
                Reason.ROW_HELD, List.of(), "it edits a new row under the key of " + row + ", whose delete is held");
    }

    static Violation supportHeld(Relation relation, List<Value> key) {
        String row = describe(relation, relation.table().key(), key);
        return new Violation(
                Reason.ROW_HELD, List.of(), "it changes " + row + ", which also rests on a transaction that is held");
    }

    /** Such as {@code exam(student = 7, course = 'L101')}. */
    public static String describe(Relation relation, List<Integer> columns, List<Value> values) {
        return relation.table().describe(columns, values);
    }

    private static boolean fails(Table.Check check, Value[] slots) {
        try {
            return check.condition().evaluate(slots).equals(FALSE);
        } catch (ValueException e) {
            return true;
        }
    }

    private static String name(Relation relation, int column) {
        return relation.table().name() + "."
                + relation.table().columns().get(column).name();
    }
}
