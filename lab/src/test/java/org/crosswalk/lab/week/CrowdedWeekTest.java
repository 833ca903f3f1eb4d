package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A grading week of few courses, whose exams are corrected, contested and deleted so often that these edits meet in each outage. */
class CrowdedWeekTest {
    private static final int PEERS = 13;
    private static final int MISHAPS = 6;
    private static final Map<Kind, Double> SHARES =
            Map.of(Kind.NEW_GRADE, 0.35, Kind.CORRECTION, 0.3, Kind.CORRECTION_AWAY, 0.1, Kind.DELETE, 0.13);
    private static final Habits CROWDED =
            new Habits(new Zipf(12, 1.0), 4, kind -> SHARES.getOrDefault(kind, kind.share), 0.6, 2, 10, 0.06);

    static LongStream mishapSeeds() {
        return seeds(10, 14, 20);
    }

    static LongStream stormSeeds() {
        return seeds(3, 11, 13, 28, 139, 225, 1_001);
    }

    @ParameterizedTest
    @MethodSource("mishapSeeds")
    void nothingGoesBackWhileOneCampusAfterAnotherIsAway(long seed, @TempDir Path folder) throws IOException {
        VirtualWeek week = crowded(folder, seed);
        SplittableRandom random = new SplittableRandom(seed * 77 + 3);
        for (int i = 0; i < MISHAPS; i++) {
            Host host = week.host(1 + random.nextInt(PEERS - 1));
            List<Runnable> mishap = switch (i % 4) {
                case 1 -> List.of(host::kill, host::start);
                case 2 -> List.of(host::pause, host::resume);
                default -> List.of(() -> host.setOffline(true), () -> host.setOffline(false));
            };
            mishap.getFirst().run();
            week.run(3 + random.nextInt(8));
            mishap.getLast().run();
            week.run(random.nextInt(3));
        }
        week.run(1);
        // One that was killed just as it went online has not stored that.
        week.cluster.hosts().stream()
                .filter(host -> host.engine().status().offline())
                .forEach(host -> host.setOffline(false));
        assertThat(week.audit()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("stormSeeds")
    void norInAStorm(long seed, @TempDir Path folder) throws IOException {
        StormTest.play(crowded(folder, seed), seed, seed % 2 == 0);
    }

    /** The replacement of a correction that was dead on arrival is stuck on the last link. */
    @Test
    void norInSmallPieces(@TempDir Path folder) throws IOException {
        StormTest.play(new VirtualWeek(folder, PEERS, 1_200, 25, 2_014, StormTest.SMALL_PIECES, CROWDED), 2_014, true);
    }

    private static VirtualWeek crowded(Path folder, long seed) throws IOException {
        return new VirtualWeek(folder, PEERS, 1_200, 25, seed, Timing.USUAL, CROWDED);
    }

    /** Those that once failed, unless others are asked for. */
    private static LongStream seeds(long... kept) {
        Long first = Long.getLong("crosswalk.seed");
        return first == null
                ? LongStream.of(kept)
                : LongStream.range(first, first + Integer.getInteger("crosswalk.seeds", 1));
    }
}
