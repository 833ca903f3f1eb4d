package org.crosswalk.lab.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.junit.jupiter.api.Test;

/** Shows that each judge of a quiet network objects to a sabotaged input. An exam is three numbers: id, seat and grade. */
class ExpectationTest {
    private final Registers registers = new Registers();
    private final Scene scene = new Scene(registers.network, registers.cluster);

    @Test
    void peersThatHaveRunTheirLogsMeetIt() {
        registers.enter(1, 1, 5);
        registers.enter(2, 2, 12);
        expectation().require(scene);
        assertThat(scene.tally()).containsEntry("sets of holds judged exactly", 1L);
    }

    @Test
    void aRowThatNoLoggedTransactionExplainsIsNoticed() {
        Expectation early = expectation();
        registers.enter(1, 1, 5);
        assertObjects("PeersEndAsIfSequential", () -> early.require(scene));
    }

    @Test
    void soAreOtherRowsThanAFreshEngineHas() {
        FreshEngines behind = expectation().fresh();
        registers.enter(1, 1, 5);
        assertObjects(
                "ArrivalOrderLeavesNoTrace", () -> new Expectation(expectation().run(), behind).require(scene));
    }

    @Test
    void soAreOtherHolds() {
        FreshEngines behind = expectation().fresh();
        registers.enter(1, 1, 12);
        Expectation mixed = new Expectation(expectation().run(), behind);
        assertObjects("ArrivalOrderLeavesNoTrace", () -> new ArrivalOrderLeavesNoTrace().judge(west(), mixed));
    }

    @Test
    void soIsAHoldThatTheLogGivesNoReasonFor() {
        Expectation early = expectation();
        registers.enter(1, 1, 12);
        assertObjects("HoldsKeepToTheRules.NEEDED", () -> new HoldsKeepToTheRules(scene).judge(west(), early));
    }

    @Test
    void soIsWorkThatIsLeftOnADisk() {
        Batch batch = new Batch(west().disk());
        batch.put(Space.JOB.key().number(1), Batch.NOTHING);
        batch.commit();
        assertObjects("NothingIsLeftOnDisk", () -> expectation().require(scene));
    }

    @Test
    void itStartsOverIfTheLogHasLostATransaction() {
        registers.enter(1, 1, 5);
        Log shorter = registers.log();
        registers.enter(2, 2, 6);
        Tables tables = expectation().after(shorter).run().at("west").now().shown();
        assertThat(Contrast.rows(tables)).containsExactly("exam(1, 1, 5)");
    }

    @Test
    void stepsMayShowSeveralTransactionsAtOnce() {
        judgeSteps(registers.west(1, 1, 5, 2, 2, 6), registers.west(1, 1, 5, 2, 2, 6, 3, 3, 7, 4, 4, 8));
        assertThat(scene.tally()).containsEntry("steps judged exactly", 2L);
    }

    @Test
    void aStepMayNotShowHalfOfOne() {
        assertObjects("StepsShowWholeTransactions", () -> judgeSteps(registers.west(1, 1, 5)));
    }

    @Test
    void norMayItGoBack() {
        assertObjects(
                "StepsShowWholeTransactions",
                () -> judgeSteps(registers.west(1, 1, 5, 2, 2, 6, 3, 3, 7), registers.west(1, 1, 5, 2, 2, 6)));
    }

    private void judgeSteps(Tables... shown) {
        Expectation before = expectation();
        registers.enter(1, 1, 5, 2, 2, 6);
        registers.enter(3, 3, 7);
        registers.enter(4, 4, 8);
        StepsShowWholeTransactions checker = new StepsShowWholeTransactions(scene);
        for (Tables tables : shown) {
            checker.stepped("west", new Step(1, List.of(), List.of()), tables);
        }
        checker.follow(before, registers.log());
        checker.settled(0);
    }

    private Expectation expectation() {
        return Expectation.of(registers.log(), FreshEngines.Redefinition.PLAIN);
    }

    private Host west() {
        return registers.cluster.host("west");
    }

    private static void assertObjects(String checker, Runnable judging) {
        assertThatThrownBy(judging::run)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.checker()).isEqualTo(checker));
    }
}
