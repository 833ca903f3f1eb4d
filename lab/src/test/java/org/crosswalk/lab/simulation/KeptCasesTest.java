package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays the shrunk cases that once failed, each under the delays of several seeds. One with a line {@code # known gap: WHY} must fail under
 * some of them, so the line goes when the fault is mended.
 */
class KeptCasesTest {
    private static final int SEEDS = 10;
    private static final String GAP = "# known gap: ";

    static List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("cases"))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void keepsEveryPromiseUnlessItIsAKnownGap(Path file) throws IOException {
        String text = Files.readString(file);
        Case kept = CaseReader.read(text);
        Network network = kept.blueprint().read();
        assertThat(kept.script()).isNotEmpty();
        Optional<String> failure = LongStream.range(kept.seed(), kept.seed() + SEEDS)
                .mapToObj(seed -> Trial.play(kept.with(seed), network, WorkLimit.USUAL))
                .filter(verdict -> verdict.failure() != null)
                .map(verdict -> "seed %d: %s".formatted(verdict.played().seed(), verdict.describe()))
                .findFirst();
        if (text.lines().anyMatch(line -> line.startsWith(GAP))) {
            assertThat(failure)
                    .as("%s passes, so remove its line '%s'", file, GAP)
                    .isPresent();
        } else {
            assertThat(failure).as("%s", file).isEmpty();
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
