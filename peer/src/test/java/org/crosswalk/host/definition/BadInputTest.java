package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a file holds, reading gives a network or a {@link DefinitionException}. */
class BadInputTest {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000);
    private static final Pattern PIECE = Pattern.compile("\\w+|\\s+|.");
    private static final List<String> EXTRA = List.of(
            "NULL",
            "_",
            "\"",
            "'",
            "`",
            "/*",
            "--",
            "\0",
            "😀",
            "\\u",
            "1e999999999999",
            "99999999999999999999",
            "0",
            "-",
            "||",
            "::",
            " CASE ",
            " WHEN ",
            " NOT ",
            " IN ",
            " CAST(",
            " AS ",
            " round(",
            " coalesce()",
            " DATE ",
            " ALTER TABLE exam ADD ",
            " CREATE INDEX ON ",
            " DEFAULT ",
            " UNIQUE ",
            "[[",
            "{",
            "2024-13-01",
            "'''",
            "inf");

    @ParameterizedTest
    @ValueSource(strings = {Sample.SCHEMA, Sample.MAP, Sample.TOML})
    void survivesRandomEdits(String file) {
        Sample sample = new Sample();
        List<String> original = PIECE.matcher(sample.files.get(file))
                .results()
                .map(MatchResult::group)
                .toList();
        int refused = 0;
        for (int seed = 0; seed < ROUNDS; seed++) {
            String text = mutated(original, new Random(seed));
            try {
                Network network = sample.with(file, text).read();
                Cycles.of(network);
                Warnings.of(network);
            } catch (DefinitionException e) {
                refused++;
                assertThat(e.problems()).as("seed %d", seed).isNotEmpty().allMatch(problem -> problem.line() > 0);
            } catch (RuntimeException | StackOverflowError e) {
                throw new AssertionError("seed " + seed + ":\n" + text, e);
            }
        }
        assertThat(refused).as("edits that made the file invalid").isBetween(ROUNDS / 2, ROUNDS - 1);
    }

    private static String mutated(List<String> original, Random random) {
        List<String> pieces = new ArrayList<>(original);
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            List<String> source = random.nextBoolean() ? original : EXTRA;
            String other = source.get(random.nextInt(source.size()));
            int at = random.nextInt(pieces.size());
            switch (random.nextInt(3)) {
                case 0 -> pieces.remove(at);
                case 1 -> pieces.add(at, other);
                default -> pieces.set(at, other);
            }
        }
        return String.join("", pieces);
    }

    @ParameterizedTest
    @CsvSource({"(, )", "'- ', ''", "'', ' + 1'", "abs(, )", "'', ::int", "'CASE WHEN TRUE THEN ', ' END'"})
    void limitsNesting(String before, String after) {
        assertThatCode(() -> Cycles.of(
                        withValue(before.repeat(99) + "s" + after.repeat(99)).read()))
                .doesNotThrowAnyException();
        assertThat(withValue(before.repeat(10_000) + "s" + after.repeat(10_000)).problems())
                .containsExactly("mappings/exams.map:1: an expression may be 100 levels deep");
    }

    @Test
    void limitsSizes() {
        assertRefused(withValue("NOT ".repeat(10_000) + "s"), "100 levels deep");
        assertRefused(withValue("(".repeat(40) + "s" + " IN (NULL, NULL))".repeat(40)), "1000000 parts");
        assertRefused(withValue("s" + " + 1".repeat(60_000)), "100000 words and signs");
        assertRefused(withValue("9".repeat(1_000_000)), "1000 digits");
        assertRefused(withValue("s".repeat(200)), "128 characters");
        assertRefused(new Sample().with(Sample.MAP, " ".repeat(NetworkFolder.MAX_FILE_BYTES + 1)), "8 MiB");
        assertRefused(new Sample().with(Sample.SCHEMA, "x;\n".repeat(20_000)), "limit of 10000 errors");
        assertRefused(new Sample().with(Sample.TOML, "api = " + "[".repeat(20_000)), "syntax error");
    }

    private static void assertRefused(Sample sample, String cause) {
        assertThat(sample.problems()).anyMatch(problem -> problem.contains(cause));
    }

    private static Sample withValue(String value) {
        return new Sample().with(Sample.MAP, "mapping m: north.student(id: s) -> north.student(id: " + value + ").");
    }
}
