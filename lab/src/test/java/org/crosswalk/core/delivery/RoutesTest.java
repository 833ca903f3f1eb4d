package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class RoutesTest {
    private final Routes ring = new Routes(6, peer -> new int[] {(peer + 1) % 6, (peer + 5) % 6});

    @Test
    void takesTheShorterWay() {
        assertThat(ring.next(0, 2, Set.of())).isEqualTo(1);
        assertThat(ring.next(0, 4, Set.of())).isEqualTo(5);
    }

    @Test
    void goesRoundABrokenLinkWhicheverEndHasNamedIt() {
        assertThat(ring.next(0, 2, Set.of(Routes.link(2, 1)))).isEqualTo(5);
    }

    @Test
    void hasNoWayToAPeerThatIsCutOffOrToItself() {
        assertThat(ring.next(0, 2, Set.of(Routes.link(1, 2), Routes.link(2, 3))))
                .isEqualTo(Routes.NONE);
        assertThat(ring.next(2, 2, Set.of())).isEqualTo(Routes.NONE);
    }
}
