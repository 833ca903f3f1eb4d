package org.crosswalk.lab.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.store.Store;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The {@link Specimen}'s peers start from the disks of some moment, on which one record is damaged. Files have checksums, so that takes a
 * bug. The host can then report an exception, but not an endless loop or a full heap.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedRecordsTest implements Observer {
    private static final int SEEDS = Integer.getInteger("seeds", 600);
    private static final long MOST_ALLOCATED_BYTES = 256 << 20;

    /** All disks as they were when a peer first had a record of some kind. */
    private record Moment(Map<String, MemoryStore> disks, String peer, Store.Write record) {}

    private final Specimen specimen = new Specimen(this);
    private final Network firstEdition = specimen.cluster.host("north").network();
    private final List<Moment> moments = new ArrayList<>();
    private final Set<String> kindsSeen = new HashSet<>();

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (!specimen.cluster.host(peer).network().mappings().equals(firstEdition.mappings())) {
            return;
        }
        specimen.cluster.host(peer).disk().forEach((key, value) -> {
            if (value.length > 0 && kindsSeen.add(peer + (char) key[0])) {
                Map<String, MemoryStore> disks = new TreeMap<>();
                specimen.cluster
                        .hosts()
                        .forEach(host -> disks.put(host.name(), host.disk().copy()));
                moments.add(new Moment(disks, peer, new Store.Write(key, value)));
            }
        });
    }

    @Test
    void aDamagedRecordIsReadOrEndsInAnException() {
        specimen.play();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int failed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Moment moment = moments.get(seed % moments.size());
            byte[] value = Damage.to(requireNonNull(moment.record().value()), new SplittableRandom(seed));
            String where =
                    "seed %d, in space %c".formatted(seed, moment.record().key()[0]);
            long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
            if (catchThrowable(() -> goOnFrom(moment, value)) instanceof Throwable failure) {
                assertThat(failure).as(where).isNotInstanceOf(VirtualMachineError.class);
                failed++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore)
                    .as(where)
                    .isLessThan(MOST_ALLOCATED_BYTES);
        }
        assertThat(failed).isBetween(1, SEEDS - 1);
    }

    @Test
    void withoutDamageThePeersGoOnFromEachMoment() {
        specimen.play();
        assertThat(moments)
                .hasSizeGreaterThan(50)
                .allSatisfy(moment ->
                        goOnFrom(moment, requireNonNull(moment.record().value())));
    }

    private static void goOnFrom(Moment moment, byte[] value) {
        Cluster cluster = new Specimen(new Observer() {}).cluster;
        moment.disks().forEach((peer, disk) -> cluster.host(peer).restore(disk));
        Host host = cluster.host(moment.peer());
        host.disk().write(List.of(new Store.Write(moment.record().key(), value)));
        cluster.startAll();
        cluster.runFor(2_000);
        Engine engine = host.engine();
        engine.held(null, 10);
        engine.steps(0, 100);
        for (Table table : host.network().peer(host.name()).tables().values()) {
            for (Step.Change row : engine.rows(table, null, 1)) {
                engine.why(table, row.key());
                cluster.submit(host.name(), null, List.of(new Edit.Delete(table, row.key())), _ -> {});
            }
        }
        cluster.runFor(2_000);
    }
}
