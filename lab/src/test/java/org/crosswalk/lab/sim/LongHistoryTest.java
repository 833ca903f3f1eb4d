package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.List;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;

/** A thesis of 2 MB is saved again and again. */
class LongHistoryTest {
    private final Network network =
            Networks.of("CREATE TABLE thesis (id INTEGER PRIMARY KEY, body TEXT);", "", "north");
    private final Table thesis = Networks.table(network, "north", "thesis");
    private final Cluster cluster = new Cluster(
            network, 1, new Timing(2, 10, 40, 500, 80_000, new Limits(100, 16_384, 256)), new Observer() {});

    @Test
    void aRowIsDeletedAfterTenVersions() {
        assertThat(deleteAfter(10)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aRowIsDeletedAfter240MegabytesOfVersions() {
        assertThat(deleteAfter(120)).isInstanceOf(Outcome.Committed.class);
    }

    private Outcome deleteAfter(int versions) {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.commit("north", null, List.of(insert(thesis, 1, "x")));
        for (int version = 0; version < versions; version++) {
            cluster.commit("north", null, List.of(update(thesis, 1, 1, version + "x".repeat(2 << 20))));
            cluster.runUntilQuiet();
        }
        return cluster.commit("north", null, List.of(delete(thesis, 1)));
    }
}
