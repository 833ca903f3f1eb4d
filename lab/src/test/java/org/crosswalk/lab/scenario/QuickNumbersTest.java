package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New numbers that overtake each other on a cycle cost little more than they would one at a time. */
class QuickNumbersTest {
    private static final Path SWAP =
            Path.of("..", "scenarios", "4-a-swap-in-three-quick-transactions-on-a-triangle.scenario");

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void aSwapInThreeQuickTransactionsSendsLessThanTwiceAsMuch(long seed) throws IOException {
        assertThat(changesSent(seed, false)).isLessThan(2 * changesSent(seed, true));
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
