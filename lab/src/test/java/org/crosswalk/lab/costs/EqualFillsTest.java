package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every table's first id is 1, so many tables' placeholders are filled with one number. */
class EqualFillsTest {
    @Test
    @ExpectedToFail("bindings are found by their value alone, whatever their table")
    void aFillDoesNotSearchEveryTableForEachOtherTablesFill() {
        assertThat(workOfLastFill(24)).isLessThan(9 * workOfLastFill(8));
    }

    private static long workOfLastFill(int tables) {
        SmallNetwork network = new SmallNetwork(
                Map.of(
                        "a",
                        repeated(tables, "CREATE TABLE t%d (code TEXT PRIMARY KEY);"),
                        "b",
                        repeated(tables, "CREATE TABLE t%d (id INTEGER PRIMARY KEY, code TEXT UNIQUE);")),
                repeated(tables, "mapping m%d: a.t%1$d(code: c) -> b.t%1$d(id: i, code: c).%n"));
        long work = 0;
        for (int table = 0; table < tables; table++) {
            commit(network, "a", network.insert("a", "t" + table, new Value.Text("x")));
            Step.Change row = network.rows("b", "t" + table).getFirst();
            work = LimitedWork.iterations(() ->
                    commit(network, "b", new Edit.Update(row.table(), row.key(), Map.of(0, new Value.Int(1)))));
        }
        return work;
    }

    private static void commit(SmallNetwork network, String peer, Edit edit) {
        network.bench.submit(
                peer, null, List.of(edit), outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        network.bench.settle();
    }

    private static String repeated(int tables, String format) {
        return IntStream.range(0, tables).mapToObj(format::formatted).collect(Collectors.joining());
    }
}
