package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.junit.jupiter.api.Test;

class DebtsTest {
    private static final Wave WAVE = new Wave(new Stamp(1_000, 1), 1);

    private final Debts debts = new Debts();
    private final List<String> done = new ArrayList<>();

    @Test
    void whatWaitsForAWaveRunsOnceWithItsLastPayment() {
        debts.add(WAVE);
        debts.whenPaid(WAVE, () -> done.add("first"));
        debts.add(WAVE);
        debts.whenPaid(WAVE, () -> done.add("second"));

        debts.pay(WAVE);
        assertThat(done).isEmpty();
        debts.pay(WAVE);
        assertThat(done).containsExactly("first", "second");

        debts.add(WAVE);
        debts.pay(WAVE);
        assertThat(done).hasSize(2);
    }

    /** Otherwise two peers on a cycle would wait for each other. */
    @Test
    void aWaveDoesNotWaitForAnEarlierOneOfItsTransaction() {
        debts.add(WAVE);

        debts.whenPaid(WAVE.next(), () -> done.add("next"));

        assertThat(done).containsExactly("next");
        assertThat(debts.isOpen(WAVE)).isTrue();
    }
}
