package org.crosswalk.lab.simulation.script;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.network.Mapping;
import org.junit.jupiter.api.Test;

class CaseTest {
    private static final Menu ALL = Menu.without();

    @Test
    void everySeedGivesAValidNetworkAndAlwaysTheSame() {
        for (long seed = 0; seed < 1_000; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            assertEquals(drawn, Case.drawn(seed, ALL));
            assertFalse(drawn.blueprint().read().mappings().isEmpty(), drawn::toString);
        }
    }

    @Test
    void aboutOneSeedInThreeIsStagedAndTheOthersDoNotDependOnThat() {
        int staged = 0;
        for (long seed = 0; seed < 300; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            if (Collections.disjoint(drawn.features(), Feature.STAGED)) {
                assertEquals(drawn, Case.drawn(seed, ALL.unstaged()));
            } else {
                staged++;
            }
        }
        assertTrue(staged > 90 && staged < 160, staged + " of 300");
    }

    @Test
    void nestedIdsNameOnePlaceholderByAnother() {
        Case drawn = Case.drawn(1, new Menu(ALL.allowed(), Set.of(Feature.NESTED_IDS)));
        assertTrue(drawn.blueprint().read().mappings().stream().anyMatch(CaseTest::inventsAKeyBesideAnotherId));
    }

    private static boolean inventsAKeyBesideAnotherId(Mapping mapping) {
        List<Integer> bound = mapping.body().stream()
                .flatMap(atom -> atom.terms().stream())
                .flatMap(term -> term.value().slots().stream())
                .toList();
        return mapping.head().stream()
                .anyMatch(atom -> atom.terms().stream()
                                .filter(term -> !bound.containsAll(term.value().slots()))
                                .map(term -> atom.table().key().contains(term.column()))
                                .distinct()
                                .count()
                        == 2);
    }

    @Test
    void forbiddingAFeatureThatASeedDoesNotDrawLeavesItsCaseAsItIs() {
        for (long seed = 0; seed < 100; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            assertEquals(drawn, Case.drawn(seed, new Menu(drawn.features(), Set.of())));
        }
    }
}
