package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The promises that a change of definition still suspends. Exams go straight to south, and rooms by way of east. */
class OpenChangesTest implements Observer {
    private static final Network NARROW = network("", "i > 0");
    private static final Network WIDE = network("", "i <> 0");

    private final Cluster cluster = new Cluster(NARROW, 1, Timing.USUAL, this);
    private final Set<Integer> rowsSeenAtSouth = new TreeSet<>();

    OpenChangesTest() {
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    @Test
    void anOldTransactionWithOneRouteComesWhole() {
        commit(row("exam", -1), row("exam", -2));
        redefine(WIDE, "north", "east", "south");
        assertThat(rowsSeenAtSouth).contains(2).isSubsetOf(0, 2);
    }

    @Test
    void anOldTransactionWithTwoRoutesComesWhole() {
        commit(row("exam", -1), row("room", -1));
        redefine(WIDE, "north", "east", "south");
        assertThat(rowsSeenAtSouth).contains(2).isSubsetOf(0, 2);
    }

    @Test
    @ExpectedToFail("neighbours with different definitions exchange nothing, even by the mappings that both have")
    void aRowThatBothDefinitionsSelectArrivesWhileTheyDiffer() {
        redefine(WIDE, "north");
        commit(row("exam", 1));
        assertThat(cluster.host("south").read().rows("exam")).hasSize(1);
    }

    /** Work takes no virtual time, so the pause is counted in reads of the store. */
    @Test
    void aPeerAnswersBeforeItHasCheckedEveryRowForANewConstraint() {
        int rows = 1_500;
        commit(IntStream.rangeClosed(1, rows).mapToObj(id -> row("memo", id)).toArray(Edit[]::new));
        assertThat(readsBeforeAnAnswerUnder(network("CHECK (id <> 0)", "i > 0")))
                .isLessThan(rows);
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        if (peer.equals("south")) {
            rowsSeenAtSouth.add(tables.rows("exam").size() + tables.rows("room").size());
        }
    }

    private long readsBeforeAnAnswerUnder(Network next) {
        Host north = cluster.host("north");
        long first = north.disk().reads();
        var _ = north.read();
        // At each start the simulator reads all tables once, to compare them with its own.
        long before = north.disk().reads() + (north.disk().reads() - first);
        north.redefine(next);
        north.start();
        assertThat(cluster.commit("north", null, List.of(row("exam", 1)))).isInstanceOf(Outcome.Committed.class);
        long reads = north.disk().reads() - before;
        redefine(next, "east", "south");
        return reads;
    }

    private void redefine(Network next, String... peers) {
        for (String peer : peers) {
            cluster.host(peer).redefine(next);
            cluster.host(peer).start();
        }
        cluster.runUntilQuiet();
    }

    private Edit row(String table, int id) {
        return insert(cluster.host("north").tables().peer().tables().get(table), id);
    }

    private void commit(Edit... edits) {
        assertThat(cluster.commit("north", null, List.of(edits))).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
    }

    private static Network network(String constraint, String filter) {
        return Networks.of("""
            CREATE TABLE exam (id INTEGER PRIMARY KEY);
            CREATE TABLE room (id INTEGER PRIMARY KEY);
            CREATE TABLE memo (id INTEGER PRIMARY KEY %s);
            """.formatted(constraint), """
            mapping a: north.exam(id: i), %1$s -> south.exam(id: i).
            mapping b: north.room(id: i), %1$s -> east.room(id: i).
            mapping c: east.room(id: i) -> south.room(id: i).
            """.formatted(filter), "north", "east", "south");
    }

    @Test
    void whatBreaksItIsThenHeldAlsoAfterAKill() {
        commit(IntStream.rangeClosed(1, 1_500).mapToObj(id -> row("memo", id)).toArray(Edit[]::new));
        commit(row("memo", 2_000), row("memo", 2_001));
        Network stricter = network("CHECK (id <> 2000 AND id <> 3000)", "i > 0");
        Host north = cluster.host("north");
        north.redefine(stricter);
        north.start();

        assertThat(north.engine().status().changing()).isTrue();
        north.kill();
        north.start();
        assertThat(cluster.commit("north", null, List.of(row("memo", 3_000)))).isInstanceOf(Outcome.Refused.class);
        redefine(stricter, "east", "south");

        assertThat(north.read().rows("memo")).hasSize(1_500);
        assertThat(north.engine().status().held()).isEqualTo(1);
        assertThat(north.engine().status().changing()).isFalse();
    }

    /** No step shows that, so the copy for SQL must be made again. */
    @Test
    void aNewRankThatLetsAnotherFillWinBeginsANewSeriesOfSteps() {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", """
        mapping a: north.course(code: k) -> south.course(id: i, code: k).
        mapping b: south.course(id: i, code: k) -> west.course(id: i, code: k).
        """));
        for (String peer : List.of("north", "south", "west")) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE);");
            files.put("peers/" + peer + "/peer.toml", "api = '%1$s:1'\nlink = '%1$s:2'\n".formatted(peer));
        }
        Network first = NetworkReader.read(files);
        Cluster chain = new Cluster(first, 1, Timing.USUAL, new Observer() {});
        chain.startAll();
        var _ = chain.commit("north", null, List.of(insert(Networks.table(first, "north", "course"), 1, 5)));
        chain.runUntilQuiet();
        Host west = chain.host("west");
        for (String peer : List.of("west", "south")) {
            List<Value> key =
                    chain.host(peer).read().rows("course").keySet().iterator().next();
            var _ = chain.commit(
                    peer,
                    null,
                    List.of(new Edit.Update(
                            Networks.table(first, peer, "course"), key, Map.of(0, new Value.Int(peer.length())))));
            chain.runUntilQuiet();
        }
        boolean showsItsOwn = west.read().rows("course").containsKey(List.of(new Value.Int(4)));
        long series = west.engine().stepSeries();

        files.merge(
                "peers/west/peer.toml", "[trust]\nrank = { south = " + (showsItsOwn ? 5 : -5) + " }", String::concat);
        west.redefine(NetworkReader.read(files)
                .after(first, Edition.stampAfter(west.engine().clock()), false));
        west.start();

        assertThat(west.read().rows("course")).containsOnlyKeys(List.of(List.of(new Value.Int(showsItsOwn ? 5 : 4))));
        assertThat(west.engine().stepSeries()).isNotEqualTo(series);
    }
}
