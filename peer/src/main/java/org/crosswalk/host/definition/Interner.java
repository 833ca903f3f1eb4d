package org.crosswalk.host.definition;

import java.util.HashMap;
import java.util.Map;

/** Keeps one copy of equal immutable things. Every peer holds all mappings, and most of them are much alike. */
final class Interner {
    private final Map<Object, Object> known = new HashMap<>();

    @SuppressWarnings("unchecked") // What is stored under a key is that key.
    <T> T intern(T thing) {
        return (T) known.computeIfAbsent(thing, _ -> thing);
    }
}
