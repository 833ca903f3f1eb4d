package org.crosswalk.plan;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Names placeholders by keyed hashes, so that every peer invents the same one for the same thing. */
public final class Names {
    /** What a placeholder stands for. It is kept in the two lowest bits of its name. */
    public enum Sort {
        /** Fills one cell and links nothing, so it is never unified: a better value simply beats it. */
        LOOSE,
        /** Links cells or is a key. A better value in any of its cells takes its place in all. */
        LINKED,
        /** The id of the row with certain values. Only the id of a row with those values takes its place. */
        NAMED;

        public static Sort of(Value.Placeholder placeholder) {
            return (placeholder.low() & 2) != 0 ? NAMED : (placeholder.low() & 1) != 0 ? LINKED : LOOSE;
        }
    }

    public static final int NO_TAG = 0;

    private static final long TAGGED = 4;

    private static final int MOST_RECENT = 1_000;

    private final Mac mac;

    /** The cells and heads of a firing, and the rows of a sheet, mostly ask for the same few names. */
    private final Map<ByteBuffer, byte[]> recent = new HashMap<>();

    public Names(byte[] networkKey) {
        try {
            mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(networkKey, mac.getAlgorithm()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA256", e);
        }
    }

    /** Whether this is a placeholder that unification may replace. */
    public static boolean isBindable(Value value) {
        return value instanceof Value.Placeholder placeholder && Sort.of(placeholder) != Sort.LOOSE;
    }

    public Value.Placeholder name(Sort sort, long role, List<Value> arguments) {
        // An id that is named by one real value keeps that value's tag, whatever its role.
        boolean isTagged = sort == Sort.NAMED
                && arguments.size() == 1
                && arguments.getFirst().isReal();
        Decoder hash = hash(isTagged ? 0 : role, arguments);
        return isTagged
                ? sorted(sort, hash.fixed64() ^ role, hash.fixed64() | TAGGED)
                : sorted(sort, hash.fixed64(), hash.fixed64() & ~TAGGED);
    }

    /**
     * A short keyed hash by which peers speak of a value in a key without giving it away. Its two lowest bits tell a real
     * value from an id that is named by that value. Any other placeholder has {@link #NO_TAG}.
     */
    public int tag(Value value) {
        if (value instanceof Value.Placeholder id) {
            return Sort.of(id) == Sort.NAMED && (id.low() & TAGGED) != 0 ? (int) (id.low() >>> 32) | 3 : NO_TAG;
        }
        Decoder hash = hash(0, List.of(value));
        hash.fixed64();
        return ((int) (hash.fixed64() >>> 32) & ~3) | 1;
    }

    public static boolean tagsId(int tag) {
        return (tag & 2) != 0;
    }

    /** The tag of the real value that a tag is about. */
    public static int subjectOf(int tag) {
        return tag & ~2;
    }

    private Decoder hash(long role, List<Value> arguments) {
        if (recent.size() > MOST_RECENT) {
            recent.clear();
        }
        return new Decoder(recent.computeIfAbsent(
                ByteBuffer.wrap(new Encoder().fixed64(role).tuple(arguments).toBytes()),
                bytes -> mac.doFinal(bytes.array())));
    }

    /** The high half names the real value at the root of a chain of inventions, and so stays the same round a cycle. */
    Value.Placeholder rooted(Sort sort, long role, long family, Value argument) {
        Value.Placeholder root =
                argument instanceof Value.Placeholder given ? given : name(sort, family, List.of(argument));
        return sorted(sort, root.high(), role);
    }

    private static Value.Placeholder sorted(Sort sort, long high, long low) {
        return new Value.Placeholder(high, (low & ~3L) | sort.ordinal());
    }
}
