package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class UnsealedHoldTest {
    private final Network network = Networks.of(
            "CREATE TABLE student (id INTEGER PRIMARY KEY); CREATE TABLE exam (id INTEGER PRIMARY KEY);",
            """
            mapping a: north.exam(id: i) -> south.exam(id: i).
            mapping b: south.exam(id: i) -> west.exam(id: i).
            """,
            "north",
            "south",
            "west");

    @Test
    void aTransactionWhoseOriginLeftBeforeItsSealIsListedWithItsRow() {
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.setCut("south", "north", true);

        cluster.commit(
                "north",
                null,
                List.of(new Edit.Insert(Networks.table(network, "north", "exam"), Map.of(0, new Value.Int(7)))));
        cluster.runFor(60_000);

        assertThat(cluster.host("west").engine().held(null, 10)).singleElement().satisfies(hold -> {
            assertThat(hold.table().name()).isEqualTo("exam");
            assertThat(hold.key()).containsExactly(new Value.Int(7));
        });
    }
}
