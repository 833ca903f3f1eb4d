package org.crosswalk.core.ciphers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SivCipherTest {
    private static final byte[] KEY = new byte[32];
    private static final byte[] CONTEXT = {1};
    private static final byte[] TEXT = "Ada has a C in ART1, and a B in LAW2".getBytes(ISO_8859_1);

    private final SivCipher cipher = new SivCipher(KEY, "test");
    private final byte[] encrypted = cipher.encrypt(CONTEXT, TEXT);

    @Test
    void anotherRunEncryptsAlikeAndOpensIt() {
        SivCipher other = new SivCipher(KEY, "test");
        assertThat(other.encrypt(CONTEXT, TEXT)).isEqualTo(encrypted);
        assertThat(other.decrypt(CONTEXT, encrypted)).hasValue(TEXT);
        assertThat(new String(encrypted, ISO_8859_1)).doesNotContain("Ada", "LAW2");
    }

    @Test
    void textsThatDifferAtTheEndShareNoKeyStream() {
        byte[] other = TEXT.clone();
        other[other.length - 1]++;
        assertThat(Arrays.copyOfRange(cipher.encrypt(CONTEXT, other), 12, 28))
                .isNotEqualTo(Arrays.copyOfRange(encrypted, 12, 28));
    }

    @Test
    void nothingOpensThatIsChangedOrCut() {
        for (int i = 0; i < encrypted.length; i++) {
            byte[] damaged = encrypted.clone();
            damaged[i] ^= 1;
            assertThat(cipher.decrypt(CONTEXT, damaged)).isEmpty();
            assertThat(cipher.decrypt(CONTEXT, Arrays.copyOf(encrypted, i))).isEmpty();
        }
    }

    @Test
    void norUnderAnotherKeyUseOrContext() {
        byte[] otherKey = KEY.clone();
        otherKey[31] = 1;
        assertThat(new SivCipher(otherKey, "test").decrypt(CONTEXT, encrypted)).isEmpty();
        assertThat(new SivCipher(KEY, "other").decrypt(CONTEXT, encrypted)).isEmpty();
        assertThat(cipher.decrypt(new byte[] {2}, encrypted)).isEmpty();
    }
}
