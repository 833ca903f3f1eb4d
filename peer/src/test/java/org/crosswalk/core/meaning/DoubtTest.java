package org.crosswalk.core.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class DoubtTest {
    private static State binding(long age, int supports) {
        Cell[] cells = new Cell[Binding.WIDTH];
        cells[Binding.FOUND] =
                Cell.bare(new Value.Int(1), Tau.stamp(age, 1), Route.EMPTY).seeing(Doubt.strength(supports, 1));
        State state = new State();
        state.inputs = List.of(Statement.of(1, Claim.patch(Binding.BIRTH, 0, cells)));
        return state;
    }

    @Test
    void aFurtherSupportRaisesNoDoubt() {
        assertThat(Doubt.NONE.next(binding(100, 2), binding(100, 3), 5).until()).isZero();
    }

    @Test
    void aLostSupportDoesOnceInATransaction() {
        Doubt doubt = Doubt.NONE.next(binding(100, 2), binding(100, 1), 5);
        assertThat(doubt.until()).isGreaterThan(5);
        assertThat(Doubt.ofLag(doubt.asLag()).next(binding(100, 2), binding(100, 1), 40))
                .isEqualTo(doubt);
    }

    @Test
    void soDoesAReasonThatComesAndGoesWithinOneTransaction() {
        Doubt first = Doubt.NONE.next(State.EMPTY, binding(100, 1), 5);
        assertThat(first.until()).isZero();
        assertThat(first.next(binding(100, 1), binding(200, 2), 6).until()).isGreaterThan(6);
    }
}
