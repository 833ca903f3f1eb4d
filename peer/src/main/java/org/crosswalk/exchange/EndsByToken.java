package org.crosswalk.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row's ends by their tokens. Whole witnesses are looked up in it and most tokens miss, so a miss must not box or follow a pointer. */
final class EndsByToken {
    private long[] tokens = {};
    private @Nullable Ends[] ends = {};
    private int count;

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
            ends[slot] = of(end.token).plus(end);
            tokens[slot] = end.token;
        }
    }

    /** In the order of the list. */
    Ends of(long token) {
        Ends found = ends[slot(token)];
        return found == null ? Ends.NONE : found;
    }

    private int slot(long token) {
        int mask = tokens.length - 1;
        int slot = (int) ((token * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) & mask;
        while (ends[slot] != null && tokens[slot] != token) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
