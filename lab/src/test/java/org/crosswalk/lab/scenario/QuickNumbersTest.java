package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What several new numbers for one student cost on a triangle of campuses. */
class QuickNumbersTest {
    private static final Path SWAP =
            Path.of("..", "scenarios", "4-a-swap-in-three-quick-transactions-on-a-triangle.scenario");

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void aSwapInThreeQuickTransactionsSendsLessThanTwiceAsMuch(long seed) throws IOException {
        assertThat(changesSent(seed, false)).isLessThan(2 * changesSent(seed, true));
    }

    /** A cost that grew with the square would be four times as high, and with the cube eight times. */
    @Test
    void theTwelfthNumberCostsLessThanFiveTimesTheSixth() throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(SWAP).stream()
                .takeWhile(line -> !line.contains(" commits t9_0:"))
                .toList());
        for (int number = 1; number <= 12; number++) {
            String former = number == 1 ? "r1" : "n" + (number - 1);
            lines.add("a commits: update student ('%s') set (no: 'n%d')".formatted(former, number));
            lines.add("things settle");
        }
        lines.add("a shows student (no, name): ('n12', 'N1') ('r2', 'N2')");
        Scenario scenario = new Scenario(SWAP, lines);
        List<Long> before = iterationsBeforeEachSentence(scenario);

        int end = scenario.plot().size() - 1;
        assertThat(before.get(end) - before.get(end - 2)).isLessThan(5 * (before.get(end - 12) - before.get(end - 14)));
    }

    private static List<Long> iterationsBeforeEachSentence(Scenario scenario) {
        List<Long> counts = new ArrayList<>();
        Network network = scenario.virtualNetwork();
        History history = new History();
        LimitedWork.iterations(() -> {
            try {
                scenario.play(new Story(network), new EngineBackend(network, 0, history), history, "seed 0", _ -> {
                    counts.add(LimitedWork.used());
                    return true;
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return counts;
    }

    private static long changesSent(long seed, boolean isOneAtATime) throws IOException {
        Scenario scenario = new Scenario(SWAP);
        Network network = scenario.virtualNetwork();
        History history = new History();
        EngineBackend backend = new EngineBackend(network, seed, history);
        Cluster cluster = backend.cluster();
        scenario.play(new Story(network), backend, history, "seed " + seed, _ -> {
            if (isOneAtATime) {
                cluster.runUntilQuiet();
            }
            return true;
        });
        return cluster.hosts().stream()
                .mapToLong(host -> host.core().claimsSent())
                .sum();
    }
}
