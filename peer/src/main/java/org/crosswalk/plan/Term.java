package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/** How a rule makes the value of one head column from the slots of its body. */
public sealed interface Term {
    /**
     * A value that does not fit its column is returned as it is, for admission to refuse.
     *
     * @throws ValueException if the value cannot be computed
     */
    Value evaluate(Value[] slots, Names names);

    List<Integer> slots();

    /** What the placeholders that it makes are named by, besides their arguments. */
    long role();

    /** Whether it does more than copy a variable. */
    default boolean converts() {
        return !(this instanceof Computed computed && computed.expression() instanceof Expression.Variable);
    }

    /** {@code role} names what is computed from a placeholder. */
    record Computed(Expression expression, Type type, long role) implements Term {
        @Override
        public Value evaluate(Value[] slots, Names names) {
            Value value = expression.evaluate(slots);
            if (value instanceof Value.Placeholder && converts()) {
                // What is made from a placeholder that may be replaced has to follow it.
                List<Value> arguments =
                        slots().stream().map(slot -> slots[slot]).toList();
                boolean follows = arguments.stream().anyMatch(Names::isBindable);
                return names.name(follows ? Names.Sort.NAMED : Names.Sort.LOOSE, role, arguments);
            }
            return type.fitOrKeep(value);
        }

        @Override
        public List<Integer> slots() {
            return expression.slots();
        }
    }

    record Invented(Names.Sort sort, long role, List<Term> arguments) implements Term {
        @Override
        public Value evaluate(Value[] slots, Names names) {
            List<Value> values = new ArrayList<>(arguments.size());
            for (Term argument : arguments) {
                Value value = argument.evaluate(slots, names);
                if (value instanceof Value.Null) {
                    return value;
                }
                values.add(value);
            }
            return names.name(sort, role, values);
        }

        @Override
        public List<Integer> slots() {
            return slotsOf(arguments);
        }
    }

    /** An id that is invented from another id on a cycle. Columns that copy each other's ids are one family. */
    record Rooted(Names.Sort sort, long role, long family, int slot) implements Term {
        @Override
        public Value evaluate(Value[] slots, Names names) {
            return names.rooted(sort, role, family, slots[slot]);
        }

        @Override
        public List<Integer> slots() {
            return List.of(slot);
        }
    }

    static List<Integer> slotsOf(List<Term> terms) {
        return terms.stream().flatMap(term -> term.slots().stream()).distinct().toList();
    }
}
