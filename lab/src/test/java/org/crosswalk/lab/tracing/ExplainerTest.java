package org.crosswalk.lab.tracing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.State;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** The account of south's rows. North sends it exams. */
class ExplainerTest {
    private static final int GRADE = 1;
    private static final int ROOM = 2;

    private final Network network = NetworkReader.read(Map.of(
            "peers/north/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, room INTEGER);",
            "peers/south/schema.sql",
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER CHECK (grade <= 10), room INTEGER);",
            "peers/north/peer.toml", "api = \"127.0.0.1:7001\"\nlink = \"127.0.0.1:8001\"",
            "peers/south/peer.toml", "api = \"127.0.0.1:7002\"\nlink = \"127.0.0.1:8002\"",
            "mappings/all.map",
                    "mapping exams: north.exam(id: i, grade: g, room: r) -> south.exam(id: i, grade: g, room: r)."));
    private final Bench bench = new Bench(network, new byte[32]);

    private Table exams(String peer) {
        return network.peer(peer).tables().get("exam");
    }

    private Edit set(String peer, long exam, int column, long value) {
        return new Edit.Upsert(
                exams(peer), new HashMap<>(Map.of(0, new Value.Int(exam), column, new Value.Int(value))));
    }

    private void commit(String peer, List<Edit> edits) {
        bench.submit(peer, null, edits, outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        bench.settle();
    }

    private void commit(String peer, long exam, int column, long value) {
        commit(peer, List.of(set(peer, exam, column, value)));
    }

    private List<Explanation.Source> grades(long exam) {
        return bench.engine("south")
                .why(exams("south"), List.of(new Value.Int(exam)))
                .cells()
                .getFirst()
                .sources();
    }

    private Status.Rows collisions() {
        return bench.engine("south").status().collisions();
    }

    @Test
    void anOverriddenValueIsKeptHoweverLongTheRowsHistoryIs() {
        commit("north", 1, GRADE, 6);
        commit("south", 1, GRADE, 8);
        for (int room = 0; room < 300; room++) {
            commit(room % 2 == 0 ? "north" : "south", 1, ROOM, room);
        }

        assertThat(grades(1))
                .extracting(Explanation.Source::value, source -> source.fate().state())
                .containsExactly(tuple(new Value.Int(8), State.SHOWN), tuple(new Value.Int(6), State.OVERRIDDEN));
    }

    @Test
    void aHeldValueIsListedBesideTheOneThatShows() {
        commit("north", 1, GRADE, 6);
        commit("north", 1, GRADE, 11);

        assertThat(grades(1))
                .extracting(Explanation.Source::value, source -> source.fate().state())
                .containsExactly(tuple(new Value.Int(6), State.SHOWN), tuple(new Value.Int(11), State.HELD));
    }

    @Test
    void twoInsertsUnderOneKeyCollideUntilSomebodyChooses() {
        commit("south", 1, GRADE, 6);
        commit("south", 2, GRADE, 5);
        commit("north", 1, GRADE, 7);
        commit("north", 2, GRADE, 5);

        assertThat(collisions().count()).isEqualTo(1);
        assertThat(collisions().rows()).containsExactly("exam(id = 1)");

        commit("south", 1, GRADE, 8);

        assertThat(collisions()).isEqualTo(new Status.Rows(0, List.of()));
    }

    @Test
    void conflictsAreFoundOnEveryPage() {
        commit(
                "north",
                IntStream.range(0, 2_500)
                        .mapToObj(exam -> set("north", exam, GRADE, 6))
                        .toList());
        commit("south", 7, GRADE, 8);
        commit("south", List.of(new Edit.Delete(exams("south"), List.of(new Value.Int(2_400)))));

        Conflicts first = bench.engine("south").conflicts(exams("south"), null);
        Conflicts second = bench.engine("south").conflicts(exams("south"), first.next());

        assertThat(Stream.concat(first.rows().stream(), second.rows().stream()))
                .extracting(Explanation::key)
                .containsExactlyInAnyOrder(List.of(new Value.Int(7)), List.of(new Value.Int(2_400)));
        assertThat(first.searched() + second.searched()).isEqualTo(2_500);
        assertThat(second.next()).isNull();
    }
}
