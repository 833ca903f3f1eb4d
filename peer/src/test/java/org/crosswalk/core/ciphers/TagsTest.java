package org.crosswalk.core.ciphers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.store.Encoder;
import org.junit.jupiter.api.Test;

class TagsTest {
    private static final Encoder ADA = new Encoder().text("Ada");

    private static Tags tags(int network, int peer) {
        return new Tags(new byte[] {(byte) network}, new byte[] {(byte) peer});
    }

    @Test
    void aSharedTagDependsOnTheNetworksKeyAlone() {
        assertThat(tags(1, 1).shared(ADA))
                .isEqualTo(tags(1, 2).shared(ADA))
                .isNotEqualTo(tags(2, 1).shared(ADA));
    }

    @Test
    void anOwnTagDependsOnThePeersKeyAlone() {
        assertThat(tags(1, 1).own(ADA))
                .isEqualTo(tags(2, 1).own(ADA))
                .isNotEqualTo(tags(1, 2).own(ADA));
    }

    @Test
    void rememberingRecentOnesChangesNone() {
        Tags tags = tags(1, 1);
        List<Tags.Name> names = IntStream.range(0, 2_000)
                .mapToObj(i -> tags.shared(new Encoder().number(i / 2)))
                .toList();
        assertThat(names.stream().distinct()).hasSize(1_000);
        assertThat(names.get(1_999)).isEqualTo(tags(1, 1).shared(new Encoder().number(999)));
    }
}
