package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks are lost or go back to backups, several at once and while another peer is away. Each peer edits only its own exams. */
class TwoLostDisksTest {
    private static final List<String> PEERS = List.of("a", "b", "c", "d", "e");
    /** Each reaches every peer from every other. */
    private static final List<String> SHAPES =
            List.of("a>b b>c c>d d>e e>a", "a>b b>a b>c c>b c>d d>c c>e e>c", "a>b b>c c>a c>d d>e e>c b>d");

    private static final int IDS_EACH = 1_000;

    private final Map<String, List<MemoryStore>> backups = new HashMap<>();
    private final Set<String> transactions = new HashSet<>();
    private Exams net;
    private Random random;
    private int lastId;

    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 0);
        return LongStream.range(first, first + Long.getLong("crosswalk.seeds", 9));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoLoseNothing(long seed) {
        begin(seed);
        for (int round = 0; round < 3; round++) {
            editAndBackUp();
            Map<String, Object> before = Map.copyOf(Maps.asMap(Set.copyOf(PEERS), peer -> rows(peer, peer)));
            strike(2);
            recoverBesideAnOutage();

            for (String origin : PEERS) {
                assertThat(rows(origin, origin))
                        .as("%s in round %d", origin, round)
                        .isEqualTo(before.get(origin));
            }
            assertAllAgree();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void moreMayLoseSomethingWhichIsReportedAndGoesEverywhere(long seed) {
        begin(seed);
        for (int round = 0; round < 3; round++) {
            editAndBackUp();
            Map<String, Object> before = Map.copyOf(Maps.asMap(Set.copyOf(PEERS), peer -> rows(peer, peer)));
            strike(1 + random.nextInt(4));
            PEERS.forEach(peer -> net.host(peer).start());
            net.cluster.runFor(random.nextInt(500));
            strike(random.nextInt(3));
            recoverBesideAnOutage();

            for (String origin : PEERS) {
                if (net.host(origin).engine().status().lostWith().isEmpty()) {
                    assertThat(rows(origin, origin))
                            .as("%s in round %d", origin, round)
                            .isEqualTo(before.get(origin));
                } else {
                    // They would bring back what has just been lost.
                    backups.clear();
                }
            }
            assertAllAgree();
        }
    }

    private void begin(long seed) {
        random = new Random(seed * 7919);
        net = new Exams(SHAPES.get((int) (seed % SHAPES.size())));
    }

    private void editAndBackUp() {
        edit();
        PEERS.forEach(
                peer -> backups.computeIfAbsent(peer, _ -> new ArrayList<>()).add(net.backUp(peer)));
        edit();
        net.cluster.runUntilQuiet();
    }

    private void edit() {
        for (int i = 0; i < 12; i++) {
            String peer = any(PEERS);
            Table exam = net.table(peer, "exam");
            List<List<Value>> own = List.copyOf(rows(peer, peer).keySet());
            Value grade = new Value.Int(random.nextInt(10));
            Edit edit = switch (own.isEmpty() ? 0 : random.nextInt(4)) {
                case 0, 1 ->
                    new Edit.Insert(
                            exam, Map.of(0, new Value.Int(PEERS.indexOf(peer) * IDS_EACH + ++lastId), 1, grade));
                case 2 -> new Edit.Update(exam, any(own), Map.of(1, grade));
                default -> new Edit.Delete(exam, any(own));
            };
            Outcome outcome = net.cluster.commit(peer, null, List.of(edit));
            assertThat(transactions.add(((Outcome.Committed) outcome).transaction()))
                    .isTrue();
        }
        net.cluster.runFor(random.nextInt(1_000));
    }

    private void strike(int disks) {
        List<String> struck = new ArrayList<>(PEERS);
        Collections.shuffle(struck, random);
        for (String peer : struck.subList(0, disks)) {
            net.host(peer).restore(random.nextBoolean() ? new MemoryStore() : any(backups.get(peer)));
        }
    }

    private void recoverBesideAnOutage() {
        String away = any(PEERS);
        PEERS.forEach(peer -> net.host(peer).start());
        net.cluster.runFor(random.nextInt(100));
        net.host(away).kill();
        net.cluster.runFor(random.nextInt(15_000));
        net.start(away);
    }

    private void assertAllAgree() {
        for (String origin : PEERS) {
            assertThat(net.host(origin).engine().status())
                    .matches(status -> status.state().equals("ready") && status.held() == 0 && status.onOneDisk() == 0);
            for (String peer : PEERS) {
                assertThat(rows(peer, origin))
                        .as("%s's rows at %s", origin, peer)
                        .isEqualTo(rows(origin, origin));
            }
        }
    }

    private Map<List<Value>, List<Value>> rows(String peer, String origin) {
        return new LinkedHashMap<>(Maps.filterKeys(
                net.host(peer).read().rows("exam"),
                key -> ((Value.Int) key.getFirst()).value() / IDS_EACH == PEERS.indexOf(origin)));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
