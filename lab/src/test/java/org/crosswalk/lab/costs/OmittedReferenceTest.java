package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** Each exam comes to south twice: from north with its letter, and then from an office without one. */
class OmittedReferenceTest {
    private static final int BATCH = 50;
    private static final Value C = new Value.Text("C");

    private final SmallNetwork peers = new SmallNetwork(
            Map.of(
                    "north", "CREATE TABLE exam (student INT PRIMARY KEY, grade TEXT);",
                    "office", "CREATE TABLE exam (student INT PRIMARY KEY);",
                    "south", """
            CREATE TABLE scale (letter TEXT PRIMARY KEY, points INT);
            CREATE TABLE exam (student INT PRIMARY KEY, grade TEXT NOT NULL REFERENCES scale);
            """,
                    "archive", "CREATE TABLE exam (student INT PRIMARY KEY, points INT);"),
            """
            mapping graded: north.exam(student: s, grade: g) -> south.exam(student: s, grade: g).
            mapping booked: office.exam(student: s) -> south.exam(student: s).
            mapping filed: south.exam(student: s, grade: g), south.scale(letter: g, points: p)
              -> archive.exam(student: s, points: p).
            """);
    private final Bench bench = peers.bench;

    @Test
    void anExamCostsTheSameHoweverManyHaveItsLetter() {
        insert("south", "scale", C, new Value.Int(75));
        long first = scansToEnter(0);
        scansToEnter(BATCH);
        scansToEnter(2 * BATCH);

        assertThat(scansToEnter(3 * BATCH)).isLessThan(2 * first);
        assertThat(peers.rows("archive", "exam"))
                .hasSize(4 * BATCH)
                .allMatch(exam -> exam.row().getLast().equals(new Value.Int(75)));
    }

    private long scansToEnter(int firstStudent) {
        bench.report(1);
        for (int student = firstStudent; student < firstStudent + BATCH; student++) {
            insert("north", "exam", new Value.Int(student), C);
            insert("office", "exam", new Value.Int(student));
        }
        return bench.costs().of(Costs.Count.SCANS);
    }

    private void insert(String peer, String table, Value... values) {
        Edit edit = peers.insert(peer, table, values);
        bench.submit(peer, null, List.of(edit), outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        bench.settle();
    }
}
