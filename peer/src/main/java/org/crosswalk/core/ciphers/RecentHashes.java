package org.crosswalk.core.ciphers;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers some results of a keyed hash or a cipher. Speakers ask for the same few again and again, and an HMAC takes two microseconds with the first
 * compiler. Each argument has one place, where it takes the place of any other.
 */
public final class RecentHashes<K, V> {
    private record Known<K, V>(int hash, K argument, V result) {}

    private static final int PLACE_BITS = 9;

    private final Function<K, V> function;

    @SuppressWarnings("unchecked")
    private final @Nullable Known<K, V>[] known = (Known<K, V>[]) new Known<?, ?>[1 << PLACE_BITS];

    public RecentHashes(Function<K, V> function) {
        this.function = function;
    }

    /** The argument must not change afterwards. */
    public V of(K argument) {
        int hash = argument.hashCode();
        int place = (hash * 0x9E3779B9) >>> (Integer.SIZE - PLACE_BITS);
        Known<K, V> recent = known[place];
        if (recent == null || recent.hash != hash || !recent.argument.equals(argument)) {
            recent = new Known<>(hash, argument, function.apply(argument));
            known[place] = recent;
        }
        return recent.result;
    }
}
