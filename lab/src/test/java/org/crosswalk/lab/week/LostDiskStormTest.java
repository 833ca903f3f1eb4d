package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.crosswalk.lab.sim.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The faults of {@link StormTest}, during and between which campuses lose their disks. */
class LostDiskStormTest {
    private static final int FAULTS = 3;

    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 6);
        return LongStream.range(first, first + Integer.getInteger("crosswalk.seeds", 1));
    }

    /** A neighbour's recovery brings an exam back under its course's invented id, just after its origin has deleted it. */
    @Test
    void anEchoInARepairDoesNotUndoAnOwnDelete(@TempDir Path folder) throws IOException {
        nothingFlickersOrShowsInParts(12000178, folder);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingFlickersOrShowsInParts(long seed, @TempDir Path folder) throws IOException {
        VirtualWeek week = new VirtualWeek(folder, StormTest.PEERS, 2_000, 125, seed);
        SplittableRandom random = new SplittableRandom(seed * 77 + 2);
        Queue<Runnable> heals = new ArrayDeque<>();
        for (int i = 0; i < FAULTS; i++) {
            heals.add(StormTest.strike(week, random));
            runAndLoseDisks(week, 4 + random.nextInt(12), random);
            while (!heals.isEmpty() && random.nextInt(4) > 0) {
                heals.remove().run();
            }
            runAndLoseDisks(week, random.nextInt(5), random);
        }
        heals.forEach(Runnable::run);
        week.run(7);

        assertThat(week.audit()).isEmpty();
        assertThat(week.holds().keySet()).isSubsetOf("check");
    }

    /** A recovering campus's log may lie with a single neighbour, so its neighbours keep their disks. */
    private static void runAndLoseDisks(VirtualWeek week, int seconds, SplittableRandom random) {
        for (int second = 0; second < seconds; second++) {
            Host victim = week.host(random.nextInt(StormTest.PEERS));
            if (random.nextInt(4) == 0
                    && victim.neighbours().stream().map(week.cluster::host).allMatch(VirtualWeek::serves)) {
                week.wipe(victim);
            }
            week.run(1);
        }
    }
}
