package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Grading week on few rows under overlapping faults, each of which hits many campuses. */
class StormTest {
    static final int PEERS = 18;
    static final Timing SMALL_PIECES = new Timing(2, 10, 20, 500, 8_000, new Limits(400, 8_192, 256));
    private static final int FAULTS = 4;

    private enum Fault {
        ISOLATE,
        SPLIT,
        MUTE,
        POWER_CUT
    }

    private static final List<Fault> DRAWN =
            List.of(Fault.ISOLATE, Fault.SPLIT, Fault.MUTE, Fault.POWER_CUT, Fault.SPLIT);

    private record Cut(String from, String to) {}

    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 1_003);
        return LongStream.range(first, first + Integer.getInteger("crosswalk.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingFlickersOrShowsInParts(long seed, @TempDir Path folder) throws IOException {
        play(new VirtualWeek(folder, PEERS, 4_000, 250, seed), seed, false);
    }

    /** A hidden derivation, born after the end, is no replacement of a row whose delete still waits. */
    @Test
    void aRowStaysUntilItsDeleteShows(@TempDir Path folder) throws IOException {
        nothingFlickersOrShowsInParts(51_141, folder);
    }

    /** A fault then falls between the messages of one transaction. */
    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesItInSmallPieces(long seed, @TempDir Path folder) throws IOException {
        play(new VirtualWeek(folder, 12, 1_000, 80, seed, SMALL_PIECES), seed, true);
    }

    /** What has come over a link excuses nothing that is stuck behind it there, such as the other exams of a new faculty. */
    @Test
    void aLinkThatIsBackBringsAllOfAnEditFirst(@TempDir Path folder) throws IOException {
        norDoesItInSmallPieces(501_596, folder);
    }

    /** An enrolment brings the end of another exam's old grade, and what replaces the course that it has lent is stuck. */
    @Test
    void anEndThatComesWithAnotherTransactionAwaitsItsReplacement(@TempDir Path folder) throws IOException {
        nothingFlickersOrShowsInParts(11_000_332, folder);
    }

    @Test
    void anExamWhoseCourseHasEndedHoldsNoDeleteAgain(@TempDir Path folder) throws IOException {
        norDoesItInSmallPieces(13_000_994, folder);
    }

    static void play(VirtualWeek week, long seed, boolean healsSlowly) {
        SplittableRandom random = new SplittableRandom(seed * 77 + 1);
        Queue<Runnable> heals = new ArrayDeque<>();
        for (int i = 0; i < FAULTS; i++) {
            heals.add(strike(week, random, healsSlowly));
            week.run(4 + random.nextInt(12));
            while (!heals.isEmpty() && random.nextInt(4) > 0) {
                heals.remove().run();
            }
            week.run(random.nextInt(5));
        }
        heals.forEach(Runnable::run);
        week.run(7);

        assertThat(week.audit()).isEmpty();
        assertThat(week.holds().keySet()).isSubsetOf("check");
    }

    static Runnable strike(VirtualWeek week, SplittableRandom random) {
        return strike(week, random, false);
    }

    /** Returns how to heal it. After a power cut, or if it heals slowly, the links return one by one. */
    private static Runnable strike(VirtualWeek week, SplittableRandom random, boolean healsSlowly) {
        Fault fault = DRAWN.get(random.nextInt(DRAWN.size()));
        List<Host> hosts =
                IntStream.range(0, week.campuses()).mapToObj(week::host).toList();
        List<Host> hit = hosts.stream()
                .filter(_ -> random.nextInt(fault == Fault.ISOLATE ? 8 : 3) == 0)
                .toList();
        boolean cutsAll = fault == Fault.ISOLATE || fault == Fault.POWER_CUT;
        List<Cut> cuts = new ArrayList<>();
        for (Host host : hit) {
            for (Host other : hosts) {
                if (host.neighbours().contains(other.name()) && (cutsAll || !hit.contains(other))) {
                    cuts.add(new Cut(host.name(), other.name()));
                    cuts.addAll(fault == Fault.MUTE ? List.of() : List.of(new Cut(other.name(), host.name())));
                }
            }
            if (fault == Fault.POWER_CUT) {
                host.cutPower();
                host.start();
            }
        }
        cuts.forEach(cut -> week.cluster.setCut(cut.from(), cut.to(), true));
        return () -> cuts.forEach(cut -> week.cluster.after(
                healsSlowly || fault == Fault.POWER_CUT
                        ? Math.floorMod(cut.from().hashCode() * cut.to().hashCode() * 7919, 6_000)
                        : 0,
                () -> week.cluster.setCut(cut.from(), cut.to(), false)));
    }
}
