package org.crosswalk.meaning;

import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Identities are hashes of 64 bits. A placeholder that can be resolved is a pointer: an identity, and the family of its table. */
public final class Ids {
    /** What a column that has no pointer is looked up by. Nothing is ever there. */
    public static final Value NONE = new Value.Int(0);

    private Ids() {}

    public static long mix(long a, long b) {
        long hash = (a ^ a >>> 31) * 0x9E3779B97F4A7C15L + b;
        hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
        return hash ^ hash >>> 31;
    }

    static long mix(long a, Value value) {
        return mix(a, Rel.hash(new Encoder().value(value).toBytes()));
    }

    /** The key of the items that go by an identity. */
    public static Value[] key(long id) {
        return new Value[] {new Value.Int(id)};
    }

    public static long idOf(Value[] key) {
        return ((Value.Int) key[0]).value();
    }

    /** A placeholder that only a value in its own cell replaces. */
    static Value blank(long id) {
        return new Value.Placeholder(id, mix(id, -1));
    }

    public static boolean isBlank(Value value) {
        return pointee(value, -1) != 0;
    }

    static Value pointer(long id, int family) {
        return new Value.Placeholder(id, mix(id, family));
    }

    /** The identity that a value points to in this family, or 0. */
    static long pointee(Value value, int family) {
        return value instanceof Value.Placeholder(long id, long check) && check == mix(id, family) ? id : 0;
    }
}
