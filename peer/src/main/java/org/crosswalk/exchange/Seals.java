package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Which transactions are known to be sealed: all that they caused has been taken in, or is claimed. Origins seal in order. */
public final class Seals {
    private final List<Stamp> latest = new ArrayList<>();
    /** By origin. Every test of a gate asks for some. */
    private final TokenMap positions = new TokenMap(8);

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
        int position = positions.get(origin);
        return position == TokenMap.ABSENT ? 0 : latest.get(position).clock();
    }

    public List<Stamp> all() {
        return List.copyOf(latest);
    }

    /** Notes that an origin has sealed everything up to this stamp, and returns whether that is news. */
    public boolean advance(Stamp last) {
        boolean isNews = !has(last);
        if (isNews && positions.get(last.origin()) == TokenMap.ABSENT) {
            positions.put(last.origin(), latest.size());
            latest.add(last);
        } else if (isNews) {
            latest.set(positions.get(last.origin()), last);
        }
        return isNews;
    }

    public Seals copy() {
        Seals copy = new Seals(isConnected);
        latest.forEach(copy::advance);
        return copy;
    }
}
