package org.crosswalk.lab.holds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Set;
import org.crosswalk.lab.holds.HoldsOracle.Property;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sequential.SequentialRun;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Registers;
import org.junit.jupiter.api.Test;

/** Gives the oracle what west might show and hold, right and wrong. An exam is three numbers: id, seat and grade. */
class HoldsOracleTest {
    private final Registers registers = new Registers();

    @Test
    void aHeldTransactionShowsNoneOfItsRows() {
        String bad = registers.enter(1, 1, 5, 2, 2, 12);
        assertThat(objection(registers.west(), bad)).isEmpty();
        assertThat(objection(registers.west(1, 1, 5), bad)).contains(Property.TABLES);
    }

    @Test
    void aRowThatBreaksACheckMustNotShow() {
        registers.enter(1, 1, 12);
        assertThat(objection(registers.west(1, 1, 12))).contains(Property.ENOUGH);
    }

    @Test
    void anUpdateWaitsWithTheInsertOfItsRow() {
        String bad = registers.enter(1, 1, 5, 2, 2, 12);
        String later = registers.enter(1, 1, 6, 3, 3, 3);
        assertThat(objection(registers.west(), bad, later)).isEmpty();
        assertThat(objection(registers.west(3, 3, 3), bad)).contains(Property.ENOUGH);
    }

    @Test
    void aHoldLiftsWhenItsValueIsCorrected() {
        String bad = registers.enter(1, 1, 12);
        String correction = registers.enter(1, 1, 9);
        assertThat(objection(registers.west(1, 1, 9))).isEmpty();
        assertThat(objection(registers.west(), bad, correction)).isPresent();
    }

    @Test
    void aSoundTransactionIsNotHeld() {
        String sound = registers.enter(1, 1, 5);
        assertThat(objection(registers.west(), sound)).contains(Property.NEEDED);
    }

    @Test
    void ofTwoThatClaimOneSeatTheLaterIsHeld() {
        String first = registers.enter(1, 7, 5);
        String second = registers.enter(2, 7, 6);
        assertThat(objection(registers.west(1, 7, 5), second)).isEmpty();
        assertThat(objection(registers.west(2, 7, 6), first)).contains(Property.CULPRITS);
    }

    private Optional<Property> objection(Tables shown, String... held) {
        Log log = registers.log();
        SequentialRun run = new SequentialRun(log);
        run.catchUp(log);
        return new HoldsOracle(run.at("west")).judge(shown, Set.of(held)).map(HoldsOracle.Objection::broken);
    }
}
