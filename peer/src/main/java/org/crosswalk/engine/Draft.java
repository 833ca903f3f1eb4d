package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Constraints.Reference;
import org.crosswalk.meaning.*;
import org.crosswalk.value.Value;

/** One row as an own transaction has left it so far. */
final class Draft {
    final Register register;
    /** As it showed before, or null if this transaction inserts it. */
    final Claim base;
    /** Null once it is deleted. */
    Value[] values;
    /** As they are logged: an id that was invented, and each reference to it, is a pointer. */
    final Value[] spelled;
    final BitSet typed = new BitSet();
    boolean isFilled;
    /** Whose child it is, where two parents have the same values for a while. */
    final Map<Reference, Draft> parents = new IdentityHashMap<>(0);

    Draft(Register register, Claim base, Value[] values) {
        this.register = register;
        this.base = base;
        this.values = values;
        spelled = values.clone();
        for (int c = 0; base != null && c < spelled.length; c++) {
            Cell cell = base.cells()[c];
            if (cell != null && register.resolvers[c] != null) {
                spelled[c] = c != register.idColumn ? spelling(cell, register.isKey(c)) : hasNativeId(cell) ? cell.value() : register.pointerTo(base.id());
            }
        }
    }

    /** A key is spelled as a real value if any of the row's entries spells it so. */
    private static Value spelling(Cell winner, boolean isKey) {
        for (Cell cell = winner; isKey && cell != null && cell.value().equals(winner.value()); cell = cell.next()) {
            if (cell.alias() == null) {
                return cell.value();
            }
        }
        return winner.spelled();
    }

    private static boolean hasNativeId(Cell winner) {
        for (Cell cell = winner; cell != null; cell = cell.next()) {
            if (Naming.isNative(cell) && cell.value().equals(winner.value())) {
                return true;
            }
        }
        return false;
    }

    Value[] key() {
        Value[] key = new Value[register.rows.key.length];
        Arrays.setAll(key, i -> values[register.rows.key[i]]);
        return key;
    }

    boolean hasMoved() {
        for (int column : register.rows.key) {
            if (typed.get(column) && !values[column].equals(Cell.valueOf(base.cells()[column]))) {
                return true;
            }
        }
        return false;
    }
}
