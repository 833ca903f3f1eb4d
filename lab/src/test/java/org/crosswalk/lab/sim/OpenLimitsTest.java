package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where a promise still ends at a size or a count. A test that passes is the same case within the limit. */
class OpenLimitsTest {
    private final Network network = Networks.of("""
        CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);
        CREATE TABLE appeal (exam INTEGER PRIMARY KEY, grade INTEGER);
        CREATE TABLE failure (exam INTEGER PRIMARY KEY);
        CREATE TABLE room (id INTEGER PRIMARY KEY);
        """, """
        mapping a: north.exam(id: i, grade: g) -> east.exam(id: i, grade: g).
        mapping b: east.exam(id: i, grade: g) -> south.exam(id: i, grade: g).
        mapping c: south.appeal(exam: i, grade: g), south.exam(id: i, grade: 1) -> south.exam(id: i, grade: g).
        mapping d: south.exam(id: i, grade: 1) -> south.failure(exam: i).
        mapping e: north.room(id: i) -> south.room(id: i).
        """, "north", "east", "south");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    OpenLimitsTest() {
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    @Test
    void aLaterEditBeatsASmallTransaction() {
        assertThat(gradeAfterAConflictWithASheetOf(1_999)).isEqualTo(value(9));
    }

    @Test
    void aLaterEditBeatsALargeTransaction() {
        assertThat(gradeAfterAConflictWithASheetOf(2_000)).isEqualTo(value(9));
    }

    @Test
    void aSmallOutageIsListedAtAPeerThatHasHadNothing() {
        assertThat(listedAtSouthOf(10)).isEqualTo(10);
    }

    @Test
    void aLargeOutageIsListedAtAPeerThatHasHadNothing() {
        assertThat(listedAtSouthOf(100)).isEqualTo(100);
    }

    /** An appeal replaces a failing grade, and so closes the filter that lets it in. Whichever grade shows, the failures must go by it. */
    @Test
    void onlyTheGradeThatShowsPassesAFilter() {
        commit("north", insert(at("north", "exam"), 1, 1));
        cluster.runUntilQuiet();
        commit("south", insert(at("south", "appeal"), 1, 6));
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").read().rows("failure"))
                .as("the failures, beside the grade %s", gradeAt("south"))
                .hasSize(gradeAt("south").equals(value(1)) ? 1 : 0);
    }

    @Test
    @ExpectedToFail("only local edits are refused for want of room, and a write of a neighbour's rows stops the peer")
    void aPeerWhoseDiskIsFullOfItsNeighboursRowsCanStillBeRead() {
        cluster.host("east").disk().setRoom(0);
        commit("north", insert(at("north", "exam"), 1, 7));

        assertThat(cluster.runUntil(() -> !cluster.host("east").isUp(), 5_000))
                .as("east has stopped")
                .isFalse();
    }

    /** East regrades a fifth of a second after north has its answer, and has heard nothing of the sheet. */
    private Value gradeAfterAConflictWithASheetOf(int edits) {
        commit("north", insert(at("north", "exam"), 1, 7));
        cluster.runUntilQuiet();
        cluster.host("east").setOffline(true);
        cluster.runUntilQuiet();
        List<Edit> sheet = new ArrayList<>(List.of(update(at("north", "exam"), 1, 1, 8)));
        while (sheet.size() < edits) {
            sheet.add(insert(at("north", "failure"), sheet.size()));
        }
        commit("north", sheet.toArray(Edit[]::new));
        cluster.runFor(200);
        commit("east", update(at("east", "exam"), 1, 1, 9));
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();
        return gradeAt("east");
    }

    private long listedAtSouthOf(int transactions) {
        cluster.host("east").kill();
        for (int id = 1; id <= transactions; id++) {
            commit("north", insert(at("north", "exam"), id, 7));
        }
        cluster.runUntilQuiet();
        return cluster.host("south").engine().held(null, 1_000).stream()
                .map(Hold::transaction)
                .distinct()
                .count();
    }

    private Value gradeAt(String peer) {
        return cluster.host(peer).read().rows("exam").values().iterator().next().get(1);
    }

    private void commit(String peer, Edit... edits) {
        assertThat(cluster.commit(peer, null, List.of(edits))).isInstanceOf(Outcome.Committed.class);
    }

    private Table at(String peer, String table) {
        return Networks.table(network, peer, table);
    }
}
