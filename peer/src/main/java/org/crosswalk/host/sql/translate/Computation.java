package org.crosswalk.host.sql.translate;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.function.Function;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** A function that SQLite calls back for, because its own is inexact or would take a placeholder for a value. */
public record Computation(List<SqlType> parameters, Function<Value[], Value> body) {
    /** A derived placeholder ends in these 48 bits, so that a client can tell it from one that may get a value. */
    private static final long MARK = 0xc0de_7a11_d1e5L;

    private static final long MARKED_BITS = (1L << 48) - 1;

    public static boolean isDerived(Value value) {
        return value instanceof Value.Placeholder placeholder && (placeholder.low() & MARKED_BITS) == MARK;
    }

    /** Gives NULL for any NULL, and else a placeholder for any placeholder. */
    static Function<Value[], Value> strict(String name, Function<Value[], Value> onRealValues) {
        return arguments -> {
            boolean unknown = false;
            for (Value argument : arguments) {
                if (argument instanceof Value.Null) {
                    return argument;
                }
                unknown |= argument instanceof Value.Placeholder;
            }
            return unknown ? derived(name, arguments) : onRealValues.apply(arguments);
        };
    }

    /** A placeholder of its own for each computation, so that {@code g + 1} equals {@code g + 1} but not {@code g}. */
    static Value derived(String name, Value[] arguments) {
        HashStream128 stream = Hashing.murmur3_128().hashStream().putString(name);
        for (Value argument : arguments) {
            stream.putBoolean(argument.isReal()).putString(Values.plain(argument));
        }
        HashValue128 hash = stream.get();
        return new Value.Placeholder(
                hash.getMostSignificantBits(), (hash.getLeastSignificantBits() & ~MARKED_BITS) | MARK);
    }
}
