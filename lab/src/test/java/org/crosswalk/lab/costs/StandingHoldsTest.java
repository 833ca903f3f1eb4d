package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Costs.Count;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer with more holds than it keeps in the heap. Costs are counted in the store, and not timed. */
class StandingHoldsTest {
    private static final int MANY = 10_000;
    private static final int WINDOW = 200;

    private Network network;
    private Bench bench;

    private void begin(boolean isStrict) {
        network = NetworkReader.read(Map.of(
                "peers/north/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);",
                "peers/south/schema.sql",
                        "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER CHECK (grade <= 10));",
                "peers/north/peer.toml", "api = \"127.0.0.1:7001\"\nlink = \"127.0.0.1:8001\"",
                "peers/south/peer.toml",
                        "api = \"127.0.0.1:7002\"\nlink = \"127.0.0.1:8002\""
                                + (isStrict ? "\n[trust]\nstrict_order = [\"north\"]" : ""),
                "mappings/all.map", "mapping grades: north.exam(id: i, grade: g) -> south.exam(id: i, grade: g)."));
        bench = new Bench(network, new byte[32]);
    }

    private void grade(long exam, long grade) {
        Edit edit = new Edit.Upsert(
                network.peer("north").tables().get("exam"), Map.of(0, new Value.Int(exam), 1, new Value.Int(grade)));
        bench.submit(
                "north", null, List.of(edit), outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        bench.settle();
    }

    /** Enters these exams, and returns how often the stores were used for the last few. */
    private long enter(int from, int to, long grade) {
        for (int exam = from; exam < to; exam++) {
            if (exam == to - WINDOW) {
                bench.report(1);
            }
            grade(exam, grade);
        }
        return Stream.of(Count.GETS, Count.SCANS, Count.SCANNED_KEYS, Count.PUTS, Count.DELETES)
                .mapToLong(bench.costs()::of)
                .sum();
    }

    private long held() {
        return bench.engine("south").status().held();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneMoreHoldCostsTheSameHoweverManyStand(boolean isStrict) {
        begin(isStrict);

        long few = enter(0, 2 * WINDOW, 11);
        long many = enter(2 * WINDOW, 10 * WINDOW, 11);

        assertThat(held()).isEqualTo(10 * WINDOW);
        assertThat(many).isLessThan(2 * few);
    }

    @Test
    void allThatStandsBehindAStrictHoldOutlastsARestartAndShowsWithIt() {
        begin(true);
        grade(-1, 11);
        enter(0, MANY, 7);
        bench.redefine(network, Set.of("south"));
        bench.settle();

        assertThat(held()).isEqualTo(MANY + 1);
        assertThat(bench.engine("south").held(null, 3))
                .extracting(Hold::reason)
                .containsExactly("check", "row_held", "row_held");

        grade(-1, 10);

        assertThat(held()).isZero();
        assertThat(bench.engine("south").rows(network.peer("south").tables().get("exam"), null, 2 * MANY))
                .hasSize(MANY + 1);
    }
}
