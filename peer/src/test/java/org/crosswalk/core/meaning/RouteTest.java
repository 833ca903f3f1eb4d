package org.crosswalk.core.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RouteTest {
    private static final int TITLE = Route.place(1, 2);
    private static final int REFERENCE = Route.place(2, 1);

    @Test
    void aParentsPlacesCountForItsChildOnlyWhereItIsGathered() {
        Route inherited = Route.of(REFERENCE).under(Route.of(TITLE));
        assertThat(inherited.visited(TITLE, false)).isFalse();
        assertThat(inherited.visited(TITLE, true)).isTrue();
        assertThat(inherited.aged(false).visited(TITLE, false)).isTrue();
        assertThat(inherited.recentSize()).isEqualTo(1);
    }

    @Test
    void aPlaceThatWasOnlyReadBesideWasNotPassed() {
        Route route = Route.of(REFERENCE).plus(Route.beside(TITLE));
        assertThat(route.visited(TITLE, false)).isTrue();
        assertThat(route.wasIn(TITLE)).isFalse();
        assertThat(route.tables()).containsExactly(2);
    }

    @Test
    void theOrderOfPlacesDoesNotMatter() {
        assertThat(Route.of(TITLE).plus(REFERENCE).plus(TITLE))
                .isEqualTo(Route.of(REFERENCE).plus(TITLE));
    }
}
