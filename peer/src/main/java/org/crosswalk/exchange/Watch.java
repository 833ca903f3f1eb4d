package org.crosswalk.exchange;

import java.util.Map;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Guard;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * A {@link Guard} in terms of rows and columns, so that the mappings to one neighbour can share it.
 *
 * @param position where the guard's key has the subject, or its id
 * @param deciding the one column outside the key that has a constant, or else the row's existence
 * @param naming the table whose {@code column} names the subject: the guard's own, or its register
 */
record Watch(
        int neighbour,
        Relation table,
        Map<Integer, Value> constants,
        int position,
        int deciding,
        Relation naming,
        int column) {
    static Watch of(int neighbour, Guard guard) {
        Relation table = guard.atom().relation();
        Map<Integer, Value> constants = guard.constants();
        int deciding = constants.keySet().stream()
                .filter(column -> table.keyPosition(column) < 0)
                .findAny()
                .orElse(Relation.EXISTS);
        Body.Atom naming = guard.register() == null ? guard.atom() : guard.register();
        return new Watch(
                neighbour,
                table,
                constants,
                guard.atom().key().indexOf(guard.slot()),
                deciding,
                naming.relation(),
                naming.columnOf(guard.subject()));
    }

    /** The row that would open a guard with a register for this id. */
    RowId rowFor(Value id) {
        return RowId.of(
                table,
                table.table().key().stream()
                        .map(keyColumn -> constants.getOrDefault(keyColumn, id))
                        .toList());
    }

    /** Whether the row has had the guard's constants, even in a value that lost. */
    boolean isOpenedBy(Row row) {
        for (Map.Entry<Integer, Value> constant : constants.entrySet()) {
            int at = table.keyPosition(constant.getKey());
            if (at >= 0 && !row.id.key().get(at).equals(constant.getValue())) {
                return false;
            }
        }
        return row.derivations.stream()
                .anyMatch(derivation -> derivation.isPickedFor(deciding)
                        && (deciding == Relation.EXISTS || derivation.value.equals(constants.get(deciding))));
    }
}
