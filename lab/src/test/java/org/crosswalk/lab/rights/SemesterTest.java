package org.crosswalk.lab.rights;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SemesterTest {
    static LongStream seeds() {
        return LongStream.concat(
                LongStream.range(0, 12),
                LongStream.of(5_489, 20_653, 20_397, 30_129, 30_327, 40_280, 40_530, 41_083, 42_104, 42_154, 42_581));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rightsHold(long seed) {
        assertThat(new Semester(seed).play()).isGreaterThan(5);
    }

    @Test
    void aLaptopIsSentNoReplacedValueOfARowThatItsCampusDeletes() {
        rightsHold(700_682);
    }

    @Test
    void norALateCorrectionOfAnExamThatItHasUndone() {
        rightsHold(44_887);
    }

    @Test
    void aLostDiskHoldsNoDeleteThatHadShown() {
        rightsHold(42_328);
    }

    @Test
    void norDoesItLiftTheHoldOfANumberThatWasPassedOn() {
        rightsHold(700_564);
    }

    @Test
    void aLaptopsUndoMayUncoverItsCampussValue() {
        rightsHold(810_009);
    }

    @Test
    void readersAreToldIfANewRankChangesWhatARowHasFromItsFormerNumber() {
        rightsHold(1_300_827);
    }
}
