package org.crosswalk.lab.simulation.script;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.Set;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Term;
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
        Catalogue catalogue = new Catalogue(drawn.blueprint().read());
        assertTrue(drawn.blueprint().peers().stream()
                .flatMap(peer -> Plan.of(catalogue, peer).rules().stream())
                .flatMap(rule -> rule.key().stream())
                .anyMatch(key ->
                        key instanceof Term.Invented outer && outer.arguments().getFirst() instanceof Term.Invented));
    }

    @Test
    void forbiddingAFeatureThatASeedDoesNotDrawLeavesItsCaseAsItIs() {
        for (long seed = 0; seed < 100; seed++) {
            Case drawn = Case.drawn(seed, ALL);
            assertEquals(drawn, Case.drawn(seed, new Menu(drawn.features(), Set.of())));
        }
    }
}
