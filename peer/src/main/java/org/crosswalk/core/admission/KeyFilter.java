package org.crosswalk.core.admission;

import java.util.BitSet;

/** Tells of most keys that they were never added, in a fixed amount of memory. That spares a look into the store. */
public final class KeyFilter {
    private static final int USUAL_BITS = 22;

    private final int hashBits;

    private BitSet bits = new BitSet();

    public KeyFilter() {
        this(USUAL_BITS);
    }

    /** It tells keys apart by so many bits of their hashes. */
    public KeyFilter(int hashBits) {
        this.hashBits = hashBits;
    }

    public void add(long hash) {
        bits.set(bit(hash));
    }

    public boolean mayHave(long hash) {
        return bits.get(bit(hash));
    }

    public KeyFilter copy() {
        KeyFilter copy = new KeyFilter(hashBits);
        copy.bits.or(bits);
        return copy;
    }

    public void clear() {
        bits = new BitSet();
    }

    private int bit(long hash) {
        return (int) ((hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - hashBits));
    }
}
