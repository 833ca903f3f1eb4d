package org.crosswalk.core.deposits;

import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Deposits of formats 4 to 9. Their keepers cannot convert them, so they keep them as they are, under the stamps of their transactions. */
public final class OldDeposits {
    private static final int OF_FORMAT_FOUR = 1;
    private static final int IV_BYTES = 12;
    private static final int TAG_BITS = 128;

    /** One transaction of this peer's old log. It begins with its clock. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Page(boolean isOfFormatFour, byte[] bytes) {
        public static Page read(byte[] record) {
            Decoder in = new Decoder(record);
            return new Page(in.flag(), in.bytes());
        }

        public long clock() {
            return new Decoder(bytes).fixed64();
        }

        /** The first that comes stays, since a keeper may have it in an earlier format than its origin had. */
        public void keep(Batch batch) {
            if (batch.get(key(clock())) == null) {
                batch.put(key(clock()), new Encoder().flag(isOfFormatFour).bytes(bytes));
            }
        }
    }

    private OldDeposits() {}

    public static Encoder key(long clock) {
        return Space.OLD_PAGE.key().fixed64(clock);
    }

    public static void keepFor(Tau stamp, byte[] encrypted, Batch batch) {
        new KeptEntries(batch).put(stamp, encrypted);
    }

    /** Nothing if it is no such deposit of this peer's. One is a byte for its format, an initialisation vector, and AES-GCM. */
    static Optional<Page> open(byte[] peerKey, byte[] encrypted) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    new SecretKeySpec(peerKey, "AES"),
                    new GCMParameterSpec(TAG_BITS, encrypted, 1, IV_BYTES));
            cipher.updateAAD(encrypted, 0, 1);
            byte[] page = cipher.doFinal(encrypted, 1 + IV_BYTES, encrypted.length - 1 - IV_BYTES);
            return Optional.of(new Page(encrypted[0] == OF_FORMAT_FOUR, page));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
