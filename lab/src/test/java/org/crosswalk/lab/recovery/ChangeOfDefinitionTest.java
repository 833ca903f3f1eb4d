package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In a chain of three peers: east feeds north, and north feeds south. */
class ChangeOfDefinitionTest {

    private static final String FROM_EAST = "mapping a: east.exam(id: i, grade: g) -> north.exam(id: i, grade: g).\n";
    private static final String TO_SOUTH = "mapping b: north.exam(id: i, grade: g) -> south.exam(id: i, grade: g).\n";
    private static final String DEFAULTS = ", term INTEGER NOT NULL DEFAULT 9, room INTEGER DEFAULT 7";
    private static final int MANY = 6_000;
    private static final List<String> ALL = List.of("east", "north", "south");

    private final Cluster cluster =
            new Cluster(network(ALL, "", FROM_EAST + TO_SOUTH), 1, Timing.USUAL, new Observer() {});

    @Test
    void anOfflinePeerHoldsNobodyUpAndItsEditsAreTranslated() {
        begin();
        cluster.host("east").setOffline(true);
        insert("east", 3, 7);
        Network tenfold = network(ALL, "", (FROM_EAST + TO_SOUTH).replace("grade: g).", "grade: g * 10)."));
        redefine(tenfold, "north", "south");
        insert("north", 4, 8);
        cluster.runUntilQuiet();
        assertThat(rows("south")).containsExactlyInAnyOrder("1 50", "2 60", "4 80");
        assertThat(cluster.host("north").engine().status().behind()).containsExactly("east");

        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(rows("south")).containsExactlyInAnyOrder("1 50", "2 60", "4 80");
        assertThat(cluster.host("east").engine().status().ahead()).containsExactly("north");

        redefine(tenfold, "east");
        assertThat(rows("south")).containsExactlyInAnyOrder("1 500", "2 60", "3 700", "4 80");
        assertThat(cluster.host("north").engine().status().behind()).isEmpty();
    }

    @Test
    void aNewColumnHasItsDefaultInOldRowsAlsoAfterALostDisk() {
        begin();
        redefine(network(ALL, ", term INTEGER NOT NULL DEFAULT 9", FROM_EAST + TO_SOUTH), "east", "north", "south");
        assertThat(rows("north")).containsExactlyInAnyOrder("1 5 9", "2 6 9");

        cluster.host("north").wipe();
        cluster.host("north").start();
        cluster.runUntilQuiet();
        assertThat(rows("north")).containsExactlyInAnyOrder("1 5 9", "2 6 9");
    }

    @Test
    void oldRowsShowNewDefaultsAtOnceAndCanBeEdited() {
        Host north = beginWithManyRows();
        long step = north.engine().lastStep();
        Network next = network(ALL, DEFAULTS, FROM_EAST + TO_SOUTH);
        assertThat(new DefinitionChange(network(ALL, "", FROM_EAST + TO_SOUTH), next).rechecks())
                .isEmpty();
        north.redefine(next);
        north.start();
        assertThat(rows("north")).hasSize(MANY).allMatch(row -> row.endsWith(" 5 9 7"));
        assertThat(north.engine().lastStep()).isEqualTo(step);

        // Even ones are east's, and odd ones north's own.
        Table exam = exam("north");
        List<Edit> edits = new ArrayList<>();
        for (int id = MANY - 2; id < MANY; id++) {
            edits.add(new Edit.Update(exam, List.of(new Value.Int(id)), Map.of(3, Value.NULL)));
            edits.add(new Edit.Update(exam, List.of(new Value.Int(id - 2)), Map.of(1, new Value.Int(6))));
            edits.add(new Edit.Delete(exam, List.of(new Value.Int(id - 4))));
        }
        assertThat(cluster.commit("north", null, edits)).isInstanceOf(Outcome.Committed.class);
        north.cutPower();
        north.start();
        for (int id : List.of(MANY - 6, MANY - 5)) {
            Edit again = new Edit.Insert(exam, Map.of(0, new Value.Int(id), 1, new Value.Int(4), 3, Value.NULL));
            assertThat(cluster.commit("north", null, List.of(again))).isInstanceOf(Outcome.Committed.class);
        }

        String none = Values.text(Value.NULL);
        List<String> expected = IntStream.range(0, MANY)
                .mapToObj(id -> id
                        + (id < MANY - 6
                                ? " 5 9 7"
                                : id < MANY - 4 ? " 4 9 " + none : id < MANY - 2 ? " 6 9 7" : " 5 9 " + none))
                .toList();
        assertThat(Set.copyOf(rows("north"))).isEqualTo(Set.copyOf(expected));
        redefine(next, "east", "south");
        assertThat(Set.copyOf(rows("north"))).isEqualTo(Set.copyOf(expected));

        assertThat(north.engine().held(null, 1)).isEmpty();

        north.wipe();
        north.start();
        cluster.runUntilQuiet();
        assertThat(Set.copyOf(rows("north"))).isEqualTo(Set.copyOf(expected));
    }

    @Test
    void aDefaultChangesAgainBeforeItIsFilledIn() {
        Host north = beginWithManyRows();
        north.redefine(network(ALL, DEFAULTS, FROM_EAST + TO_SOUTH));
        north.start();
        cluster.runFor(3);
        redefine(
                network(ALL, ", term INTEGER NOT NULL DEFAULT 8, room INTEGER", FROM_EAST + TO_SOUTH),
                "north",
                "east",
                "south");
        // East's rows have today's defaults. The odd ones are north's own, and keep the first.
        assertThat(Set.copyOf(rows("north")))
                .isEqualTo(Set.copyOf(IntStream.range(0, MANY)
                        .mapToObj(id -> id + (id % 2 == 0 ? " 5 8 " + Values.text(Value.NULL) : " 5 9 7"))
                        .toList()));
    }

    @Test
    void aColumnIsAddedBeforeAnOldDefaultIsTakenBack() {
        begin();
        redefine(network(ALL, ", term INTEGER DEFAULT 8", FROM_EAST + TO_SOUTH), "east", "north", "south");
        cluster.host("north").redefine(network(ALL, ", term INTEGER NOT NULL DEFAULT 9", FROM_EAST + TO_SOUTH));
        cluster.host("north").start();
        redefine(network(ALL, DEFAULTS, FROM_EAST + TO_SOUTH), "north", "east", "south");
        // North's own row keeps the default that the column came with.
        assertThat(rows("north")).containsExactlyInAnyOrder("1 5 9 7", "2 6 8 7");
    }

    @Test
    void aMappingReadsANewColumnAndWritesOne() {
        beginWithManyRows();
        String onward =
                "mapping b: north.exam(id: i, grade: g, term: t), t = 9 -> south.exam(id: i, grade: g, room: t + 1).";
        Network next = network(ALL, DEFAULTS, FROM_EAST + onward);

        redefine(next, "east", "north", "south");
        assertThat(rows("south")).hasSize(MANY).allMatch(row -> row.endsWith(" 5 9 10"));
    }

    @Test
    void aNewPeerGetsTheRowsThatAreThere() {
        redefine(network(List.of("east", "north"), "", FROM_EAST), "east", "north");
        insert("east", 1, 5);
        redefine(network(ALL, "", FROM_EAST + TO_SOUTH), "south", "north", "east");
        assertThat(rows("south")).containsExactly("1 5");
    }

    /** East could send it all again, but the edits and the default have reached south by a live route. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNewPeerGetsANewColumnAndTheEditsThatAreStuckOnTheirWayToAnother(int stuck) {
        String around = "mapping c: north.exam(id: i, grade: g) -> east.exam(id: i, grade: g).\n"
                + FROM_EAST
                + "mapping d: west.exam(id: i, grade: g) -> north.exam(id: i, grade: g).\n";
        List<String> peers = List.of("east", "north", "south", "west");
        Network next = network(peers, ", term INTEGER DEFAULT 9", around + TO_SOUTH.replace("g)", "g, term: t)"));
        Cluster four = new Cluster(next, 1, Timing.USUAL, new Observer() {});
        redefine(four, network(List.of("east", "north", "west"), "", around), List.of("east", "north", "west"));
        four.host("east").kill();
        for (int id = 0; id <= stuck + 2; id++) {
            if (id == stuck) {
                for (String peer : List.of("north", "south", "west")) {
                    four.host(peer).redefine(next);
                    four.host(peer).start();
                }
            }
            Table exam = Objects.requireNonNull(
                    four.host("west").tables().peer().tables().get("exam"));
            List<Edit> edits = new ArrayList<>();
            edits.add(new Edit.Insert(exam, Map.of(0, new Value.Int(id), 1, new Value.Int(5))));
            if (id > 0) {
                edits.add(new Edit.Update(exam, List.of(new Value.Int(id - 1)), Map.of(1, new Value.Int(6))));
            }
            assertThat(four.commit("west", null, edits)).isInstanceOf(Outcome.Committed.class);
            four.runFor(500);
        }
        four.runUntilQuiet();
        assertThat(four.host("south").engine().held(null, 10)).isEmpty();
        assertThat(four.host("south").tables().rows("exam"))
                .hasSize(stuck + 3)
                .isEqualTo(four.host("west").tables().rows("exam"));
    }

    @Test
    void aRetiredPeerLeavesNeitherRowsNorABacklog() {
        begin();
        cluster.host("east").kill();
        redefine(network(List.of("north", "south"), "", TO_SOUTH), "north", "south");
        assertThat(rows("south")).containsExactly("2 6");
        assertThat(cluster.host("north").engine().status().links()).allMatch(link -> link.backlog() == 0);
        assertThat(cluster.host("north").engine().status().onOneDisk()).isZero();
    }

    /** South still has the end that north gave the row, and north has forgotten that. */
    @ParameterizedTest
    @ValueSource(strings = {"north", "north south", "south north"})
    void rowsComeBackWithTheirMappingAfterALostDisk(String struck) {
        List<String> peers = List.of("east", "north", "south", "west");
        String onward = TO_SOUTH + "mapping c: south.exam(id: i, grade: g) -> west.exam(id: i, grade: g).\n";
        Cluster four = new Cluster(network(peers, "", FROM_EAST + onward), 1, Timing.USUAL, new Observer() {});
        four.startAll();
        Table exam = Objects.requireNonNull(
                four.host("east").tables().peer().tables().get("exam"));
        four.commit("east", null, List.of(new Edit.Insert(exam, Map.of(0, new Value.Int(1)))));
        four.runUntilQuiet();
        redefine(four, network(peers, "", onward), peers);
        assertThat(four.host("west").tables().rows("exam")).isEmpty();
        for (String peer : Splitter.on(' ').split(struck)) {
            four.host(peer).wipe();
            four.host(peer).start();
            four.runUntilQuiet();
        }
        redefine(four, network(peers, "", FROM_EAST + onward), peers);
        assertThat(four.hosts()).allMatch(host -> host.tables().rows("exam").size() == 1);
    }

    @Test
    void aNewConstraintHoldsWhatBreaksItBeforeTheFirstReadAndInOneStep() {
        begin();
        insert("east", 3, 6);
        cluster.runUntilQuiet();
        Host north = cluster.host("north");
        long series = north.engine().stepSeries();
        long step = north.engine().lastStep();
        north.redefine(network(ALL, ", UNIQUE (grade)", FROM_EAST + TO_SOUTH));
        north.start();
        assertThat(north.read().rows("exam")).hasSize(2);
        assertThat(north.engine().held(null, 10)).extracting(Hold::reason).containsExactly("unique");
        assertThat(north.engine().stepSeries()).isEqualTo(series);
        assertThat(north.engine().steps(step, 10).orElseThrow()).hasSize(1);

        redefine(network(ALL, "", FROM_EAST + TO_SOUTH), "north");
        assertThat(rows("north")).containsExactlyInAnyOrder("1 5", "2 6", "3 6");
        assertThat(north.engine().held(null, 10)).isEmpty();
    }

    @Test
    void aPlainColumnIsNullInOldRows() {
        begin();
        long series = cluster.host("north").engine().stepSeries();
        redefine(network(ALL, ", note TEXT", FROM_EAST + TO_SOUTH), "east", "north", "south");

        assertThat(cluster.host("north").engine().stepSeries())
                .as("streams must read the wider rows")
                .isNotEqualTo(series);
        assertThat(why("north", 1).row()).hasSize(3);
        assertThat(cluster.host("north").tables().rows("exam").values())
                .hasSize(2)
                .allMatch(row -> row.size() == 3 && row.getLast().equals(Value.NULL));
    }

    @Test
    void peersTakeEditsWhileAMappingIsRemoved() {
        cluster.startAll();
        IntStream.range(0, 1_000).forEach(id -> insert("east", id, 5));
        cluster.runUntilQuiet();
        for (String peer : ALL) {
            cluster.host(peer).redefine(network(ALL, "", TO_SOUTH));
            cluster.host(peer).start();
        }
        insert("north", 2_000, 6);
        cluster.runUntilQuiet();
        assertThat(rows("south")).containsExactly("2000 6");
    }

    @Test
    void statusSaysWhenAChangeHasBeenFollowedWhileEditsGoOn() {
        cluster.startAll();
        IntStream.range(0, 1_000).forEach(id -> insert("east", id, 5));
        cluster.runUntilQuiet();
        for (String peer : ALL) {
            cluster.host(peer).redefine(network(ALL, "", FROM_EAST.replace("grade: g).", "grade: g + 1).") + TO_SOUTH));
            cluster.host(peer).start();
        }
        int id = 1_000;
        while (cluster.hosts().stream()
                .map(host -> host.engine().status())
                .anyMatch(status -> status.changing() || !status.behind().isEmpty())) {
            assertThat(id).isLessThan(10_000);
            insert("east", id++, 5);
        }
        // The last seal may still be on its way.
        cluster.runFor(200);
        assertThat(rows("south")).hasSizeGreaterThan(1_000).allMatch(row -> row.endsWith(" 6"));
    }

    @Test
    void aRowThatAChangedFilterLeavesAloneKeepsItsDerivation() {
        redefine(network(ALL, "", filtered(10)), "east", "north", "south");
        insert("east", 1, 5);
        insert("east", 3, 9);
        cluster.runUntilQuiet();
        List<Explanation.Source> before = why("south", 1).existence();

        redefine(network(ALL, "", filtered(8)), "east", "north", "south");
        assertThat(rows("south")).containsExactly("1 5");
        assertThat(why("south", 1).existence()).isEqualTo(before);
    }

    @Test
    void whatWasQueuedUnderAWiderFilterNeverLeaves() {
        redefine(network(ALL, "", filtered(10)), "east", "north", "south");
        cluster.host("north").kill();
        insert("east", 1, 5);
        insert("east", 3, 9);
        cluster.runUntilQuiet();
        cluster.host("east").setOffline(true);
        insert("east", 2, 6);
        insert("east", 4, 9);
        cluster.runUntilQuiet();

        redefine(network(ALL, "", filtered(8)), "east", "north", "south");
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(rows("south")).containsExactlyInAnyOrder("1 5", "2 6");
        // Even a row that was taken back would have left its record.
        Engine north = cluster.host("north").engine();
        assertThat(north.conflicts(exam("north"), null).searched()).isEqualTo(2);
        assertThat(north.steps(0, 10).orElseThrow())
                .flatMap(Step::transactions)
                .containsExactlyInAnyOrder(
                        why("north", 1).existence().getFirst().transaction(),
                        why("north", 2).existence().getFirst().transaction());
    }

    @Test
    void aRowThatAChangedMappingLeavesAloneDoesNotChange() {
        begin();
        insert("east", 3, 9);
        cluster.runUntilQuiet();
        Engine south = cluster.host("south").engine();
        long series = south.stepSeries();
        long step = south.lastStep();
        List<Explanation.Source> before = why("south", 1).existence();
        Explanation ofOtherMapping = why("south", 2);

        redefine(
                network(
                        ALL,
                        "",
                        FROM_EAST.replace("grade: g).", "grade: CASE WHEN g > 8 THEN 8 ELSE g END).") + TO_SOUTH),
                "east",
                "north",
                "south");
        south = cluster.host("south").engine();
        assertThat(rows("south")).containsExactlyInAnyOrder("1 5", "2 6", "3 8");
        assertThat(why("south", 1).existence())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("witness")
                .isEqualTo(before);

        assertThat(why("south", 2)).isEqualTo(ofOtherMapping);
        assertThat(south.stepSeries()).isEqualTo(series);
        assertThat(south.steps(step, 10).orElseThrow()).flatMap(Step::changes).hasSize(1);
    }

    /** A gathered row's derivations are kept with the rows of another head, if there is one. */
    @Test
    void aGatheredRowStaysWhenItsMappingGainsOrLosesAnotherHead() {
        String gathering = "mapping b: north.exam(id: i, grade: g) -> south.exam(id: g)%s.";
        Network one = network(ALL, "", FROM_EAST + gathering.formatted(""));
        redefine(one, "east", "north", "south");
        insert("east", 1, 5);
        cluster.runUntilQuiet();
        redefine(network(ALL, "", FROM_EAST + gathering.formatted(", south.exam(id: i)")), "east", "north", "south");
        assertThat(rows("south")).hasSize(2);

        redefine(one, "east", "north", "south");
        assertThat(rows("south")).containsExactly("5 " + Values.text(Value.NULL));
    }

    @Test
    void aRetiredPeersRowsGoWhenTheirRelayIsBackAndComeBackWithIt() {
        retireEastWhileNorthIsAway();
        redefine(network(List.of("north", "south"), "", TO_SOUTH), "north");
        assertThat(rows("south")).containsExactly("2 6");

        redefine(network(ALL, "", FROM_EAST + TO_SOUTH), "south", "north", "east");
        assertThat(rows("south")).containsExactlyInAnyOrder("1 5", "2 6");
    }

    @Test
    @ExpectedToFail("rows are taken back along the way that they came, as by a delete")
    void orEvenWhileItIsAway() {
        retireEastWhileNorthIsAway();
        assertThat(rows("south")).containsExactly("2 6");
    }

    private void retireEastWhileNorthIsAway() {
        begin();
        cluster.host("east").kill();
        cluster.host("north").kill();
        redefine(network(List.of("north", "south"), "", TO_SOUTH), "south");
    }

    @Test
    void aColumnThatAMappingNoLongerGivesIsTakenOutOfTheQueue() {
        cluster.startAll();
        cluster.host("south").kill();
        insert("north", 2, 6);
        cluster.runUntilQuiet();
        redefine(network(ALL, "", FROM_EAST + TO_SOUTH.replace(", grade: g", "")), "east", "north", "south");
        assertThat(cluster.host("south").engine().steps(0, 10).orElseThrow())
                .flatMap(Step::changes)
                .isNotEmpty()
                .noneMatch(change -> String.valueOf(change.row()).contains(new Value.Int(6).toString()));
    }

    @Test
    void aChangeThatTheLogCannotFollowIsRefusedAndLosesNothing() {
        begin();
        Host north = cluster.host("north");
        // A folder that has lost its editions begins another line, which apply has not checked.
        Network unchecked = network(ALL, ", term INTEGER NOT NULL", FROM_EAST + TO_SOUTH);
        north.redefine(
                unchecked.after(unchecked, Edition.stampAfter(north.engine().clock()), false));
        assertThatThrownBy(north::start).hasMessageContaining("a definition that its network folder has not had");

        redefine(network(ALL, "", FROM_EAST + TO_SOUTH), "north");
        assertThat(rows("north")).containsExactlyInAnyOrder("1 5", "2 6");
    }

    private static String filtered(int limit) {
        return FROM_EAST.replace(" ->", ", g < " + limit + " ->") + TO_SOUTH;
    }

    private void begin() {
        cluster.startAll();
        insert("east", 1, 5);
        insert("north", 2, 6);
        cluster.runUntilQuiet();
    }

    private Host beginWithManyRows() {
        cluster.startAll();
        for (String peer : List.of("east", "north")) {
            List<Edit> edits = IntStream.range(0, MANY)
                    .filter(id -> id % 2 == ALL.indexOf(peer))
                    .<Edit>mapToObj(
                            id -> new Edit.Insert(exam(peer), Map.of(0, new Value.Int(id), 1, new Value.Int(5))))
                    .toList();
            assertThat(cluster.commit(peer, null, edits)).isInstanceOf(Outcome.Committed.class);
        }
        cluster.runUntilQuiet();
        return cluster.host("north");
    }

    private Table exam(String peer) {
        return Objects.requireNonNull(
                cluster.host(peer).tables().peer().tables().get("exam"));
    }

    private void redefine(Network network, String... peers) {
        redefine(cluster, network, List.of(peers));
    }

    private static void redefine(Cluster cluster, Network network, List<String> peers) {
        for (String peer : peers) {
            cluster.host(peer).redefine(network);
            cluster.host(peer).start();
        }
        cluster.runUntilQuiet();
    }

    private void insert(String peer, int id, int grade) {
        Edit edit = new Edit.Insert(exam(peer), Map.of(0, new Value.Int(id), 1, new Value.Int(grade)));
        assertThat(cluster.commit(peer, null, List.of(edit))).isInstanceOf(Outcome.Committed.class);
    }

    private Explanation why(String peer, int id) {
        Host host = cluster.host(peer);
        return host.engine()
                .why(Objects.requireNonNull(host.tables().peer().tables().get("exam")), List.of(new Value.Int(id)));
    }

    private List<String> rows(String peer) {
        return cluster.host(peer).tables().rows("exam").values().stream()
                .map(row -> row.stream().map(Values::text).collect(Collectors.joining(" ")))
                .toList();
    }

    private static Network network(List<String> peers, String moreColumns, String mappings) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        for (String peer : peers) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER%s);".formatted(moreColumns));
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        return NetworkReader.read(files);
    }
}
