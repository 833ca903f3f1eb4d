package org.crosswalk.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.crosswalk.log.Log;
import org.junit.jupiter.api.Test;

class VaultTest {
    private final Log.Page page = new Log.Page(7, "Ada has an 8".getBytes(ISO_8859_1));
    private final Vault vault = new Vault(new byte[32], 1);

    @Test
    void aDepositIsUnreadableButOpensInALaterStart() {
        byte[] sealed = vault.seal(page).sealed();
        assertThat(new String(sealed, ISO_8859_1)).doesNotContain("Ada");
        assertThat(vault.seal(page).sealed()).isNotEqualTo(sealed);
        assertThat(new Vault(new byte[32], 2).open(sealed)).isEqualTo(page.bytes());
    }

    @Test
    void damageToAnyByteIsNoticed() {
        byte[] sealed = vault.seal(page).sealed();
        for (int i = 0; i < sealed.length; i++) {
            byte[] damaged = sealed.clone();
            damaged[i] ^= 1;
            assertThatIllegalArgumentException().isThrownBy(() -> vault.open(damaged));
        }
    }
}
