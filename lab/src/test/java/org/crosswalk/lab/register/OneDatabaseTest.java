package org.crosswalk.lab.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class OneDatabaseTest {
    private static final int RANDOM_HISTORIES = 40;
    private static final int DELAYS = 3;

    static List<Path> histories() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("histories"))) {
            return files.sorted().toList();
        }
    }

    /** One with a line {@code # known gap: KIND} must differ in that way, so the line goes with the fix. A line {@code # judge: NAME} chooses another judge. */
    @ParameterizedTest
    @MethodSource("histories")
    void aKeptHistoryEndsAsInOneDatabase(Path file) throws IOException {
        String text = Files.readString(file);
        History history = History.parse(text);
        Optional<Judge> other = Stream.of(Judge.values())
                .filter(judge -> text.contains("# judge: " + judge))
                .findAny();
        for (long seed : delays(text)) {
            Comparison comparison = new Comparison(history.consortium(), seed);

            Optional<Difference> difference = other.isPresent()
                    ? other.get().play(history, seed).map(Failure::difference)
                    : comparison.play(history.turns());

            if (text.contains("# known gap: ")) {
                assertThat(text)
                        .contains("# known gap: " + difference.orElseThrow().kind());
            } else if (other.isPresent()) {
                assertThat(difference).isEmpty();
            } else {
                assertThat(difference).isEmpty();
                assertThat(history.turns())
                        .as("the transactions, of which the model must allow each")
                        .filteredOn(turn -> turn.deed() == Turn.Deed.COMMIT || turn.deed() == Turn.Deed.UNDO)
                        .hasSize(comparison.commits());
            }
        }
    }

    /** A fault that only some delays bring names them in a line {@code # delays: SEED}. */
    private static long[] delays(String text) {
        Matcher named = Pattern.compile("# delays: (\\d+)").matcher(text);
        return named.find()
                ? new long[] {Long.parseLong(named.group(1))}
                : LongStream.range(0, DELAYS).toArray();
    }

    @ParameterizedTest
    @CsvSource({
        "ONE_DATABASE, UNDOS",
        "ONE_DATABASE, KEYS",
        "ONE_DATABASE, MOVES",
        "ONE_DATABASE, TAKEOVERS",
        "TRACERS, MOVES",
        "TWINS, MOVES"
    })
    void noJudgeObjectsToRandomOnes(Judge judge, Mix mix) {
        assertThat(LongStream.range(0, RANDOM_HISTORIES)
                        .mapToObj(seed -> judge.play(judge.draw(mix, seed), seed))
                        .flatMap(Optional::stream))
                .isEmpty();
    }
}
