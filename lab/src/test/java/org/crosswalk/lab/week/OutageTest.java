package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Host;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutageTest {
    private static double needlessShare;
    private static List<String> breaches = List.of();

    @BeforeAll
    static void playAnOutageOfThreeCampuses(@TempDir Path folder) throws IOException {
        VirtualWeek troubled = new VirtualWeek(folder, 24, 30_000, 200, 1);
        Host hub = troubled.host(3);
        List<Host> offline = List.of(troubled.host(7), troubled.host(9));
        offline.forEach(campus -> campus.setOffline(true));
        troubled.run(15);
        hub.kill();
        troubled.run(15);
        troubled.cluster.runFor(20_000);

        BitSet down = new BitSet();
        IntStream.of(3, 7, 9).forEach(down::set);
        needlessShare = troubled.heldWithNothingMissing(down);

        hub.start();
        offline.forEach(campus -> campus.setOffline(false));
        breaches = troubled.audit();
    }

    @Test
    void noReadIsWrong() {
        assertThat(breaches).isEmpty();
    }

    @Test
    @ExpectedToFail("a stuck enrolment may let exams through that only the absent campus has")
    void littleIsHeldThatLacksNothing() {
        assertThat(needlessShare).isLessThan(0.1);
    }

    @Test
    @ExpectedToFail("whatever is not ruled out counts as a part that may come")
    void nothingIsHeldThatLacksNothing(@TempDir Path folder) throws IOException {
        VirtualWeek troubled = new VirtualWeek(folder, 10, 2_000, 100, 1);
        troubled.host(3).kill();
        troubled.run(10);
        troubled.cluster.runFor(10_000);
        BitSet down = new BitSet();
        down.set(3);
        assertThat(troubled.heldWithNothingMissing(down)).isZero();
    }

    @Test
    void whatShowsStaysWhileCampusesComeAndGo(@TempDir Path folder) throws IOException {
        VirtualWeek troubled = new VirtualWeek(folder, 16, 4_000, 100, 3);
        int[] absent = {3, 1, 9, 7, 6, 5};
        troubled.host(absent[0]).setOffline(true);
        for (int i = 1; i < absent.length; i++) {
            troubled.host(absent[i]).setOffline(true);
            troubled.run(10);
            assertThat(troubled.holds()).containsKey("waiting_for_peer");
            troubled.host(absent[i - 1]).setOffline(false);
        }
        troubled.host(absent[absent.length - 1]).setOffline(false);

        assertThat(troubled.audit()).isEmpty();
        assertThat(troubled.holds().keySet()).isSubsetOf("check");
    }
}
