package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.week.Proc.State.BLOCKED;
import static org.crosswalk.lab.week.Proc.State.IDLE;
import static org.crosswalk.lab.week.Proc.State.ON_DISK;
import static org.crosswalk.lab.week.Proc.State.RUNNABLE;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSpentTest {
    private static EngineTime.Look look(
            double second, double onCore, double inKernel, double queued, Proc.State state) {
        return new EngineTime.Look(second, new Proc.Times(onCore, inKernel, queued, state));
    }

    @Test
    void whatTheSchedulerDoesNotCountIsSharedOutByTheLooksAtTheSleepingThread() {
        EngineTime time = EngineTime.of(List.of(
                look(10, 7, 1, 2, IDLE),
                look(30, 10, 2, 4, RUNNABLE),
                look(50, 20, 4, 8, ON_DISK),
                look(80, 30, 5, 20, BLOCKED),
                look(110, 47, 11, 22, IDLE)));

        assertThat(time).isEqualTo(new EngineTime(30, 10, 20, 10, 10, 20));
    }

    @Test
    void aPeerFinishesWithItsLatestTime() {
        Spread spread = new Spread();
        List<Campus> campuses = new Consortium(20, 1, false).campuses();
        campuses.forEach(campus -> spread.note(campus, campus.index() + 1));
        spread.note(campuses.get(0), 99);
        spread.note(campuses.get(0), 3);

        assertThat(List.of(spread.at(0.5), spread.at(0.9), spread.at(1))).containsExactly(11.0, 19.0, 99.0);
        assertThat(spread.last())
                .startsWith(campuses.get(0).name(), campuses.get(19).name());
    }

    @Test
    void aThreadThatReadsItsOwnTimesIsRunning() throws IOException {
        assumeTrue(Proc.exists());

        assertThat(Proc.times(Path.of("/proc/thread-self")).state()).isEqualTo(RUNNABLE);
        assertThat(Proc.machine().user()).isPositive();
    }
}
