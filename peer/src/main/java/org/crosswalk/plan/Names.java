package org.crosswalk.plan;

import java.security.GeneralSecurityException;
import java.util.List;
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

    private final Mac mac;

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
        Decoder hash = new Decoder(
                mac.doFinal(new Encoder().fixed64(role).tuple(arguments).toBytes()));
        return sorted(sort, hash.fixed64(), hash.fixed64());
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
