package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Several disks are lost or restored at once, again in the middle of the recovery, and while a mapping is missing. No transaction
 * is lost that any disk still has, and all peers end with each origin's rows as that one shows them.
 */
class ManyLostDisksTest {
    private static final List<String> PEERS = List.of("a", "b", "c", "d", "e");
    /** Each reaches every peer from every other. */
    private static final List<String> SHAPES =
            List.of("a>b b>c c>d d>e e>a", "a>b b>a b>c c>b c>d d>c c>e e>c", "a>b b>c c>a c>d d>e e>c b>d");

    private static final int IDS_EACH = 1_000;

    private final Map<String, List<MemoryStore>> backups = new HashMap<>();
    private Exams net;
    private Random random;
    private int lastId;

    static LongStream seeds() {
        return LongStream.range(
                Long.getLong("crosswalk.seed", 0),
                Long.getLong("crosswalk.seed", 0) + Long.getLong("crosswalk.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostThatADiskStillHas(long seed) {
        random = new Random(seed * 7919);
        String arrows = SHAPES.get((int) (seed % SHAPES.size()));
        net = new Exams(arrows);
        for (int round = 0; round < 3; round++) {
            edit();
            PEERS.forEach(peer ->
                    backups.computeIfAbsent(peer, _ -> new ArrayList<>()).add(net.backUp(peer)));
            edit();
            strike();
            if (random.nextInt(3) == 0) {
                net.define(arrows.substring(arrows.indexOf(' ', 4) + 1));
            }
            PEERS.forEach(peer -> net.host(peer).start());
            net.cluster.runFor(random.nextInt(2_000));
            if (random.nextBoolean()) {
                strike();
            }
            Map<String, Set<Tau>> onSomeDisk = Maps.toMap(PEERS, this::onSomeDisk);
            PEERS.forEach(peer -> net.host(peer).start());
            net.cluster.runFor(random.nextInt(2_000));
            net.redefine(arrows);

            for (String origin : PEERS) {
                assertThat(net.host(origin).engine().status().state()).isEqualTo("ready");
                assertThat(net.onOneDisk(origin)).isZero();
                assertThat(Log.on(net.host(origin).disk()).keySet()).containsAll(onSomeDisk.get(origin));
                for (String peer : PEERS) {
                    assertThat(rows(peer, origin))
                            .as("%s's rows at %s in round %d", origin, peer, round)
                            .isEqualTo(rows(origin, origin));
                }
            }
        }
    }

    private void edit() {
        for (int i = 0; i < 12; i++) {
            String peer = PEERS.get(random.nextInt(PEERS.size()));
            Table exam = net.table(peer, "exam");
            List<List<Value>> own = List.copyOf(rows(peer, peer).keySet());
            Value grade = new Value.Int(random.nextInt(10));
            Edit edit = switch (own.isEmpty() ? 0 : random.nextInt(4)) {
                case 0, 1 ->
                    new Edit.Insert(
                            exam, Map.of(0, new Value.Int(PEERS.indexOf(peer) * IDS_EACH + ++lastId), 1, grade));
                case 2 -> new Edit.Update(exam, own.get(random.nextInt(own.size())), Map.of(1, grade));
                default -> new Edit.Delete(exam, own.get(random.nextInt(own.size())));
            };
            net.cluster.commit(peer, null, List.of(edit));
        }
        net.cluster.runFor(random.nextInt(1_000));
    }

    private void strike() {
        for (int disks = 1 + random.nextInt(3); disks > 0; disks--) {
            String peer = PEERS.get(random.nextInt(PEERS.size()));
            List<MemoryStore> kept = backups.get(peer);
            net.host(peer).restore(random.nextInt(3) == 0 ? new MemoryStore() : kept.get(random.nextInt(kept.size())));
        }
    }

    private Set<Tau> onSomeDisk(String origin) {
        Set<Tau> all = new HashSet<>(Log.on(net.host(origin).disk()).keySet());
        net.cluster.hosts().forEach(host -> all.addAll(Log.depositsOn(host.disk())));
        int number = net.number(origin);
        all.removeIf(stamp -> stamp.origin() != number);
        return all;
    }

    private Map<List<Value>, List<Value>> rows(String peer, String origin) {
        return Maps.filterKeys(
                net.host(peer).read().rows("exam"),
                key -> ((Value.Int) key.getFirst()).value() / IDS_EACH == PEERS.indexOf(origin));
    }
}
