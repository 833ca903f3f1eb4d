package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exam that only names its course at a relay with ids is no news to the course's other exams. On a ring, they would all go round again. */
class RepeatedNamesTest {
    private static final String BY_CODE = """
        CREATE TABLE course (code TEXT PRIMARY KEY, title TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course TEXT REFERENCES course);
        """;
    private static final String BY_ID = """
        CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT UNIQUE, title TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course);
        """;
    private static final Value ART = new Value.Text("ART1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneMoreExamCostsNothingForTheOthers(boolean endsWithIds) {
        assertThat(putsForOneMore(200, endsWithIds)).isLessThan(2 * putsForOneMore(10, endsWithIds));
    }

    private static long putsForOneMore(int exams, boolean endsWithIds) {
        SmallNetwork network = new SmallNetwork(
                Map.of(
                        "north",
                        BY_CODE,
                        "east",
                        "CREATE TABLE exam (id INTEGER PRIMARY KEY, course TEXT);",
                        "south",
                        BY_ID,
                        "west",
                        endsWithIds ? BY_ID : BY_CODE),
                """
                mapping a: north.exam(id: e, course: c), north.course(code: c, title: t)
                  -> south.exam(id: e, course: i), south.course(id: i, code: c, title: t).
                mapping b: east.exam(id: e, course: c) -> south.exam(id: e, course: i), south.course(id: i, code: c).
                mapping c: south.exam(id: e, course: i), south.course(id: i, code: c, title: t) -> %s.
                """.formatted(
                                endsWithIds
                                        ? "west.exam(id: e, course: j), west.course(id: j, code: c, title: t)"
                                        : "west.exam(id: e, course: c), west.course(code: c, title: t)"));
        commit(network, "north", List.of(network.insert("north", "course", ART, new Value.Text("Art"))));
        commit(
                network,
                "north",
                IntStream.range(0, exams)
                        .mapToObj(id -> network.insert("north", "exam", new Value.Int(id), ART))
                        .toList());
        network.bench.report(1);

        commit(network, "east", List.of(network.insert("east", "exam", new Value.Int(exams), ART)));
        long puts = network.bench.costs().of(Costs.Count.PUTS);
        assertThat(network.rows("west", "exam")).hasSize(exams + 1);
        assertThat(network.rows("west", "course")).hasSize(1);
        return puts;
    }

    private static void commit(SmallNetwork network, String peer, List<Edit> edits) {
        network.bench.submit(peer, null, edits, outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        network.bench.settle();
    }
}
