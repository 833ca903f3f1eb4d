package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private long second;

    @Test
    void aPeerThatHangsAfterItsStartGetsTwoMinutes() {
        assertThat(secondsGivenToOneThatWorksFor(30)).isEqualTo(120);
    }

    @Test
    void aPeerThatGoesThroughItsRowsIsWaitedForWhileItWorks() {
        assertThat(secondsGivenToOneThatWorksFor(600)).isBetween(601L, 640L);
    }

    @Test
    void aPeerThatSpinsIsGivenUpInTheEnd() {
        assertThat(secondsGivenToOneThatWorksFor(Integer.MAX_VALUE)).isEqualTo(7_200);
    }

    /** With a twentieth of a core, as in a crowd. */
    private long secondsGivenToOneThatWorksFor(int seconds) {
        Patience patience = new Patience(() -> Duration.ofMillis(50 * Math.min(second, seconds)));
        while (!patience.endsAfter(Duration.ofSeconds(second))) {
            second++;
        }
        return second;
    }
}
