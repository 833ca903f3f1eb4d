package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction lasts while any campus that has had a part of it keeps its disk. */
class RelayedDepositsTest {
    private static final String CHAIN = "north>relay relay>hub hub>south";

    @Test
    void aTransactionThatHasReachedAThirdPeerOutlivesTwoDisks() {
        Exams net = new Exams("north>relay relay>south");
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();

        net.wipe("north", "relay");

        assertThat(net.count("north", "exam")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "north relay hub",
                "hub relay north",
                "south,north relay hub",
                "relay hub,north relay",
                "relay hub,south,north relay hub",
                "north relay hub,north relay hub",
                "relay hub south,north relay hub",
                "hub south,north relay hub",
                "relay hub south,relay hub south,north relay hub"
            })
    void theOriginIsNeverReadyWithLess(String losses) {
        Exams net = new Exams(CHAIN);
        net.enter("north", "exam", 3);
        net.cluster.runUntilQuiet();

        for (String together : losses.split(",", -1)) {
            List<String> struck = List.of(together.split(" "));
            struck.forEach(peer -> net.host(peer).wipe());
            struck.forEach(peer -> net.host(peer).start());
            assertThat(net.cluster.runUntil(() -> isReadyWithFewer(net, 3), 60_000))
                    .isFalse();

            assertThat(net.cluster.hosts()).allMatch(host -> net.count(host.name(), "exam") == 3);
        }
    }

    @Test
    void oneThatHasReachedAFourthOutlivesThree() {
        Exams net = new Exams(CHAIN);
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();

        net.wipe("north", "relay", "hub");

        assertThat(net.count("north", "exam")).isEqualTo(1);
    }

    @Test
    void anInsertDoesNotOutliveItsDelete() {
        Exams net = new Exams("north>relay relay>south east>north");
        net.host("relay").kill();
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("east").kill();
        net.start("relay");
        net.cluster.commit(
                "north", null, List.of(new Edit.Delete(net.table("north", "exam"), List.of(new Value.Int(1)))));
        net.cluster.runUntilQuiet();

        net.wipe("north", "relay");
        net.start("east");

        for (String peer : List.of("north", "relay", "south")) {
            assertThat(net.host(peer).read().rows("exam")).containsOnlyKeys(List.of(List.of(new Value.Int(2))));
        }
    }

    @Test
    void whatWasSentNowhereComesBackWithTheRestOfItsTransaction() {
        Exams net = new Exams(CHAIN);
        MemoryStore relay = net.backUp("relay");
        net.cluster.commit(
                "north",
                null,
                List.of(
                        new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1))),
                        new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(1)))));
        net.cluster.runUntilQuiet();

        net.host("north").wipe();
        net.host("relay").restore(relay);
        net.start("north", "relay");

        assertThat(net.count("north", "room")).isEqualTo(1);
    }

    @Test
    void moreThanFitInOneMessageComeBack() {
        Exams net = new Exams(CHAIN);
        net.enter("north", "exam", 3_000);
        net.cluster.runUntilQuiet();

        net.wipe("north", "relay");

        assertThat(net.count("north", "exam")).isEqualTo(3_000);
    }

    @Test
    void aRelayedTransactionOutlivesTwoDisksAndThenTwoMore() {
        Exams net = new Exams("north>relay relay>south");
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        net.wipe("relay", "south");

        net.wipe("north", "relay");

        assertThat(net.count("north", "exam")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north>relay relay>hub", "north>relay hub>south", "relay>hub hub>south"})
    void whatANewMappingHasBroughtOutlivesAllTheDisksOnItsWay(String earlier) {
        Exams net = new Exams(CHAIN);
        net.redefine(earlier);
        net.enter("north", "exam", 3);
        net.cluster.runUntilQuiet();
        net.redefine(CHAIN);

        net.wipe("north", "relay", "hub");

        assertThat(net.cluster.hosts()).allMatch(host -> net.count(host.name(), "exam") == 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "relay", "hub"})
    void soDoesWhatALaterTransactionHasLetThrough(String gate) {
        Exams net = new Exams(CHAIN);
        for (String file : List.of("north_relay", "relay_hub", "hub_south")) {
            net.rewrite(
                    "mappings/" + file + ".map",
                    text -> file.startsWith(gate) ? text.replace(" ->", ", " + gate + ".room(id: i) ->") : text);
        }
        net.redefine(CHAIN);
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        net.cluster.commit(gate, null, List.of(new Edit.Insert(net.table(gate, "room"), Map.of(0, new Value.Int(1)))));
        net.cluster.runUntilQuiet();

        net.wipe("north", "relay", "hub");

        assertThat(net.cluster.hosts()).allMatch(host -> net.count(host.name(), "exam") == 1);
    }

    /** Each exam needs its room and room 0. The last transaction is a sheet of both exams, or the one edit that lets both through. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCampusKeepsWhatItsOwnRowsRestOnAndNotWhatOthersDo(boolean isSheet) {
        String arrows = "north>relay relay>hub?i=1 hub>south relay>east?i=2 east>west";
        Exams net = new Exams(arrows);
        net.rewrite(
                "mappings/north_relay.map", text -> text.replace(" ->", ", north.room(id: i), north.room(id: 0) ->"));
        net.redefine(arrows);
        net.enter("north", "room", 2);
        List<Tau> rooms = net.lastStamps("north", 2).reversed();
        List<Edit> sheet = List.of(
                new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(1))),
                new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(2))));
        List<Edit> gate = List.of(new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(0))));
        for (List<Edit> edits : isSheet ? List.of(gate, sheet) : List.of(sheet, gate)) {
            net.cluster.runUntilQuiet();
            net.cluster.commit("north", null, edits);
        }
        net.cluster.runUntilQuiet();

        assertThat(rooms).filteredOn(room -> keeps(net, "south", room)).containsExactly(rooms.getFirst());
        assertThat(rooms).filteredOn(room -> keeps(net, "west", room)).containsExactly(rooms.getLast());

        net.wipe("north", "relay", "hub", "east", "west");

        assertThat(net.cluster.hosts().stream()
                        .filter(host -> !List.of("east", "west").contains(host.name())))
                .allMatch(host -> host.read().rows("exam").containsKey(List.of(new Value.Int(1))));
    }

    private static boolean keeps(Exams net, String peer, Tau stamp) {
        return net.host(peer)
                        .disk()
                        .get(Space.DEPOSIT
                                .key()
                                .number(stamp.origin())
                                .tau(stamp)
                                .toBytes())
                != null;
    }

    @Test
    void oneThatComesBackWhileTheLogIsReadAgainGetsItsRows() {
        Exams net = new Exams("north>relay relay>south east>north");
        net.host("east").kill();
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        net.host("relay").kill();
        net.start("east");
        for (int sheet = 0; sheet < 30; sheet++) {
            net.cluster.commit(
                    "north",
                    null,
                    IntStream.range(1_000 * sheet, 1_000 * (sheet + 1))
                            .<Edit>mapToObj(
                                    id -> new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(id))))
                            .toList());
        }
        net.cluster.runUntilQuiet();
        net.host("east").kill();
        net.host("relay").wipe();
        net.host("north").wipe();
        net.host("south").kill();
        net.start("north", "relay");
        net.cluster.setCut("relay", "north", true);
        net.host("south").start();
        net.cluster.runFor(1_000);
        net.host("east").start();
        assertThat(net.cluster.runUntil(
                        () -> !net.host("north").engine().status().waitingFor().contains("east"), 60_000))
                .isTrue();

        net.cluster.setCut("relay", "north", false);
        net.cluster.runUntilQuiet();

        assertThat(net.cluster.hosts().stream().filter(host -> !host.name().equals("east")))
                .allMatch(host -> net.count(host.name(), "exam") == 1);
    }

    private static boolean isReadyWithFewer(Exams net, int exams) {
        return net.host("north").engine().status().state().equals("ready") && net.count("north", "exam") < exams;
    }
}
