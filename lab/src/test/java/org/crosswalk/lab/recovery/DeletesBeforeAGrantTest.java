package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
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

    private static void listSouth(Exams net, String peer) {
        net.rewrite("peers/" + peer + "/peer.toml", toml -> toml + "[trust]\naccept_deletes = [\"south\"]\n");
        net.redefine(ARROWS);
    }

    private static void commit(Exams net, String peer, Edit edit) {
        net.cluster.commit(peer, null, List.of(edit));
        net.cluster.runUntilQuiet();
    }

    private static List<Value> key(int id) {
        return List.of(new Value.Int(id));
    }
}
