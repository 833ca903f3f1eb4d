package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Which transactions are known to be sealed: all that they caused has been taken in, or is claimed. Origins seal in order. */
public final class Seals {
    private final Map<Integer, Long> clocks = new HashMap<>();

    private final IntPredicate isConnected;

    public Seals() {
        this(_ -> true);
    }

    /** No seal can come from an origin that is retired or no longer connected, so all of its transactions count as sealed. */
    public Seals(IntPredicate isConnected) {
        this.isConnected = isConnected;
    }

    public boolean has(Stamp transaction) {
        return transaction.clock() <= clock(transaction.origin()) || !isConnected.test(transaction.origin());
    }

    public long clock(int origin) {
        Long clock = clocks.get(origin);
        return clock == null ? 0 : clock;
    }

    public List<Stamp> all() {
        return clocks.entrySet().stream()
                .map(seal -> new Stamp(seal.getValue(), seal.getKey()))
                .toList();
    }

    /** Notes that an origin has sealed everything up to this stamp, and returns whether that is news. */
    public boolean advance(Stamp last) {
        boolean isNews = !has(last);
        if (isNews) {
            clocks.put(last.origin(), last.clock());
        }
        return isNews;
    }

    public Seals copy() {
        Seals copy = new Seals(isConnected);
        copy.clocks.putAll(clocks);
        return copy;
    }
}
