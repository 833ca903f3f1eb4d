package org.crosswalk.core.ciphers;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** The hashes of values that leave a peer in their place. */
public final class Tags {
    /** 128 bits, on which all peers agree. */
    public record Name(long high, long low) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Parts(byte[] bytes) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Parts parts && Arrays.equals(bytes, parts.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    private final RecentHashes<Parts, Name> shared;
    private final HashFunction own;

    public Tags(byte[] networkKey, byte[] peerKey) {
        KeyedHash hmac = new KeyedHash(networkKey, "tags");
        shared = new RecentHashes<>(parts -> {
            Decoder hash = new Decoder(hmac.of(parts.bytes));
            return new Name(hash.fixed64(), hash.fixed64());
        });
        ByteBuffer key = ByteBuffer.wrap(KeyedHash.deriveKey(peerKey, "own tags"));
        own = Hashing.sipHash24(key.getLong(), key.getLong());
    }

    /** Under the network's key. So any peer can test a guess of the parts, and learns no more. */
    public Name shared(Encoder parts) {
        return shared.of(new Parts(parts.toBytes()));
    }

    /** Under this peer's key, for what no other peer has to compute. They can tell only which are equal. */
    public long own(Encoder parts) {
        return own.hashBytes(parts.toBytes()).asLong();
    }
}
