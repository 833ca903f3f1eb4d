package org.crosswalk.lab.simulation.script;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;
import org.junit.jupiter.api.Test;

class CaseTest {
    private static final Menu ALL = Menu.without();

    @Test
    void everySeedGivesAValidNetworkAndAlwaysTheSame() {
        for (long seed = 0; seed < 1_000; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            assertEquals(drawn, Case.drawn(seed, ALL));
            Catalogue catalogue = new Catalogue(drawn.blueprint().read());
            assertTrue(
                    drawn.blueprint().peers().stream()
                            .anyMatch(peer -> !Plan.of(catalogue, peer).rules().isEmpty()),
                    drawn::toString);
        }
    }

    @Test
    void forbiddingAFeatureThatASeedDoesNotDrawLeavesItsCaseAsItIs() {
        for (long seed = 0; seed < 100; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            assertEquals(drawn, Case.drawn(seed, new Menu(drawn.features(), Set.of())));
        }
    }
}
