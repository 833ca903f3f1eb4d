package org.crosswalk.lab.properties;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.scenario.Scenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PropertiesTest {
    private static final int SEEDS = 30;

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

        assertThat(broken.keySet()).as("%s", String.join("\n", broken.values())).isEmpty();
        assertThat(judged).as("the moves that were judged in full").isGreaterThan(moves * 3 / 4);
    }
}
