package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbsencesTest {
    @ParameterizedTest
    @CsvSource({"0, 20, 20", "20, 45, 0", "20, 57, 7", "40, 130, 60", "90, 130, 40"})
    void aWaitCountsFromTheEndOfTheLastAbsenceInIt(long due, long shown, long counted) {
        try (Absences absences = new Absences()) {
            absences.add(Range.closed(30L, 50L));
            absences.add(Range.closed(65L, 70L));

            assertThat(absences.sinceLast(Range.closed(due, shown))).hasNanos(counted);
        }
    }
}
