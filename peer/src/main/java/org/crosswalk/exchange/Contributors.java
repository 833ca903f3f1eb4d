package org.crosswalk.exchange;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;
import java.util.SortedSet;

/**
 * Who has had a part in a fact, besides its source.
 *
 * @param transactions the sources of the other cells that its value was computed from. It is held with each
 * @param suspects the origins of all other cells that its rules have read, as far as any peer distrusts them. It is distrusted with each
 */
public record Contributors(SortedSet<Stamp> transactions, SortedSet<Integer> suspects) {
    public static final Contributors NONE = new Contributors(ImmutableSortedSet.of(), ImmutableSortedSet.of());

    public static Contributors of(Set<Stamp> transactions, Set<Integer> suspects) {
        return transactions.isEmpty() && suspects.isEmpty()
                ? NONE
                : new Contributors(ImmutableSortedSet.copyOf(transactions), ImmutableSortedSet.copyOf(suspects));
    }

    /** The suspect of what {@linkplain org.crosswalk.plan.Rule#standsIn stands in} for a peer's row. That peer alone distrusts it. */
    public static int keptFrom(int peer) {
        return ~peer;
    }

    boolean isEmpty() {
        return transactions.isEmpty() && suspects.isEmpty();
    }

    /** Whether the value was computed from a later edit than this one, whose author therefore cannot have seen it. */
    public boolean hasOneAfter(Stamp transaction) {
        return !transactions.isEmpty() && transaction.isBefore(transactions.last());
    }

    Contributors plus(Contributors more) {
        if (isEmpty() || more.isEmpty()) {
            return isEmpty() ? more : this;
        }
        return of(Sets.union(transactions, more.transactions), Sets.union(suspects, more.suspects));
    }

    /** Makes a token tell them apart. */
    long mixedInto(long hash) {
        long mixed = hash;
        for (Stamp transaction : transactions) {
            mixed = Tokens.mix(mixed, transaction);
        }
        for (int suspect : suspects) {
            mixed = Tokens.mix(mixed, suspect);
        }
        return mixed;
    }

    // Most are the one empty object.
    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Contributors those
                        && transactions.equals(those.transactions)
                        && suspects.equals(those.suspects));
    }

    @Override
    public int hashCode() {
        return 31 * transactions.hashCode() + suspects.hashCode();
    }
}
