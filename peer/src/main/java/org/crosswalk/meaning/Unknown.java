package org.crosswalk.meaning;

import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** The kinds of placeholder, kept in the lowest bits of the hash. */
public enum Unknown {
    /** A claim names a row by its UNIQUE values. Readers never see it. */
    CODE,
    /** What the receiver's directory makes of a code. The same code can start several, one generation after another. */
    NAMED,
    /** It stands for a source row. */
    ID,
    /** A foreign key, or a variable that the head uses twice. */
    SHARED,
    /** Any other cell. It is never bound. */
    BLANK,
    /** It could not be computed, and fits no column. */
    ERROR;

    private static final long KIND_BITS = 7;
    private static final long GENERATION_AND_KIND_BITS = 0xffff;

    Value of(Encoder parts) {
        long high = Rel.hash(parts.toBytes());
        return new Value.Placeholder(high, Rel.hash(parts.octet(1).toBytes()) & ~GENERATION_AND_KIND_BITS | ordinal());
    }

    /** The placeholder of this kind and generation that has the other's name. */
    Value like(Value other, int generation) {
        Value.Placeholder name = (Value.Placeholder) other;
        return new Value.Placeholder(name.high(), name.low() & ~GENERATION_AND_KIND_BITS | (long) generation << 3 | ordinal());
    }

    /** With a mark of {@link Inventions}. */
    Value of(Encoder parts, int mark) {
        return like(of(parts), mark);
    }

    /** 0 for a value that has none. */
    static int markOf(Value value) {
        return value instanceof Value.Placeholder unknown && !NAMED.is(value) ? (int) (unknown.low() & GENERATION_AND_KIND_BITS) >> 3 : 0;
    }

    /** It has no name, and so stands for whatever a key shows it to be. */
    static boolean isNameless(Value value) {
        return SHARED.is(value) || ID.is(value) && markOf(value) != 0;
    }

    /** What a code stands for while the directory says nothing else. */
    public static Value usual(Value value) {
        return CODE.is(value) ? NAMED.like(value, 0) : value;
    }

    public boolean is(Value value) {
        return value instanceof Value.Placeholder unknown && (unknown.low() & KIND_BITS) == ordinal();
    }

    public static boolean canBeBound(Value value) {
        return value instanceof Value.Placeholder unknown && (unknown.low() & KIND_BITS) <= SHARED.ordinal();
    }
}
