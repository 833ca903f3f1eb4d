package org.crosswalk.core.oldnames;

import java.util.List;
import org.crosswalk.core.ciphers.KeyedHash;
import org.crosswalk.core.ciphers.RecentHashes;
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

    private record Question(long role, List<Value> arguments) {}

    /** The heads of a match mostly ask for the same few names. */
    private final RecentHashes<Question, Value.Placeholder> hashes;

    Hasher(byte[] networkKey) {
        KeyedHash hmac = new KeyedHash(networkKey);
        hashes = new RecentHashes<>(question -> {
            Decoder hash = new Decoder(hmac.of(new Encoder()
                    .fixed64(question.role)
                    .tuple(question.arguments)
                    .toBytes()));
            return new Value.Placeholder(hash.fixed64(), hash.fixed64());
        });
    }

    /** An id that is named by one real value has the same lower half in every role. */
    Value.Placeholder name(Sort sort, long role, List<Value> arguments) {
        if (sort == Sort.NAMED && arguments.size() == 1 && arguments.getFirst().isReal()) {
            Value.Placeholder hash = hash(0, arguments);
            return sorted(sort, hash.high() ^ role, hash.low() | BY_ONE_REAL_VALUE);
        }
        Value.Placeholder hash = hash(role, arguments);
        return sorted(sort, hash.high(), hash.low() & ~BY_ONE_REAL_VALUE);
    }

    /** The upper half names the real value at the root of a chain of inventions, and so stays the same round a cycle. */
    Value.Placeholder rooted(long role, long family, Value argument) {
        Value.Placeholder root =
                argument instanceof Value.Placeholder given ? given : name(Sort.LINKED, family, List.of(argument));
        return sorted(Sort.LINKED, root.high(), role);
    }

    private Value.Placeholder hash(long role, List<Value> arguments) {
        return hashes.of(new Question(role, List.copyOf(arguments)));
    }

    static boolean isBindable(Value value) {
        return value instanceof Value.Placeholder placeholder && (placeholder.low() & 3) != 0;
    }

    private static Value.Placeholder sorted(Sort sort, long high, long low) {
        return new Value.Placeholder(high, (low & ~3L) | sort.bits);
    }
}
