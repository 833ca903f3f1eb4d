package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the shrunk cases that once failed. Many seeds give each its delays, so that some still meet the race. */
class KeptCasesTest {
    private static final int SEEDS = 40;

    static List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("cases"))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void keepsEveryPromise(Path file) throws IOException {
        Case kept = CaseReader.read(Files.readString(file));
        Network network = kept.blueprint().read();
        assertThat(kept.script()).isNotEmpty();
        for (long seed = kept.seed(); seed < kept.seed() + SEEDS; seed++) {
            Verdict verdict = Trial.play(kept.with(seed), network, WorkLimit.AMPLE);
            assertThat(verdict.failure())
                    .as("seed %d: %s", seed, verdict.describe())
                    .isNull();
        }
    }

    @Test
    void aPrintedCasePlaysAsItDid() {
        Menu menu = new Menu(Menu.without(Feature.HOT_ROWS).allowed(), Set.of(Feature.UNDOS));
        for (long seed = 0; seed < SEEDS; seed++) {
            Case drawn = Case.drawn(seed, menu);
            String printed =
                    Trial.play(drawn, drawn.blueprint().read(), WorkLimit.AMPLE).describe();
            Case read = CaseReader.read("Seed " + seed + "\n" + printed);
            assertThat(Trial.play(read, read.blueprint().read(), WorkLimit.AMPLE)
                            .describe())
                    .isEqualTo(printed);
        }
    }
}
