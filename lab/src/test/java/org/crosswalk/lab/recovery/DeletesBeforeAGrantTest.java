package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail("the origin goes by its list of today, and does not know that a delete was undone")
    void aDeleteThatWasUndoneBetweenTwoGrantsErasesNothing() {
        Exams net = new Exams(ARROWS);
        listSouth(net, "north");
        String delete = enterAndDelete(net);
        unlistSouth(net);
        commit(net, "south", new Edit.Undo(delete, null, List.of()));

        listSouth(net, "north");
        assertThat(net.host("north").read().rows("exam")).containsOnlyKeys(List.of(key(1)));
    }

    private static String enterAndDelete(Exams net) {
        commit(net, "north", new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1), 1, GRADE)));
        return commit(net, "south", new Edit.Delete(net.table("south", "exam"), key(1)));
    }

    private static void unlistSouth(Exams net) {
        net.rewrite("peers/north/peer.toml", toml -> toml.substring(0, toml.indexOf("[trust]")));
        net.redefine(ARROWS);
    }

    private static void listSouth(Exams net, String peer) {
        net.rewrite("peers/" + peer + "/peer.toml", toml -> toml + "[trust]\naccept_deletes = [\"south\"]\n");
        net.redefine(ARROWS);
    }

    private static String commit(Exams net, String peer, Edit edit) {
        Outcome answer = net.cluster.commit(peer, null, List.of(edit));
        net.cluster.runUntilQuiet();
        return ((Outcome.Committed) answer).transaction();
    }

    private static List<Value> key(int id) {
        return List.of(new Value.Int(id));
    }
}
