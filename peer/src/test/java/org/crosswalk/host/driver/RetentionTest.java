package org.crosswalk.host.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    @ParameterizedTest(name = "after {0} old steps, {1} new ones of {2} changes leave {3}")
    @CsvSource(textBlock = """
            0,      500,    100,       500
            0,      25000,  1,         20000
            0,      3000,   100,       1000
            0,      10,     100000,    3
            0,      2,      1000000,   1
            50000,  10,     100,       20000
            50000,  3000,   100,       1000
            """)
    void keepsAWindowOfSteps(long before, int steps, int changes, long kept) {
        Retention retention = new Retention(before);
        for (int i = 0; i < steps; i++) {
            retention.add(changes);
        }
        assertThat(before + steps - retention.lastExpired()).isEqualTo(kept);
    }
}
