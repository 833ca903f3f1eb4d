package org.crosswalk.model.value;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A term of a mapping or a CHECK. In a mapping a slot is a variable; in a CHECK it is a column's position. */
public sealed interface Expression permits Expression.Literal, Expression.Variable, Call, Case, Cast, Junction {
    /**
     * The value under SQL's rules. A result that depends on a placeholder is that placeholder (the first one met), so a
     * condition is true, false or unknown, and unknown is either NULL or a placeholder.
     *
     * @throws ValueException if the value cannot be computed
     */
    Value evaluate(Value[] slots);

    /** The expressions directly inside it, from left to right. */
    List<Expression> operands();

    /** The same, with each slot in another place. */
    default Expression moved(IntUnaryOperator places) {
        List<Expression> inner =
                operands().stream().map(operand -> operand.moved(places)).toList();
        return switch (this) {
            case Literal _ -> this;
            case Variable(int slot) -> new Variable(places.applyAsInt(slot));
            case Call call -> new Call(call.operator(), inner);
            case Cast cast -> new Cast(inner.getFirst(), cast.type());
            case Junction junction -> new Junction(junction.decisive(), inner);
            case Case choice ->
                new Case(
                        IntStream.range(0, choice.branches().size())
                                .mapToObj(i -> new Case.Branch(inner.get(2 * i), inner.get(2 * i + 1)))
                                .toList(),
                        inner.getLast());
        };
    }

    /** The slots that it reads, each once, from left to right. */
    default List<Integer> slots() {
        Set<Integer> slots = new LinkedHashSet<>();
        for (Expression operand : operands()) {
            slots.addAll(operand.slots());
        }
        return List.copyOf(slots);
    }

    record Literal(Value value) implements Expression {
        @Override
        public Value evaluate(Value[] slots) {
            return value;
        }

        @Override
        public List<Expression> operands() {
            return List.of();
        }
    }

    record Variable(int slot) implements Expression {
        @Override
        public Value evaluate(Value[] slots) {
            return slots[slot];
        }

        @Override
        public List<Expression> operands() {
            return List.of();
        }

        @Override
        public List<Integer> slots() {
            return List.of(slot);
        }
    }
}
