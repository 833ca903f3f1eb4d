package org.crosswalk.core.ciphers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA-256 under the key of one use. */
public final class KeyedHash {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    public KeyedHash(byte[] masterKey, String use) {
        this(deriveKey(masterKey, use));
    }

    /** Under this very key, as the releases up to format 9 named placeholders. */
    public KeyedHash(byte[] key) {
        mac = newMac(key);
    }

    /** 32 bytes that tell nothing of the master key, or of the key of another use. */
    public static byte[] deriveKey(byte[] masterKey, String use) {
        return newMac(masterKey).doFinal(use.getBytes(UTF_8));
    }

    private static Mac newMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM has " + ALGORITHM, e);
        }
    }

    /** The 32 bytes of the hash of these parts, run together. */
    public byte[] of(byte[]... parts) {
        for (byte[] part : parts) {
            mac.update(part);
        }
        return mac.doFinal();
    }
}
