package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North and its only keeper go back to backups, so a delete and an update are lost that the peers beyond have had. */
class LostTransactionsTest {
    private static final List<Value> ONE = List.of(new Value.Int(1));
    private static final List<Value> TWO = List.of(new Value.Int(2));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostDeleteIsLiftedHoweverManyLaterTransactionsHaveSurvived(boolean missesTheFirstRecovery) {
        Exams net = new Exams("north>relay relay>south south>west east>north");
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        net.host("east").kill();
        MemoryStore relay = net.backUp("relay");
        net.cluster.commit("north", null, List.of(new Edit.Delete(net.table("north", "exam"), ONE)));
        net.cluster.runUntilQuiet();
        List<Tau> lost = net.lastStamps("north", 1);
        net.host("relay").kill();
        net.start("east");
        net.enter("north", "room", 2_001);
        net.cluster.runUntilQuiet();

        net.dropDeposits(lost);
        net.host("relay").restore(relay);
        net.host("north").wipe();
        if (missesTheFirstRecovery) {
            net.host("west").kill();
            net.start("north", "relay");
            net.wipe("north");
        }
        net.start("north", "relay", "west");

        for (String peer : List.of("north", "relay", "south", "west")) {
            assertThat(net.count(peer, "exam")).as(peer).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "north>relay relay>south south>west",
                "north>relay relay>south south>west west>south south>relay relay>north",
                "north>relay relay>south relay>west south>west west>east east>south"
            })
    void allPeersEndWithTheRowsThatTheLogStillHas(String arrows) {
        for (String variant : List.of("plain", "west is away", "north is edited first")) {
            Exams net = new Exams(arrows);
            Table exam = net.table("north", "exam");
            net.enter("north", "exam", 2);
            net.cluster.commit("north", null, List.of(new Edit.Update(exam, TWO, Map.of(1, new Value.Int(5)))));
            net.cluster.runUntilQuiet();
            MemoryStore north = net.backUp("north");
            MemoryStore relay = net.backUp("relay");
            net.cluster.commit("north", null, List.of(new Edit.Delete(exam, ONE)));
            net.cluster.commit("north", null, List.of(new Edit.Update(exam, TWO, Map.of(1, new Value.Int(9)))));
            net.cluster.runUntilQuiet();

            net.dropDeposits(net.lastStamps("north", 2));
            net.host("north").restore(north);
            net.host("relay").restore(relay);
            if (variant.equals("west is away")) {
                net.host("west").kill();
            }
            net.start("north");
            if (variant.equals("north is edited first")) {
                net.enter("north", "room", 1);
            }
            net.start("relay");
            net.start("west");

            assertThat(net.cluster.hosts())
                    .as(variant)
                    .allSatisfy(host -> assertThat(host.read().rows("exam"))
                            .as(host.name())
                            .isEqualTo(Map.of(
                                    ONE,
                                    List.of(ONE.getFirst(), Value.NULL),
                                    TWO,
                                    List.of(TWO.getFirst(), new Value.Int(5)))));
            assertThat(net.cluster.hosts())
                    .allMatch(host -> host.engine().status().state().equals("ready"));
        }
    }
}
