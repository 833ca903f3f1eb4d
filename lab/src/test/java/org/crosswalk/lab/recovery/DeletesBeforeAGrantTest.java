package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete counts at a row's origin only if that listed the deleter under {@code accept_deletes} when it was made. */
class DeletesBeforeAGrantTest {
    private static final String ARROWS = "north>south south>north north>west";
    private static final Value GRADE = new Value.Int(5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whetherAnotherPeerListedTheDeleterOrNot(boolean isListedByWest) {
        Exams net = new Exams(ARROWS);
        if (isListedByWest) {
            listSouth(net, "west");
        }
        for (int id = 1; id <= 3; id++) {
            commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(id), 1, GRADE)));
        }
        commit(net, "south", new Edit.Delete(net.table("south", "exam"), key(1)));
        commit(net, "south", new Edit.Update(net.table("south", "exam"), key(2), Map.of(1, Value.NULL)));

        listSouth(net, "north");
        commit(net, "south", new Edit.Delete(net.table("south", "exam"), key(3)));

        assertThat(net.host("north").read().rows("exam"))
                .containsOnlyKeys(List.of(key(1), key(2)))
                .allSatisfy((_, exam) -> assertThat(exam).endsWith(GRADE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfItWasListedForAnotherTable(boolean isUndone) {
        Exams net = new Exams(ARROWS);
        net.rewrite("peers/north/schema.sql", sql -> sql + "CREATE TABLE remark (id INTEGER PRIMARY KEY);");
        net.rewrite("peers/north/peer.toml", toml -> toml + "[trust.tables.remark]\naccept_deletes = [\"south\"]\n");
        net.redefine(ARROWS);
        String delete = enterAndDelete(net);
        if (isUndone) {
            commit(net, "south", new Edit.Undo(delete, null, List.of()));
        }

        listSouth(net, "north");
        assertThat(net.host("north").read().rows("exam")).containsOnlyKeys(List.of(key(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "north", "south"})
    void aDeleteThatWasUndoneBetweenTwoGrantsErasesNothing(String wiped) {
        Exams net = new Exams(ARROWS);
        listSouth(net, "north");
        String delete = enterAndDelete(net);
        unlistSouth(net, ARROWS);
        commit(net, "south", new Edit.Undo(delete, null, List.of()));

        listSouth(net, "north");
        if (!wiped.equals("none")) {
            net.wipe(wiped);
        }
        assertEverywhere(net, GRADE);

        commit(net, "south", new Edit.Delete(net.table("south", "exam"), key(1)));
        assertThat(net.count("north", "exam")).isZero();
    }

    @Test
    void norIfTheOriginWasAwayForBothChanges() {
        Exams net = new Exams(ARROWS);
        listSouth(net, "north");
        String delete = enterAndDelete(net);
        net.host("north").kill();
        unlistSouth(net, ARROWS);
        commit(net, "south", new Edit.Undo(delete, null, List.of()));
        listSouth(net, "north");

        net.start("north");
        assertEverywhere(net, GRADE);
    }

    @Test
    void norIfItWasANullInARowWithALongHistory() {
        Exams net = new Exams(ARROWS);
        listSouth(net, "north");
        commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1))));
        for (int grade = 20; grade >= 5; grade--) {
            commit(net, "north", new Edit.Update(net.table("north", "exam"), key(1), Map.of(1, new Value.Int(grade))));
        }
        String cleared =
                commit(net, "south", new Edit.Update(net.table("south", "exam"), key(1), Map.of(1, Value.NULL)));
        assertEverywhere(net, Value.NULL);
        unlistSouth(net, ARROWS);
        commit(net, "south", new Edit.Undo(cleared, null, List.of()));

        listSouth(net, "north");
        assertEverywhere(net, GRADE);
    }

    /** The erasure reaches north through west, and there it had ended with the room that the same transaction deleted. */
    @Test
    void norIfItWentThroughARelayAndAJoin() {
        String arrows = "north>south south>west west>north";
        Exams net = new Exams(arrows);
        net.rewrite("mappings/south_west.map", map -> map.replace(" ->", ", south.room(id: i) ->"));
        listSouth(net, "north", arrows);
        commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1), 1, GRADE)));
        commit(net, "south", new Edit.Insert(net.table("south", "room"), Map.of(0, new Value.Int(1))));
        String delete = commit(
                net,
                "south",
                new Edit.Delete(net.table("south", "exam"), key(1)),
                new Edit.Delete(net.table("south", "room"), key(1)));
        assertThat(net.count("north", "exam")).isZero();
        unlistSouth(net, arrows);
        commit(net, "south", new Edit.Undo(delete, null, List.of()));

        listSouth(net, "north", arrows);
        assertEverywhere(net, GRADE);
    }

    /** South's table has another name than the one in which north has entered the row. */
    @ParameterizedTest
    @ValueSource(strings = {"result", "exam"})
    void aValueInADerivedRowGoesByTheTableThatItWasTypedIn(String granted) {
        String arrows = "north>south south>west west>south";
        Exams net = new Exams(arrows);
        net.rewrite(
                "peers/south/schema.sql", sql -> sql + "CREATE TABLE result (id INTEGER PRIMARY KEY, grade INTEGER);");
        for (String arrow : List.of("north_south", "south_west", "west_south")) {
            net.rewrite("mappings/" + arrow + ".map", map -> map.replace("south.exam", "south.result"));
        }
        String grant = "[trust.tables.%s]\naccept_deletes = [\"west\"]\n";
        net.rewrite("peers/south/peer.toml", toml -> toml + grant.formatted(granted));
        net.redefine(arrows);
        commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1))));
        commit(net, "south", new Edit.Update(net.table("south", "result"), key(1), Map.of(1, GRADE)));
        commit(net, "west", new Edit.Update(net.table("west", "exam"), key(1), Map.of(1, Value.NULL)));
        Value left = granted.equals("result") ? Value.NULL : GRADE;
        assertThat(net.host("south").read().rows("result").get(key(1))).endsWith(left);

        net.rewrite("peers/south/peer.toml", toml -> toml + grant.formatted("exam") + grant.formatted("result"));
        net.redefine(arrows);
        assertThat(net.host("south").read().rows("result").get(key(1))).endsWith(left);
    }

    private static void assertEverywhere(Exams net, Value grade) {
        for (String peer : List.of("north", "south", "west")) {
            assertThat(net.host(peer).read().rows("exam").values())
                    .as(peer)
                    .containsExactly(List.of(new Value.Int(1), grade));
        }
    }

    private static String enterAndDelete(Exams net) {
        commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1), 1, GRADE)));
        return commit(net, "south", new Edit.Delete(net.table("south", "exam"), key(1)));
    }

    private static void unlistSouth(Exams net, String arrows) {
        net.rewrite("peers/north/peer.toml", toml -> toml);
        net.redefine(arrows);
    }

    private static void listSouth(Exams net, String peer) {
        listSouth(net, peer, ARROWS);
    }

    private static void listSouth(Exams net, String peer, String arrows) {
        net.rewrite("peers/" + peer + "/peer.toml", toml -> toml + "[trust]\naccept_deletes = [\"south\"]\n");
        net.redefine(arrows);
    }

    private static String commit(Exams net, String peer, Edit... edits) {
        Outcome answer = net.cluster.commit(peer, null, List.of(edits));
        net.cluster.runUntilQuiet();
        return ((Outcome.Committed) answer).transaction();
    }

    private static List<Value> key(int id) {
        return List.of(new Value.Int(id));
    }
}
