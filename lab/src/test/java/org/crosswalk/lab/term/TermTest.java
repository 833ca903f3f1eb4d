package org.crosswalk.lab.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TermTest {
    private static final long ADA = 1;
    private static final List<Mishaps.Fault> ALL_FAULTS = List.of(Mishaps.Fault.values());

    private final Registries registries =
            new Registries(Map.of("a", Keys.CODES, "b", Keys.CODES), List.of("ab"), List.of(), 0);
    private final Roll roll = new Roll();
    private final Witness witness = new Witness("b", registries, roll);

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void noPromiseIsBrokenUnderFaults(long seed) {
        Term term = Term.play(settings(Registries.SHAPES, ALL_FAULTS, 40, 6, Integer.MAX_VALUE, Work.RENUMBER), seed);

        assertThat(term.breaches).isEmpty();
        assertThat(term.committed()).isGreaterThan(50);
    }

    /** Several campuses have entered each course, and an exam gets to a campus by two routes of one length. */
    @ParameterizedTest
    @ValueSource(longs = {18, 32, 55, 59})
    void noChaseIsStoppedOnATriangleOrADiamond(long seed) {
        Term.Settings settings = settings(
                List.of("ab ac bd cd de", "ab bc ca"),
                List.of(),
                3,
                30,
                3,
                Work.RENUMBER,
                Work.REGRADE,
                Work.CORRECT,
                Work.STRIKE,
                Work.RESIT,
                Work.RENAME,
                Work.EXPEL,
                Work.LEAVE);

        assertThat(Term.play(settings, seed).breaches).isEmpty();
    }

    /** On a diamond with ids, the code of a course that two campuses have entered comes back as an echo of either. */
    @ParameterizedTest
    @ValueSource(longs = {15052, 15062})
    void noChaseIsStoppedByTheEchoOfASharedCode(long seed) {
        Term term = Term.play(settings(Registries.SHAPES, ALL_FAULTS, 40, 10, Integer.MAX_VALUE, Work.RENUMBER), seed);

        assertThat(term.breaches).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void noneIsBrokenIfAFewStudentsAreEditedAllTheTime(long seed) {
        Term term = Term.play(settings(Registries.SHAPES, ALL_FAULTS, 20, 20, 4, Work.RENUMBER), seed);

        assertThat(term.breaches).isEmpty();
    }

    /**
     * In the first two, an older wave brings an exam to a relay before its sheet's own wave does. In the third, a correction names a student by a
     * number that she has left in a hidden wave. No short script repeats these.
     */
    @ParameterizedTest
    @ValueSource(longs = {820038, 980035, 980033})
    void aWaveShowsOnlyWithThoseThatItRestsOn(long seed) {
        Term term = Term.play(settings(Registries.SHAPES, ALL_FAULTS, 40, 10, Integer.MAX_VALUE), seed);

        assertThat(term.breaches).isEmpty();
    }

    static List<Path> scripts() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("terms"))) {
            return files.sorted().toList();
        }
    }

    /** A comment may name the seed of the delays under which it first failed. */
    @ParameterizedTest
    @MethodSource("scripts")
    void aKeptScriptBreaksNoPromise(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        long first = lines.stream()
                .filter(line -> line.startsWith("# seed "))
                .mapToLong(line -> Long.parseLong(line.substring("# seed ".length())))
                .findFirst()
                .orElse(0);

        for (long seed = first; seed < first + 3; seed++) {
            assertThat(Term.play(Script.parse(lines), seed).breaches).isEmpty();
        }
    }

    private static Term.Settings settings(
            List<String> shapes, List<Mishaps.Fault> faults, int seconds, int rate, int students, Work... without) {
        List<Work> work = Stream.of(Work.values())
                .filter(each -> !List.of(without).contains(each))
                .toList();
        return new Term.Settings(shapes, List.of(Keys.values()), work, faults, seconds, rate, students, 0);
    }

    @Test
    void theWitnessNoticesEachPlantedFault() throws IOException {
        Sent registration = committed(1);
        roll.students.put(ADA, new Roll.Student(registration, Set.of("a", "b"), false));
        long number = roll.enter(new Cell(Cell.Topic.NUMBER, ADA), registration);
        long name = roll.enter(new Cell(Cell.Topic.NAME, ADA), registration);
        Sent correction = committed(2);
        long newNumber = roll.enter(new Cell(Cell.Topic.NUMBER, ADA), correction);
        long newName = roll.enter(new Cell(Cell.Topic.NAME, ADA), correction);
        long lastName = roll.enter(new Cell(Cell.Topic.NAME, ADA), committed(3));

        witness.step(1, showing(number, name));
        witness.step(2, showing(number, newName));
        witness.read(3, showing(number, lastName), List.of());
        witness.step(4, showing(newNumber, name));
        witness.step(5, showing(newNumber, number));
        witness.step(6, new View(new Tables(peer()), Keys.CODES));
        witness.step(7, showing(newNumber, lastName));

        assertThat(witness.judge(showing(newNumber, newName), List.of()).stream()
                        .map(Breach::kind)
                        .distinct())
                .containsExactly("split", "overtaken", "backwards", "astray", "flicker", "returns", "wrong at rest");
    }

    private Sent committed(int number) {
        Sent sent = new Sent("a", Work.RENAME, number);
        sent.answer = new Outcome.Committed("a:" + number, String.valueOf(number));
        roll.sent.add(sent);
        return sent;
    }

    private Peer peer() throws IOException {
        return Scenario.networkOf(registries.setting()).peer("b");
    }

    private View showing(long number, long name) throws IOException {
        Tables tables = new Tables(peer());
        Value key = new Value.Text("R" + number);
        tables.apply(List.of(new Step.Change(
                Objects.requireNonNull(tables.peer().tables().get("student")),
                List.of(key),
                List.of(key, new Value.Int(ADA), new Value.Text("N" + name)))));
        return new View(tables, Keys.CODES);
    }
}
