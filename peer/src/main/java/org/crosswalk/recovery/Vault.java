package org.crosswalk.recovery;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.log.Log;
import org.crosswalk.store.Encoder;

/** Encrypts log records with AES-GCM, under a key that is kept with the peer's credentials and not with its data. */
final class Vault {
    private static final int FORMAT = 2;
    private static final int IV_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final SecretKeySpec key;
    private final Cipher cipher;
    /** The random name of this start, which with a count makes each initialisation vector new. */
    private final long run;

    private long count;

    Vault(byte[] peerKey, long run) {
        this.run = run;
        key = new SecretKeySpec(peerKey, "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM has AES-GCM", e);
        }
    }

    Deposit seal(Log.Page page) {
        count++;
        byte[] head = new Encoder()
                .octet(FORMAT)
                .fixed64(run + (count >>> 32))
                .fixed32((int) count)
                .toBytes();
        return new Deposit(
                page.clock(),
                new Encoder()
                        .raw(head)
                        .raw(crypt(Cipher.ENCRYPT_MODE, head, page.bytes(), 0))
                        .toBytes());
    }

    /** Whether its page is of the log of format 4, which its keeper cannot convert. */
    static boolean isOfFormat4(byte[] sealed) {
        return sealed[0] == 1;
    }

    /** @throws IllegalArgumentException if it is damaged, or was sealed under another key */
    byte[] open(byte[] sealed) {
        return crypt(Cipher.DECRYPT_MODE, sealed, sealed, 1 + IV_BYTES);
    }

    private byte[] crypt(int mode, byte[] head, byte[] text, int start) {
        try {
            cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, head, 1, IV_BYTES));
            cipher.updateAAD(head, 0, 1);
            return cipher.doFinal(text, start, text.length - start);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("a deposit does not open with this peer's key", e);
        }
    }
}
