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
 * @param seen a hash of the age of its oldest reason in this transaction, or 0. It tells of one that comes and goes within it. Once in doubt: a hash of all its reasons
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

    /** {@code before} is the binding as the last transaction left it. */
    Doubt next(State before, State now, int round) {
        List<Cell> reasons = reasons(now);
        if (until != 0) {
            int all = reasons.hashCode() & SEEN_MASK;
            return round > until || all == seen ? this : new Doubt(all, round + ROUNDS);
        } else if (seen == 0 && (reasons.isEmpty() || reasons.equals(reasons(before)))) {
            return this;
        }
        int oldest = (int) (reasons.stream()
                                .map(Cell::age)
                                .reduce(Tau.NEVER, Tau::min)
                                .hash()
                        & SEEN_MASK)
                | 1;
        boolean hasLost = (seen != 0 && seen != oldest)
                || before.inputs.stream().anyMatch(was -> isWeakened(was, now.statementOf(was.source())));
        return hasLost ? new Doubt(reasons.hashCode() & SEEN_MASK, round + ROUNDS) : new Doubt(oldest, 0);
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
