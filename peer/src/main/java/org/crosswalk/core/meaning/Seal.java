package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Hides a home's key from all but its own peer. Others can only test it for equality. The hash stands in for a real cipher. */
public record Seal(long networkKey, long peerKey) {
    /** No true key begins with NULL. */
    public static boolean isSealed(List<Value> key) {
        return key.size() == 3
                && key.getFirst() instanceof Value.Null
                && key.get(1) instanceof Value.Int
                && key.get(2) instanceof Value.Text;
    }

    List<Value> close(List<Value> key) {
        long tag = tag(usual(key));
        byte[] bytes = mask(new Encoder().tuple(key).toBytes(), tag);
        return List.of(
                Value.NULL,
                new Value.Int(tag),
                new Value.Text(java.util.Base64.getEncoder().withoutPadding().encodeToString(bytes)));
    }

    /** For a relay that drops a key. The network's key stands in for the public key of the home's peer. */
    List<Value> closeForItsPeer(List<Value> key) {
        if (isSealed(key) || key.stream().noneMatch(Value::isReal)) {
            return key;
        }
        List<Value> closed = new Seal(networkKey, networkKey).close(key);
        return List.of(Value.NULL, closed.get(1), new Value.Text("!" + ((Value.Text) closed.get(2)).value()));
    }

    List<Value> open(List<Value> key) {
        if (!isSealed(key)) {
            return key;
        } else if (key.get(2) instanceof Value.Text(String text) && text.startsWith("!")) {
            return new Seal(networkKey, networkKey)
                    .open(List.of(Value.NULL, key.get(1), new Value.Text(text.substring(1))));
        }
        byte[] bytes = java.util.Base64.getDecoder().decode(((Value.Text) key.get(2)).value());
        return new Decoder(mask(bytes, ((Value.Int) key.get(1)).value())).tuple();
    }

    boolean matches(List<Value> homes, List<Value> key) {
        return isSealed(homes)
                ? ((Value.Int) homes.get(1)).value() == tag(key)
                : usual(homes).equals(key);
    }

    private static List<Value> usual(List<Value> key) {
        for (int i = 0; i < key.size(); i++) {
            if (Unknown.CODE.is(key.get(i))) {
                return key.stream().map(Unknown::usual).toList();
            }
        }
        return key;
    }

    private long tag(List<Value> key) {
        return Rel.hash(new Encoder().fixed64(networkKey).tuple(key).toBytes()) >> 23;
    }

    private byte[] mask(byte[] bytes, long tag) {
        long pad = 0;
        for (int i = 0; i < bytes.length; i++, pad >>= 8) {
            pad = i % 8 == 0
                    ? Rel.hash(new Encoder()
                            .fixed64(peerKey)
                            .fixed64(tag)
                            .number(i)
                            .toBytes())
                    : pad;
            bytes[i] ^= (byte) pad;
        }
        return bytes;
    }
}
