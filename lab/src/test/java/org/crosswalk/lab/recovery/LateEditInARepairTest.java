package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * North passes on the exams that have a room. East deletes two while it is offline, and north then gives the second its room. So the delete
 * takes back what north has said at a later time, and it comes to a relay that has no disk just then.
 */
class LateEditInARepairTest {
    @ParameterizedTest
    @ValueSource(strings = {"relay>south", "relay>hub hub>south"})
    void bothExamsGoInOneStep(String furtherOn) {
        String arrows = "east>north north>relay " + furtherOn;
        Exams net = new Exams(arrows);
        net.rewrite("mappings/north_relay.map", text -> text.replace(" ->", ", north.room(id: i) ->"));
        net.redefine(arrows);
        net.enter("east", "exam", 2);
        giveRoom(net, 1);
        net.host("east").setOffline(true);
        net.cluster.commit("east", null, List.of(deleteExam(net, 1), deleteExam(net, 2)));
        giveRoom(net, 2);
        net.host("relay").wipe();
        net.host("east").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.count("south", "exam")).isEqualTo(2);

        net.host("relay").start();
        net.cluster.runUntil(() -> net.count("south", "exam") < 2, 60_000);

        assertThat(net.count("south", "exam")).isZero();
    }

    private static void giveRoom(Exams net, int id) {
        net.cluster.runUntilQuiet();
        net.cluster.commit(
                "north", null, List.of(new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(id)))));
        net.cluster.runUntilQuiet();
    }

    private static Edit deleteExam(Exams net, int id) {
        return new Edit.Delete(net.table("east", "exam"), List.of(new Value.Int(id)));
    }
}
