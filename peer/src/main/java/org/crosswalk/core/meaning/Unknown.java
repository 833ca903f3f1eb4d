package org.crosswalk.core.meaning;

import org.crosswalk.core.ciphers.Tags;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The kinds of placeholder, kept in the lowest bits of the hash. NAMED, SHARED and BLANK have the bits that earlier releases gave them. */
public enum Unknown {
    /** A claim names a row by its UNIQUE values. Readers never see it. */
    CODE(3, 3),
    /** What the receiver's directory makes of a code. The same code can start several, one generation after another. */
    NAMED(2, 3),
    /** It stands for a source row. */
    ID(5, 7),
    /** A foreign key, or a variable that the head uses twice. */
    SHARED(1, 7),
    /** Any other cell. It is never bound. */
    BLANK(0, 7),
    /** It could not be computed, and fits no column. */
    ERROR(4, 7);

    private final long bits;
    private final long mask;

    Unknown(long bits, long mask) {
        this.bits = bits;
        this.mask = mask;
    }

    /** The parts may be values that no mapping selects. */
    Value of(Tags tags, Encoder parts) {
        Tags.Name name = tags.shared(parts);
        return new Value.Placeholder(name.high(), (name.low() & ~mask) | bits);
    }

    /** The placeholder of this kind and generation that has the other's name. */
    Value like(Value other, int generation) {
        Value.Placeholder name = (Value.Placeholder) other;
        return new Value.Placeholder(
                name.high(), (generation == 0 ? name.low() & ~mask : (long) generation << 3) | bits);
    }

    static boolean isFirstOfItsCode(Value value) {
        return NAMED.is(value) && ((Value.Placeholder) value).low() >>> 20 != 0;
    }

    /** With a mark of {@link Inventions}. */
    Value of(Tags tags, Encoder parts, int mark) {
        return like(of(tags, parts), mark);
    }

    /** 0 for a value that has none. */
    static int markOf(Value value) {
        return value instanceof Value.Placeholder unknown && !NAMED.is(value) && unknown.low() >>> 20 == 0
                ? (int) unknown.low() >> 3
                : 0;
    }

    /** It has no name, and so stands for whatever a key shows it to be. */
    public static boolean isNameless(Value value) {
        return SHARED.is(value) || (ID.is(value) && markOf(value) != 0);
    }

    /** What a code stands for while the directory says nothing else. */
    public static Value usual(Value value) {
        return CODE.is(value) ? NAMED.like(value, 0) : value;
    }

    /** A code's usual id, or the code of which this is the usual id. Null for any other value. */
    public static @Nullable Value otherSpelling(Value value) {
        return CODE.is(value) ? usual(value) : isFirstOfItsCode(value) ? CODE.like(value, 0) : null;
    }

    public boolean is(Value value) {
        return value instanceof Value.Placeholder unknown && (unknown.low() & mask) == bits;
    }

    public static boolean canBeBound(Value value) {
        return value instanceof Value.Placeholder unknown && (unknown.low() & 3) != 0;
    }
}
