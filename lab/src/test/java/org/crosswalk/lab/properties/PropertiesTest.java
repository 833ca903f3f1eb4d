package org.crosswalk.lab.properties;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.cores.CoreKind;
import org.crosswalk.lab.scenario.Scenario;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("both")
class PropertiesTest {
    private static final int SEEDS = 30;

    /** The properties that open bugs break in these seeds. Each has a scenario that is a known gap, and none can go stale. */
    private static final Map<String, Set<String>> EXPECTED_TO_FAIL =
            CoreKind.chosen() == CoreKind.THIRD ? Map.of() : Map.of("surrogates", Set.of("a row has support"));

    static List<Path> networks() throws IOException {
        return Scenario.filesIn(Path.of("networks"));
    }

    @ParameterizedTest
    @MethodSource("networks")
    void clientsReadWhatThePromisesSay(Path network) throws IOException {
        Map<String, String> broken = new TreeMap<>();
        int moves = 0;
        int judged = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            Term.Result result = new Term(network, seed).play();
            moves += result.moves();
            judged += result.judgedInFull();
            if (result.failure() != null) {
                broken.putIfAbsent(result.failure().property(), result.failure().scenario());
            }
        }
        String name = network.getFileName().toString().replace(".scenario", "");
        assertThat(broken.keySet())
                .as("%s", String.join("\n", broken.values()))
                .isEqualTo(EXPECTED_TO_FAIL.getOrDefault(name, Set.of()));
        assertThat(judged).as("the moves that were judged in full").isGreaterThan(moves * 3 / 4);
    }
}
