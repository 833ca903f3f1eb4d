package org.crosswalk.core.delivery;

import java.util.BitSet;
import org.crosswalk.model.value.Tau;

/** The last few thousand waves that a link's messages have named, and by chance some others. Its size is fixed. */
final class RecentWaves {
    private static final int HASH_BITS = 15;
    private static final int GENERATION = 2_048;

    private BitSet newer = new BitSet(0);
    private BitSet older = new BitSet(0);
    private int inNewer;

    void add(Tau wave) {
        int bit = bit(wave);
        if (!newer.get(bit)) {
            newer.set(bit);
            if (++inNewer == GENERATION) {
                older = newer;
                newer = new BitSet();
                inNewer = 0;
            }
        }
    }

    boolean mayHave(Tau wave) {
        int bit = bit(wave);
        return newer.get(bit) || older.get(bit);
    }

    private static int bit(Tau wave) {
        return (wave.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - HASH_BITS);
    }
}
