package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A filter comes to select a row whose later update its target holds. */
class WidenedFilterTest {
    @Test
    void theRowShowsWithoutThatUpdatesValuesAndTheOthersStay() {
        Cluster cluster = new Cluster(upTo("Arts"), 1, Timing.USUAL, new Observer() {});
        Table student = table(upTo("Arts"), "north", "student");
        cluster.startAll();
        cluster.commit(
                "north", null, List.of(insert(student, 1, "Ada", "Arts", 5), insert(student, 2, "Bo", "Law", 5)));
        cluster.commit(
                "north",
                null,
                List.of(new Edit.Update(student, List.of(value(2)), Map.of(1, value("Bob"), 3, value(50)))));
        cluster.runUntilQuiet();

        for (Host host : cluster.hosts()) {
            host.redefine(upTo("Law"));
            host.start();
        }
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("guest").values())
                .satisfiesExactly(ada -> assertThat(ada).containsExactly(value(1), value("Ada"), value(5)), bo -> {
                    assertThat(bo.get(1)).isInstanceOf(Value.Placeholder.class);
                    assertThat(bo).startsWith(value(2)).endsWith(Value.NULL);
                });
        assertThat(cluster.host("south").engine().held(null, 10))
                .map(Hold::reason)
                .containsExactly("check");
    }

    private static Network upTo(String faculty) {
        return Networks.of("""
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT NOT NULL, faculty TEXT, grade INTEGER);
            CREATE TABLE guest (id INTEGER PRIMARY KEY, name TEXT NOT NULL, grade INTEGER CHECK (grade <= 10));
            """, """
            mapping out: north.student(id: i, name: n, faculty: f, grade: g), f <= '%s' -> south.guest(id: i, name: n, grade: g).
            """.formatted(faculty), "north", "south");
    }
}
