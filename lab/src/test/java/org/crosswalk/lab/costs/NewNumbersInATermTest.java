package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A new number changes the key of her flat exam, which has its term too. That is no news to the term's other exams. */
class NewNumbersInATermTest {
    private static final String HOME = """
        CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE);
        CREATE TABLE term (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER REFERENCES student, term INTEGER REFERENCES term,
          grade INTEGER, UNIQUE (student, term));
        """;
    private static final String HOST =
            "CREATE TABLE record (number TEXT, term TEXT, grade INTEGER, PRIMARY KEY (number, term));";
    private static final String EXAM =
            "home.student(id: s, number: n), home.term(id: t, code: c), home.exam(id: e, student: s, term: t, grade: g)";
    private static final String RECORD = "host.record(number: n, term: c, grade: g)";

    @Test
    void oneNewNumberCostsNothingForTheOthers() {
        assertThat(putsForOneNewNumber(200)).isLessThan(2 * putsForOneNewNumber(10));
    }

    private static long putsForOneNewNumber(int students) {
        SmallNetwork network = new SmallNetwork(
                Map.of("home", HOME, "host", HOST),
                "mapping out: %s -> %s.\nmapping back: %s -> %s.".formatted(EXAM, RECORD, RECORD, EXAM));
        commit(network, "home", students, id -> network.insert("home", "student", new Value.Int(id), number(id)));
        commit(
                network,
                "host",
                students,
                id -> network.insert("host", "record", number(id), new Value.Text("26F"), new Value.Int(7)));
        network.bench.report(1);

        commit(network, "home", 1, id -> network.update("home", "student", new Value.Int(id), 1, new Value.Text("S0")));
        long puts = network.bench.costs().of(Costs.Count.PUTS);
        assertThat(network.rows("host", "record")).hasSize(students);
        assertThat(network.rows("home", "student")).hasSize(students);
        return puts;
    }

    private static Value number(int id) {
        return new Value.Text("R" + id);
    }

    private static void commit(SmallNetwork network, String peer, int count, IntFunction<Edit> edit) {
        List<Edit> edits = IntStream.range(0, count).mapToObj(edit).toList();
        network.bench.submit(peer, null, edits, outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        network.bench.settle();
    }
}
