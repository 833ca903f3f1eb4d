package org.crosswalk.core.oldnames;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/** Makes a placeholder from a role and some values, by a hash under the network's key. */
final class Hasher {
    /** It is kept in the two lowest bits of a name. */
    enum Sort {
        /** Fills one cell, and links nothing. */
        LOOSE(0),
        /** Links cells, or is a key. */
        LINKED(1),
        /** The id of the row with certain values. */
        NAMED(2);

        private final int bits;

        Sort(int bits) {
            this.bits = bits;
        }
    }

    private static final long BY_ONE_REAL_VALUE = 4;
    private static final int MOST_RECENT = 1_000;

    private final HashFunction hmac;

    /** The heads of a match mostly ask for the same few names. */
    private final Map<ByteBuffer, byte[]> recent = new HashMap<>();

    Hasher(byte[] networkKey) {
        hmac = Hashing.hmacSha256(networkKey);
    }

    /** An id that is named by one real value has the same lower half in every role. */
    Value.Placeholder name(Sort sort, long role, List<Value> arguments) {
        if (sort == Sort.NAMED && arguments.size() == 1 && arguments.getFirst().isReal()) {
            Decoder hash = hash(0, arguments);
            return sorted(sort, hash.fixed64() ^ role, hash.fixed64() | BY_ONE_REAL_VALUE);
        }
        Decoder hash = hash(role, arguments);
        return sorted(sort, hash.fixed64(), hash.fixed64() & ~BY_ONE_REAL_VALUE);
    }

    /** The upper half names the real value at the root of a chain of inventions, and so stays the same round a cycle. */
    Value.Placeholder rooted(long role, long family, Value argument) {
        Value.Placeholder root =
                argument instanceof Value.Placeholder given ? given : name(Sort.LINKED, family, List.of(argument));
        return sorted(Sort.LINKED, root.high(), role);
    }

    private Decoder hash(long role, List<Value> arguments) {
        if (recent.size() > MOST_RECENT) {
            recent.clear();
        }
        byte[] bytes = new Encoder().fixed64(role).tuple(arguments).toBytes();
        return new Decoder(recent.computeIfAbsent(
                ByteBuffer.wrap(bytes), _ -> hmac.hashBytes(bytes).asBytes()));
    }

    static boolean isBindable(Value value) {
        return value instanceof Value.Placeholder placeholder && (placeholder.low() & 3) != 0;
    }

    private static Value.Placeholder sorted(Sort sort, long high, long low) {
        return new Value.Placeholder(high, (low & ~3L) | sort.bits);
    }
}
