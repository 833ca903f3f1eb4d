package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.meaning.Roles.Spot;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/**
 * The rows of a mapping's body at one moment, and the winners that they give its variables.
 *
 * @param hasLeft it is of a row that has left, which passes on only its corrections
 */
record Match(Claim[] rows, Value[] slots, List<Expression> conditions, boolean hasLeft) {
    enum Verdict { PASSES, FAILS, BROKEN }

    Cell at(Spot spot) {
        Cell cell = rows[spot.atom()].cells()[spot.column()];
        return cell == null ? Cell.EMPTY : cell;
    }

    /** As it would be if another value had won a cell that no other atom joins. */
    Match with(Recipe.Input input, Cell winner) {
        Claim[] others = rows.clone();
        Cell[] cells = rows[input.spot().atom()].cells().clone();
        cells[input.spot().column()] = winner;
        others[input.spot().atom()] = rows[input.spot().atom()].with(cells);
        return new Match(others, slotsWith(input.slot(), winner.value()), conditions, hasLeft);
    }

    Value[] slotsWith(int slot, Value value) {
        if (slot < 0 || slots[slot].equals(value)) {
            return slots;
        }
        Value[] others = slots.clone();
        others[slot] = value;
        return others;
    }

    Verdict test(Value[] values) {
        Verdict verdict = Verdict.PASSES;
        for (int i = 0; i < conditions.size(); i++) {
            Value result = compute(conditions.get(i), values);
            if (result == Rule.ERROR) {
                verdict = Verdict.BROKEN;
            } else if (!(result instanceof Value.Bool(boolean holds) && holds)) {
                return Verdict.FAILS;
            }
        }
        return verdict;
    }

    static Value compute(Expression term, Value[] values) {
        try {
            return term.evaluate(values);
        } catch (ValueException e) {
            return Rule.ERROR;
        }
    }
}
