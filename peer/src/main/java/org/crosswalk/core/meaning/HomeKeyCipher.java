package org.crosswalk.core.meaning;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.ciphers.RecentHashes;
import org.crosswalk.core.ciphers.SivCipher;
import org.crosswalk.core.ciphers.Tags;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/**
 * Hides the key of a {@link Home} that no mapping has selected. A sealed key is three values: NULL, with which no true key begins; a tag,
 * by which any peer can test it for equality; and the encrypted key, for when a return is addressed to it. A former key is hidden too.
 */
public final class HomeKeyCipher {

    /** The tag is tested only against the one key that a mapping computes for the same row, so 41 bits are plenty. */
    private static final int UNUSED_TAG_BITS = 23;

    private static final int SEALED_WIDTH = 3;

    private final SivCipher own;
    private final RecentHashes<List<Value>, Value> tags;
    /** All children of a parent seal its key. */
    private final RecentHashes<List<Value>, List<Value>> sealed = new RecentHashes<>(this::encrypt);

    HomeKeyCipher(Tags all, byte[] peerKey) {
        tags = new RecentHashes<>(
                key -> new Value.Int(all.shared(new Encoder().tuple(key)).high() >> UNUSED_TAG_BITS));
        own = new SivCipher(peerKey, "keys of homes");
    }

    public static boolean isSealed(List<Value> key) {
        return key.size() >= SEALED_WIDTH
                && key.getFirst() instanceof Value.Null
                && key.get(1) instanceof Value.Int
                && key.get(2) instanceof Value.Text;
    }

    /** For a key of this peer's, which only this peer can open. */
    List<Value> close(List<Value> key) {
        return sealed.of(List.copyOf(key));
    }

    private List<Value> encrypt(List<Value> key) {
        byte[] encrypted = own.encrypt(Batch.NOTHING, new Encoder().tuple(key).toBytes());
        return List.of(
                Value.NULL,
                tag(usual(key)),
                new Value.Text(Base64.getEncoder().withoutPadding().encodeToString(encrypted)));
    }

    /**
     * For a key that a corrected row is stored under. Mappings select its columns, but may never have selected these values. A tag of each follows,
     * so that others can still tell which of them a correction changes.
     */
    List<Value> closeFormer(List<Value> key) {
        return Stream.concat(close(key).stream(), key.stream().map(this::tagOfPart))
                .toList();
    }

    /** Whether {@link #hasAt} can tell anything of a home's key. */
    static boolean hasParts(List<Value> homes) {
        return !isSealed(homes) || isFormer(homes);
    }

    /** Whether it is of {@link #closeFormer}. */
    static boolean isFormer(List<Value> homes) {
        return isSealed(homes) && homes.size() > SEALED_WIDTH;
    }

    /** Whether a home's key is known to have this value in one place. */
    boolean hasAt(List<Value> homes, int place, Value value) {
        return isSealed(homes)
                ? isFormer(homes) && homes.get(SEALED_WIDTH + place).equals(tagOfPart(value))
                : Unknown.usual(homes.get(place)).equals(Unknown.usual(value));
    }

    /** Whether it is known to have this value in any place. */
    boolean contains(List<Value> homes, Value value) {
        return isSealed(homes)
                ? homes.subList(SEALED_WIDTH, homes.size()).contains(tagOfPart(value))
                : homes.contains(value);
    }

    private Value tagOfPart(Value part) {
        return tag(List.of(Unknown.usual(part)));
    }

    /** One that is not this peer's stays sealed, and so finds no row. */
    List<Value> open(List<Value> key) {
        if (!isSealed(key)) {
            return key;
        }
        String text = ((Value.Text) key.get(2)).value();
        return own.decrypt(Batch.NOTHING, Base64.getDecoder().decode(text))
                .map(bytes -> new Decoder(bytes).tuple())
                .orElse(key);
    }

    /** Whether a home's key, sealed or not, is this one. */
    boolean matches(List<Value> homes, List<Value> key) {
        return isSealed(homes) ? homes.get(1).equals(tag(key)) : usual(homes).equals(key);
    }

    /** The same for a key and for its sealed forms. */
    Value tagOf(List<Value> key) {
        return isSealed(key) ? key.get(1) : tag(usual(key));
    }

    private static List<Value> usual(List<Value> key) {
        for (int i = 0; i < key.size(); i++) {
            if (Unknown.CODE.is(key.get(i))) {
                return key.stream().map(Unknown::usual).toList();
            }
        }
        return key;
    }

    private Value tag(List<Value> key) {
        return tags.of(List.copyOf(key));
    }
}
