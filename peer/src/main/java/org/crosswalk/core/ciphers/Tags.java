package org.crosswalk.core.ciphers;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/** The hashes of values that leave a peer in their place. */
public final class Tags {
    /** 128 bits, on which all peers agree. */
    public record Name(long high, long low) {}

    private record Known(byte[] parts, Name name) {}

    private static final int MOST_KNOWN = 256;

    private final KeyedHash shared;
    private final HashFunction own;
    /** A speaker is stepped several times in a row, and an HMAC takes two microseconds with the first compiler. */
    private final @Nullable Known[] known = new Known[MOST_KNOWN];

    public Tags(byte[] networkKey, byte[] peerKey) {
        shared = new KeyedHash(networkKey, "tags");
        ByteBuffer key = ByteBuffer.wrap(KeyedHash.deriveKey(peerKey, "own tags"));
        own = Hashing.sipHash24(key.getLong(), key.getLong());
    }

    /** Under the network's key. So any peer can test a guess of the parts, and learns no more. */
    public Name shared(Encoder parts) {
        byte[] bytes = parts.toBytes();
        int slot = Math.floorMod(Arrays.hashCode(bytes), MOST_KNOWN);
        if (known[slot] instanceof Known recent && Arrays.equals(recent.parts, bytes)) {
            return recent.name;
        }
        ByteBuffer hash = ByteBuffer.wrap(shared.of(bytes));
        Name name = new Name(hash.getLong(), hash.getLong());
        known[slot] = new Known(bytes, name);
        return name;
    }

    /** Under this peer's key, for what no other peer has to compute. They can tell only which are equal. */
    public long own(Encoder parts) {
        return own.hashBytes(parts.toBytes()).asLong();
    }
}
