package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays every shrunk case on the third core, each under the delays of several seeds. One with a line {@code # third core gap: WHY} must fail
 * under some of them, so the line goes when the fault is mended.
 */
@Tag("third")
class ThirdCoreCasesTest {
    private static final int SEEDS = 3;
    private static final String GAP = "# third core gap: ";

    static List<Path> files() throws IOException {
        try (Stream<Path> kept = Files.walk(Path.of("cases"));
                Stream<Path> open = Files.walk(Path.of("open-cases"))) {
            return Stream.concat(kept, open)
                    .filter(Files::isRegularFile)
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void keepsEveryPromiseUnlessItIsAKnownGap(Path file) throws IOException {
        String text = Files.readString(file);
        Case kept = CaseReader.read(text);
        Network network = kept.blueprint().read();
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
}
