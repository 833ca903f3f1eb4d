package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.Set;

/**
 * For each origin, the clock up to which its transactions are <em>stable</em>: complete everywhere, as is all that they rely
 * on. Every reader shows those by the time it hears of anything later, so nothing needs them and nobody relies on them.
 */
public final class Marks {
    public static final Stamp[] NO_NEEDS = {};

    private final int[] origins;
    private final long[] clocks;

    /** Any other origin is retired or out of reach, so nothing of it is awaited. */
    public Marks(Set<Integer> origins) {
        this.origins = origins.stream().mapToInt(Integer::intValue).sorted().toArray();
        clocks = new long[this.origins.length];
    }

    private Marks(int[] origins, long[] clocks) {
        this.origins = origins;
        this.clocks = clocks;
    }

    public Marks copy() {
        return new Marks(origins, clocks.clone());
    }

    public int size() {
        return origins.length;
    }

    /** Negative for an origin that it does not have. */
    public int indexOf(int origin) {
        return Arrays.binarySearch(origins, origin);
    }

    public int origin(int index) {
        return origins[index];
    }

    public long clock(int index) {
        return clocks[index];
    }

    public void advance(int index, long clock) {
        clocks[index] = clock;
    }

    public boolean isStable(Stamp transaction) {
        int index = indexOf(transaction.origin());
        return index < 0 || transaction.clock() <= clocks[index];
    }

    boolean areStable(Stamp[] needs) {
        for (Stamp need : needs) {
            if (!isStable(need)) {
                return false;
            }
        }
        return true;
    }

    /** The first needs, and those of the second that are unstable. No array is ever changed. */
    Stamp[] union(Stamp[] needs, Stamp[] more) {
        Stamp[] all = needs;
        for (Stamp need : more) {
            if (!contains(all, need) && !isStable(need)) {
                all = Arrays.copyOf(all, all.length + 1);
                all[all.length - 1] = need;
            }
        }
        return all;
    }

    /** The same for needs that are known to be unstable. */
    static Stamp[] joined(Stamp[] needs, Stamp[] more) {
        Stamp[] all = needs.length == 0 ? more : needs;
        for (int i = 0; needs.length > 0 && i < more.length; i++) {
            if (!contains(all, more[i])) {
                all = Arrays.copyOf(all, all.length + 1);
                all[all.length - 1] = more[i];
            }
        }
        return all;
    }

    /** The first needs, but for those of the second. */
    Stamp[] without(Stamp[] needs, Stamp[] others) {
        Stamp[] all = union(others, needs);
        return Arrays.copyOfRange(all, others.length, all.length);
    }

    /** Whether a reader who shows all of the second shows all of the first. */
    boolean areAmong(Stamp[] needs, Stamp[] others) {
        for (Stamp need : needs) {
            if (!contains(others, need) && !isStable(need)) {
                return false;
            }
        }
        return true;
    }

    static boolean contains(Stamp[] needs, Stamp need) {
        for (Stamp each : needs) {
            if (each.equals(need)) {
                return true;
            }
        }
        return false;
    }
}
