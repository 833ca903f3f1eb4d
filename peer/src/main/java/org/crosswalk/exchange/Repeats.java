package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** Writes a thing in full the first time, and as one byte while it is among the latest. */
final class Repeats<T> {
    private static final int WINDOW = 24;

    private final List<T> seen = new ArrayList<>(4);

    /** Refers back to the thing, or returns true if the caller must now write it in full. */
    boolean isNew(T thing, Encoder out) {
        for (int back = 1; back <= Math.min(WINDOW, seen.size()); back++) {
            if (seen.get(seen.size() - back).equals(thing)) {
                out.octet(back);
                return false;
            }
        }
        out.octet(0);
        return seen.add(thing);
    }

    T read(Decoder in, Supplier<T> inFull) {
        int back = in.octet();
        if (back == 0) {
            seen.add(inFull.get());
        }
        return seen.get(seen.size() - Math.max(back, 1));
    }
}
