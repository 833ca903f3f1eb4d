package org.crosswalk.value;

import java.util.List;

/** A term of a mapping or a CHECK. In a mapping a slot is a variable; in a CHECK it is a column's position. */
public sealed interface Expression {
    /**
     * The value under SQL's rules. A condition gives a boolean, or NULL where SQL says unknown; a comparison with a
     * placeholder is unknown. Any other value computed from a placeholder is a placeholder too: the first one met.
     *
     * @throws ValueException if the value cannot be computed
     */
    Value evaluate(Value[] slots);

    /** The slots that it reads, each once, from left to right. */
    List<Integer> slots();

    record Literal(Value value) implements Expression {
        @Override
        public Value evaluate(Value[] slots) {
            return value;
        }

        @Override
        public List<Integer> slots() {
            return List.of();
        }
    }

    record Variable(int slot) implements Expression {
        @Override
        public Value evaluate(Value[] slots) {
            return slots[slot];
        }

        @Override
        public List<Integer> slots() {
            return List.of(slot);
        }
    }
}
