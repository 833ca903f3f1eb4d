package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a relay has taken shows or is listed without its origin, which leaves before it can seal. */
class VanishingOriginTest implements Observer {
    private static final int SEATS = 400;
    private static final String SCHEMA = """
        CREATE TABLE exam (id INTEGER PRIMARY KEY);
        CREATE TABLE hall (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE seat (id INTEGER PRIMARY KEY, hall INTEGER);
        CREATE TABLE place (id INTEGER PRIMARY KEY, hall TEXT);
        """;

    private final Network network = Networks.of(SCHEMA, """
        mapping a: laptop.exam(id: i) -> campus.exam(id: i).
        mapping b: campus.exam(id: i) -> west.exam(id: i).
        mapping c: laptop.seat(id: i, hall: h), laptop.hall(id: h, name: n) -> campus.place(id: i, hall: n).
        """, "laptop", "campus", "west");
    private final Cluster cluster =
            new Cluster(network, 1, new Timing(8, 10, 10, 10, 8_000, new Limits(4_000, 1 << 18, 2)), this);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayThatRestartsStillSealsForIt(boolean losesPower) {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.setCut("campus", "west", true);
        cluster.commit("laptop", null, List.of(insert(table("exam"), 1)));
        cluster.runFor(500);
        cluster.host("laptop").kill();
        if (losesPower) {
            cluster.host("campus").cutPower();
        } else {
            cluster.host("campus").kill();
        }
        cluster.setCut("campus", "west", false);
        cluster.host("campus").start();

        cluster.runFor(Cluster.QUIET_MS);
        assertThat(cluster.host("campus").tables().rows("exam")).hasSize(1);
        assertThat(cluster.host("west").tables().rows("exam")).hasSize(1);
    }

    /** Returns the last step at the campus before the fan-out. */
    private long leaveDuringAFanOut() {
        cluster.startAll();
        cluster.commit("laptop", null, List.of(insert(table("hall"), 1, "old")));
        cluster.commit(
                "laptop",
                null,
                IntStream.range(0, SEATS)
                        .mapToObj(id -> insert(table("seat"), id, 1))
                        .toList());
        cluster.runUntilQuiet();
        long before = cluster.host("campus").engine().lastStep();

        cluster.commit("laptop", null, List.of(update(table("hall"), 1, 1, "new")));
        cluster.commit("laptop", null, List.of(insert(table("exam"), 1)));
        cluster.runFor(100);
        cluster.host("laptop").kill();
        cluster.runFor(Cluster.QUIET_MS);
        return before;
    }

    @Test
    void whatMayStillLackAPartNamesTheLaptopAndHoldsNobodyElseUp() {
        leaveDuringAFanOut();

        cluster.commit("campus", null, List.of(insert(Networks.table(network, "campus", "exam"), 2)));
        cluster.runUntilQuiet();

        assertThat(cluster.host("west").tables().rows("exam")).containsOnlyKeys(List.of(List.of(Networks.value(2))));
        assertThat(cluster.host("campus").engine().held(null, 10))
                .map(Hold::message)
                .containsExactly("it waits for laptop", "it waits for laptop");
        assertThat(cluster.host("west").engine().held(null, 10))
                .map(Hold::message)
                .containsExactly("it waits for laptop");
    }

    @Test
    void anUnfinishedFanOutIsListedAndThenShowsWhole() {
        long before = leaveDuringAFanOut();

        assertThat(halls()).containsOnly("old");
        assertThat(cluster.host("campus").engine().held(null, 10))
                .map(Hold::reason)
                .containsOnly("waiting_for_peer");

        cluster.host("laptop").start();
        cluster.runUntilQuiet();
        assertThat(halls()).containsOnly("new");
        assertThat(cluster.host("campus").engine().held(null, 10)).isEmpty();
        assertThat(cluster.host("campus").engine().steps(before, SEATS).orElseThrow())
                .map(step -> step.changes().size() + step.changesInParts())
                .anyMatch(changes -> changes >= SEATS);
        assertThat(cluster.host("west").tables().rows("exam")).hasSize(1);
    }

    private List<String> halls() {
        return cluster.host("campus").tables().rows("place").values().stream()
                .map(row -> ((Value.Text) row.get(1)).value())
                .toList();
    }

    private Table table(String name) {
        return Networks.table(network, "laptop", name);
    }
}
