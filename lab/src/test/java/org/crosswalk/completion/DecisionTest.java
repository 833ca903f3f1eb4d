package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.completion.Decision.Outcome;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.simulation.LimitedWork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DecisionTest {
    private static final int LENGTH = 2_000;

    @ParameterizedTest
    @EnumSource
    void aChainOfReliancesOnLaterTransactionsIsFollowedOnce(Outcome ofLast) {
        NavigableMap<Stamp, Pending> members = new TreeMap<>();
        for (int clock = 1; clock <= LENGTH; clock++) {
            Pending next = new Pending(stamp(clock), Pending.State.IN_FLIGHT);
            next.after = List.of(stamp(clock + 1));
            next.sealedAtMs = 0;
            members.put(next.stamp, next);
        }
        Decision.Context outside = new Decision.Context() {
            @Override
            public Outcome outcome(Stamp transaction) {
                return ofLast;
            }

            @Override
            public boolean isInLine(Pending pending) {
                return true;
            }
        };

        long work = LimitedWork.iterations(() -> {
            Decision decision = new Decision(members, outside, 1);
            assertThat(members.keySet()).allMatch(each -> decision.of(each) == ofLast);
        });

        assertThat(work).isBetween((long) LENGTH, 50L * LENGTH);
    }

    /** Each of another origin, so that none waits in line. */
    private static Stamp stamp(int clock) {
        return new Stamp(clock, clock);
    }
}
