package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Costs.Count;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Large work is done in bounded turns, and small writes go on between them. Each exam gives a row in each of the tables t0, t1 and so on. */
class TurnsTest {
    private static final int MOST_IN_A_TURN = 20_000;

    private final List<Outcome> answers = new ArrayList<>();
    private Network network;
    private Bench bench;

    @Test
    void aWideFanOutKeepsNoSmallWriteWaiting() {
        begin("b", 12, 2_400);
        submit(List.of(put("course", 1, 2)));
        bench.tick();
        answers.clear();
        submit(List.of(put("course", 2, 1)));
        bench.tick();
        assertThat(answers).singleElement().isInstanceOf(Outcome.Committed.class);
        assertThat(bench.engine("a").status().idle()).isFalse();
    }

    @Test
    void manyFanOutsTakeManyTurns() {
        begin("b", 1, 500);
        // Once b counts as away, no window keeps the commits back.
        bench.setOnline("b", false);
        bench.tick();
        bench.skip(30_000);
        bench.settle();
        IntStream.range(2, 62).forEach(credits -> submit(List.of(put("course", 1, credits))));
        assertThat(busiestTurn(Count.CLAIMS)).isPositive().isLessThan(MOST_IN_A_TURN);
        assertThat(answers).hasSize(60).allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    @ExpectedToFail("the rules within a peer run to their end in one turn")
    void aFanOutWithinThePeerTakesManyTurns() {
        begin("a", 1, 15_000);
        submit(List.of(put("course", 1, 2)));
        assertThat(busiestTurn(Count.PUTS)).isLessThan(MOST_IN_A_TURN);
    }

    private void begin(String target, int tables, int exams) {
        StringBuilder schema = new StringBuilder("""
            CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course);
            """);
        StringBuilder mappings = new StringBuilder();
        for (int t = 0; t < tables; t++) {
            schema.append("CREATE TABLE t%d (id INTEGER PRIMARY KEY, credits INTEGER);".formatted(t));
            mappings.append(
                    "mapping m%d: a.exam(id: e, course: c), a.course(code: c, credits: n) -> %s.t%1$d(id: e, credits: n).%n"
                            .formatted(t, target));
        }
        network = NetworkReader.read(Map.of(
                "peers/a/schema.sql", schema.toString(),
                "peers/b/schema.sql", schema.toString(),
                "peers/a/peer.toml", "api = \"127.0.0.1:20000\"\nlink = \"127.0.0.1:20001\"",
                "peers/b/peer.toml", "api = \"127.0.0.1:20002\"\nlink = \"127.0.0.1:20003\"",
                "mappings/all.map", mappings.toString()));
        bench = new Bench(network, new byte[32]);
        submit(List.of(put("course", 1, 1)));
        submit(IntStream.range(0, exams).mapToObj(id -> put("exam", id, 1)).toList());
        bench.settle();
        answers.clear();
    }

    private Edit put(String table, int key, int value) {
        return new Edit.Upsert(
                network.peer("a").tables().get(table), Map.of(0, new Value.Int(key), 1, new Value.Int(value)));
    }

    private void submit(List<Edit> edits) {
        bench.submit("a", null, edits, answers::add);
    }

    private long busiestTurn(Count what) {
        long most = 0;
        for (bench.report(1); bench.tick(); bench.report(1)) {
            most = Math.max(most, bench.costs().of(what));
        }
        return most;
    }
}
