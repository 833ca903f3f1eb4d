package org.crosswalk.exchange;

/** A map from tokens or ids to positions that boxes neither. A long history looks up thousands of them for each change. */
final class TokenMap {
    static final int ABSENT = -1;

    private long[] tokens;
    /** One more than each position, so that 0 is a free slot. */
    private int[] slots;

    private int size;

    TokenMap(int expected) {
        tokens = new long[Integer.highestOneBit(expected | 2) * 4];
        slots = new int[tokens.length];
    }

    int get(long token) {
        return slots[find(token)] - 1;
    }

    /** Returns the position that the token had, or {@link #ABSENT}. */
    int put(long token, int position) {
        int slot = find(token);
        int before = slots[slot] - 1;
        tokens[slot] = token;
        slots[slot] = position + 1;
        if (before == ABSENT && 2 * ++size > tokens.length) {
            grow();
        }
        return before;
    }

    private int find(long token) {
        int mask = tokens.length - 1;
        int slot = (int) (token * 0x9e3779b97f4a7c15L >>> 32) & mask;
        while (slots[slot] != 0 && tokens[slot] != token) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void grow() {
        long[] oldTokens = tokens;
        int[] oldSlots = slots;
        tokens = new long[2 * oldTokens.length];
        slots = new int[tokens.length];
        for (int i = 0; i < oldTokens.length; i++) {
            if (oldSlots[i] != 0) {
                int slot = find(oldTokens[i]);
                tokens[slot] = oldTokens[i];
                slots[slot] = oldSlots[i];
            }
        }
    }
}
