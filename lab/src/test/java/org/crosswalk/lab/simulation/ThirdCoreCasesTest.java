package org.crosswalk.lab.simulation;

import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import java.nio.file.Files;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.provider.MethodSource;
import org.crosswalk.network.Network;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import static org.assertj.core.api.Assertions.assertThat;


/**
 * Plays every shrunk case on the third core, each under the delays of several seeds. One with a line {@code # third core gap: WHY} must fail
 * under some of them, so the line goes when the fault is mended.
 */
@Tag("third")
class ThirdCoreCasesTest {
    private static final int SEEDS = 4;
    private static final String GAP = "# third core gap: ";
    private static final WorkLimit LIMIT = new WorkLimit(WorkLimit.USUAL.iterations() / 8);

    static List<Path> files() throws IOException {
        try (Stream<Path> kept = Files.walk(Path.of("cases"));
                Stream<Path> open = Files.walk(Path.of("open-cases"))) {
            return Stream.concat(kept, open).filter(Files::isRegularFile).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void keepsEveryPromiseUnlessItIsAKnownGap(Path file) throws IOException {
        String text = Files.readString(file);
        Case kept = CaseReader.read(text);
        Network network = kept.blueprint().read();
        Optional<String> failure = LongStream.range(kept.seed(), kept.seed() + SEEDS)
                .mapToObj(seed -> Trial.play(kept.with(seed), network, LIMIT))
                .filter(verdict -> verdict.failure() != null)
                .map(verdict -> "seed %d: %s".formatted(verdict.played().seed(), verdict.describe()))
                .findFirst();
        if (text.lines().anyMatch(line -> line.startsWith(GAP))) {
            assertThat(failure).as("%s passes, so remove its line '%s'", file, GAP).isPresent();
        } else {
            assertThat(failure).as("%s", file).isEmpty();
        }
    }
}
