package org.crosswalk.core.program;

import java.util.BitSet;
import java.util.List;

/**
 * The cycles that find new rows, as {@link RecursionFinder} tells them.
 *
 * @param fed for each table those that any mapping which reads it leads to
 */
public record Recursion(Inventions inventions, BitSet deducing, BitSet paced, BitSet around, List<BitSet> fed) {
    boolean exists() {
        return !deducing.isEmpty();
    }

    public boolean deduces(int head) {
        return deducing.get(head);
    }

    /** Such a head is stepped in every round, also towards another peer, and may change its mind any number of times. */
    public boolean paces(int head) {
        return paced.get(head);
    }

    /** Whether this table is on any cycle with a deduction. */
    public boolean isAround(int table) {
        return around.get(table);
    }

    /** Whether a row of the one table can lead to a row of the other. */
    boolean feeds(int from, int to) {
        return fed.get(from).get(to);
    }
}
