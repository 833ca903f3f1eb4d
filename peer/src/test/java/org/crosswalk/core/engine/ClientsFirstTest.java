package org.crosswalk.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientsFirstTest {
    private final ClientsFirst precedence = new ClientsFirst();

    @Test
    void clientsGetAtMostEveryOtherTurnAndOnlyAheadOfALongOne() {
        precedence.received(100);
        assertThat(precedence.isForClients(1, true, false)).isFalse();
        precedence.received(100_000);
        assertThat(precedence.isForClients(2, true, false)).isTrue();
        assertThat(precedence.isForClients(3, true, true)).isFalse();
        assertThat(precedence.isForClients(4, false, true)).isFalse();
        assertThat(precedence.isForClients(5, true, true)).isTrue();
    }

    @Test
    void framesThatHaveWaitedThroughALongTurnAreReadFirst() {
        precedence.received(100_000);
        assertThat(precedence.isForClients(3_000, true, true)).isFalse();
    }
}
