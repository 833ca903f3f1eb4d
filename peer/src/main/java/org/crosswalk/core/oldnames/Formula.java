package org.crosswalk.core.oldnames;

import java.util.List;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/** How the value of one column of a head was made from the slots of a body. */
sealed interface Formula {
    Value evaluate(Value[] slots, Hasher hasher);

    List<Integer> slots();

    default boolean isCopy() {
        return this instanceof Computed computed && computed.expression() instanceof Expression.Variable;
    }

    /** Its role names what is computed from a placeholder. */
    record Computed(Expression expression, Type type, long role) implements Formula {
        @Override
        public Value evaluate(Value[] slots, Hasher hasher) {
            Value value = expression.evaluate(slots);
            if (!(value instanceof Value.Placeholder) || isCopy()) {
                return type.fitOrKeep(value);
            }
            List<Value> arguments = slots().stream().map(slot -> slots[slot]).toList();
            boolean follows = arguments.stream().anyMatch(Hasher::isBindable);
            return hasher.name(follows ? Hasher.Sort.NAMED : Hasher.Sort.LOOSE, role, arguments);
        }

        @Override
        public List<Integer> slots() {
            return expression.slots();
        }
    }

    /** NULL if an argument is. */
    record Invented(Hasher.Sort sort, long role, List<Formula> arguments) implements Formula {
        @Override
        public Value evaluate(Value[] slots, Hasher hasher) {
            List<Value> values = arguments.stream()
                    .map(argument -> argument.evaluate(slots, hasher))
                    .toList();
            return values.contains(Value.NULL) ? Value.NULL : hasher.name(sort, role, values);
        }

        @Override
        public List<Integer> slots() {
            return slotsOf(arguments);
        }
    }

    /** An id that is invented from another id on a cycle. */
    record Rooted(long role, long family, int slot) implements Formula {
        @Override
        public Value evaluate(Value[] slots, Hasher hasher) {
            return hasher.rooted(role, family, slots[slot]);
        }

        @Override
        public List<Integer> slots() {
            return List.of(slot);
        }
    }

    static Formula copy(int slot, Type type) {
        return new Computed(new Expression.Variable(slot), type, 0);
    }

    /** The placeholder of one cell, which is the same whichever mapping leaves that cell unknown. */
    static Invented ofCell(PeerTable table, int column, List<Formula> key, boolean isShared) {
        boolean links = isShared
                || table.table().foreignKeys().stream()
                        .anyMatch(reference -> reference.columns().contains(column));
        return new Invented(links ? Hasher.Sort.LINKED : Hasher.Sort.LOOSE, table.role(column), key);
    }

    static List<Integer> slotsOf(List<Formula> formulas) {
        return formulas.stream()
                .flatMap(formula -> formula.slots().stream())
                .distinct()
                .toList();
    }
}
