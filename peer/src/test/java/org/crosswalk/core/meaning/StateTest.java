package org.crosswalk.core.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;

class StateTest {
    private static final Tau MEMBER = Tau.stamp(1_000, 1);
    private static final int UNHEARD = -1;

    @Test
    void aRowHearsOfItsFirstFewMembersAndOfItsLast() {
        assertThat(State.kindOfCount(0, 1, MEMBER, false)).isEqualTo(State.START);
        assertThat(State.kindOfCount(State.MOST_MEMBERS, State.MOST_MEMBERS + 1, MEMBER, false))
                .isEqualTo(UNHEARD);
        assertThat(State.kindOfCount(2, 1, MEMBER, false)).isEqualTo(State.LEAVE);
        assertThat(State.kindOfCount(1, 0, MEMBER, false)).isEqualTo(State.END);
    }

    @Test
    void aRowThatWasDeletedHearsOfEveryMember() {
        assertThat(State.kindOfCount(10_000, 10_001, MEMBER, true)).isEqualTo(State.START);
        assertThat(State.kindOfCount(10_001, 10_000, MEMBER, true)).isEqualTo(State.LEAVE);
    }

    @Test
    void anEndThatComesBeforeItsStartIsNotHeard() {
        assertThat(State.kindOfCount(0, -1, MEMBER, false)).isEqualTo(UNHEARD);
        assertThat(State.kindOfCount(-1, 0, MEMBER, false)).isEqualTo(UNHEARD);
    }
}
