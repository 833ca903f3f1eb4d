package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** Writes a thing in full the first time, and from then on as how many new things ago that was. */
final class Repeats<T> {
    /** So many things are compared one by one. */
    private static final int FEW = 8;

    private final List<T> seen = new ArrayList<>(4);
    private final Map<T, Integer> positions = new HashMap<>(0);
    private int last = -1;

    /** Refers back to the thing, or returns true if the caller must now write it in full. */
    boolean isNew(T thing, Encoder out) {
        last = last >= 0 && seen.get(last).equals(thing) ? last : positionOf(thing);
        out.number(seen.size() - last);
        return last == seen.size() && seen.add(thing);
    }

    T read(Decoder in, Supplier<T> inFull) {
        int back = in.integer();
        if (back == 0) {
            seen.add(inFull.get());
        }
        return seen.get(seen.size() - Math.max(back, 1));
    }

    /** Where it is among those seen, or is about to be. */
    private int positionOf(T thing) {
        if (seen.size() < FEW) {
            int position = seen.indexOf(thing);
            return position < 0 ? seen.size() : position;
        }
        for (int i = positions.size(); i < seen.size(); i++) {
            positions.put(seen.get(i), i);
        }
        return positions.getOrDefault(thing, seen.size());
    }
}
