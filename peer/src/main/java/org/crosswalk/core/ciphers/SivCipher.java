package org.crosswalk.core.ciphers;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.core.store.Encoder;

/**
 * Deterministic authenticated encryption with a synthetic initialisation vector: an HMAC of the context and the text is both the
 * vector of AES-CTR and the proof of authenticity. So it needs no nonce that a restored disk could repeat. It shows the length of a
 * text, and which texts are equal.
 */
public final class SivCipher {
    private static final int BLOCK_BYTES = 16;
    /** The rest of the block counts the text's blocks. */
    private static final int VECTOR_BYTES = 12;

    private final KeyedHash vectors;
    private final SecretKeySpec key;
    private final Cipher aes;

    public SivCipher(byte[] masterKey, String use) {
        vectors = new KeyedHash(masterKey, use + ", vectors");
        key = new SecretKeySpec(KeyedHash.deriveKey(masterKey, use + ", cipher"), "AES");
        try {
            aes = Cipher.getInstance("AES/CTR/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM has AES-CTR", e);
        }
    }

    /** The result opens only in the same context, which it does not contain. */
    public byte[] encrypt(byte[] context, byte[] text) {
        byte[] vector = vector(context, text);
        return new Encoder(VECTOR_BYTES + text.length)
                .raw(vector)
                .raw(crypt(vector, text, 0))
                .toBytes();
    }

    /** Empty if it is damaged, or is of another key or context. */
    public Optional<byte[]> decrypt(byte[] context, byte[] encrypted) {
        if (encrypted.length < VECTOR_BYTES) {
            return Optional.empty();
        }
        byte[] vector = Arrays.copyOf(encrypted, VECTOR_BYTES);
        byte[] text = crypt(vector, encrypted, VECTOR_BYTES);
        return MessageDigest.isEqual(vector, vector(context, text)) ? Optional.of(text) : Optional.empty();
    }

    private byte[] vector(byte[] context, byte[] text) {
        return Arrays.copyOf(vectors.of(new Encoder().bytes(context).toBytes(), text), VECTOR_BYTES);
    }

    private byte[] crypt(byte[] vector, byte[] input, int start) {
        try {
            aes.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(Arrays.copyOf(vector, BLOCK_BYTES)));
            return aes.doFinal(input, start, input.length - start);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-CTR takes any input", e);
        }
    }
}
