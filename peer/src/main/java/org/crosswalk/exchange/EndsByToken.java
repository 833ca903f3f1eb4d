package org.crosswalk.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row's ends by their tokens. Whole witnesses are looked up in it and most tokens miss, so a miss must not box or follow a pointer. */
final class EndsByToken {
    private long[] tokens = {};
    private @Nullable Ends[] ends = {};
    private int count;

    static EndsByToken of(List<End> all) {
        EndsByToken index = new EndsByToken();
        index.extend(all);
        return index;
    }

    /** Takes in what a list has gained since the last call. */
    void extend(List<End> all) {
        if (2 * all.size() >= tokens.length) {
            tokens = new long[4 * Integer.highestOneBit(all.size() | 1)];
            ends = new Ends[tokens.length];
            count = 0;
        }
        for (; count < all.size(); count++) {
            End end = all.get(count);
            int slot = slot(end.token);
            ends[slot] = get(end.token).plus(end);
            tokens[slot] = end.token;
        }
    }

    /** In the order of the list. */
    Ends get(long token) {
        Ends found = ends[slot(token)];
        return found == null ? Ends.NONE : found;
    }

    boolean has(long token) {
        return ends[slot(token)] != null;
    }

    private int slot(long token) {
        int mask = tokens.length - 1;
        int slot = Tokens.scatter(token, Integer.numberOfTrailingZeros(tokens.length));
        while (ends[slot] != null && tokens[slot] != token) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
