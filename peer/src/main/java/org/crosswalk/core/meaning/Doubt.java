package org.crosswalk.core.meaning;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an equality from supporting itself through the rows that it merges. When a placeholder loses one of the reasons why it stands for
 * a value, it stands for nothing until they have been the same for some rounds. All that rested on the equality goes in that time, so the reasons that are left are true.
 *
 * @param seen a hash of all its reasons, once it is in doubt
 * @param until the round in which it counts again, or 0 if it has not been doubted in this transaction
 */
record Doubt(int seen, int until) {
    static final Doubt NONE = new Doubt(0, 0);
    private static final int ROUNDS = 3 * Tau.ROUNDS_OF_A_HOP;
    private static final int ROUND_BITS = 11;
    private static final int SEEN_MASK = (1 << 14) - 1;

    /** The strength of a reason, as a binding's cell keeps it: how many supports give the value, and how deep it is. */
    static Tau strength(int supports, int depth) {
        return Tau.stamp(supports, depth);
    }

    /** {@code before} is the binding as it was a round ago, since a reason may come and go within a transaction. */
    Doubt next(State before, State now, int round) {
        if (until == 0 && before.inputs.stream().noneMatch(was -> isWeakened(was, now.statementOf(was.source())))) {
            return this;
        }
        int all = reasons(now).hashCode() & SEEN_MASK;
        return until != 0 && (round > until || all == seen) ? this : new Doubt(all, round + ROUNDS);
    }

    /** A reason that another row gives in the place of the first is a lost one, although the binding reads the same. */
    static boolean haveSameReasons(State one, State other) {
        return hasReasonsOf(one, other) && hasReasonsOf(other, one);
    }

    private static boolean hasReasonsOf(State binding, State other) {
        for (Statement input : other.inputs) {
            if (input.claim().cell(Binding.FOUND) instanceof Cell reason
                    && !(binding.statementOf(input.source()) instanceof Statement same
                            && reason.equals(same.claim().cell(Binding.FOUND)))) {
                return false;
            }
        }
        return true;
    }

    private static List<Cell> reasons(State binding) {
        return binding.inputs.stream()
                .map(input -> input.claim().cell(Binding.FOUND))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingInt(Cell::hashCode))
                .toList();
    }

    private static boolean isWeakened(Statement before, @Nullable Statement now) {
        return before.claim().cell(Binding.FOUND) instanceof Cell was
                && !(now != null
                        && now.claim().cell(Binding.FOUND) instanceof Cell is
                        && is.age().isAtMost(was.age())
                        && is.saw().clock() >= was.saw().clock()
                        && is.saw().origin() <= was.saw().origin());
    }

    /** As {@link Said#lag} keeps it. A binding gives no deductions, and has no other use for that. */
    int asLag() {
        return seen << ROUND_BITS | until;
    }

    static Doubt ofLag(int lag) {
        return new Doubt(lag >> ROUND_BITS, lag & ((1 << ROUND_BITS) - 1));
    }
}
