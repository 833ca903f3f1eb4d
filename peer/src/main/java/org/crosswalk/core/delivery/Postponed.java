package org.crosswalk.core.delivery;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Work that waits for a while, so that all that happens to one thing meanwhile is done at once. */
final class Postponed<T> {
    /** With more than these, the oldest do not wait. */
    private static final int MOST = 20_000;

    /** The time to wait may have become shorter. */
    private static final long LOOK_EVERY_MS = 2_000;

    private final SequencedMap<T, Long> sinceMs = new LinkedHashMap<>();

    boolean isEmpty() {
        return sinceMs.isEmpty();
    }

    /** One that waits already keeps its place. */
    void add(T thing, long nowMs) {
        sinceMs.putIfAbsent(thing, nowMs);
    }

    void remove(T thing) {
        sinceMs.remove(thing);
    }

    /** Gives those that have waited for so long. Returns when to look again. */
    long takeDue(long nowMs, long waitMs, Consumer<T> taker) {
        while (sinceMs.firstEntry() instanceof Map.Entry<T, Long> first) {
            if (nowMs < first.getValue() + waitMs && sinceMs.size() <= MOST) {
                return Math.min(first.getValue() + waitMs, nowMs + LOOK_EVERY_MS);
            }
            sinceMs.remove(first.getKey());
            taker.accept(first.getKey());
        }
        return Long.MAX_VALUE;
    }
}
