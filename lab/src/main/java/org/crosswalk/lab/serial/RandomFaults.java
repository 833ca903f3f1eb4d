package org.crosswalk.lab.serial;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.simulation.check.Scene;

/** Faults of up to twelve seconds, one at a time for each peer. Any number of disks may be lost, with transactions that are nowhere else. */
final class RandomFaults {
    static final int LONGEST_MS = 12_000;

    private final Random random;
    private final Scene scene;
    private final boolean keepsDisks;
    private final Set<Host> harmed = new HashSet<>();
    private final Map<Host, MemoryStore> backups = new HashMap<>();

    RandomFaults(Random random, Scene scene, boolean keepsDisks) {
        this.random = random;
        this.scene = scene;
        this.keepsDisks = keepsDisks;
    }

    void nowAndThen(Host host) {
        if (random.nextInt(10) == 0 && !host.neighbours().isEmpty() && harmed.add(host)) {
            Runnable mend = begin(host);
            scene.cluster().after(random.nextInt(LONGEST_MS), () -> {
                if (!host.isRetired()) {
                    mend.run();
                }
                harmed.remove(host);
            });
        }
    }

    /** Returns what ends it. */
    private Runnable begin(Host host) {
        String other = List.copyOf(host.neighbours())
                .get(random.nextInt(host.neighbours().size()));
        int dice = random.nextInt(keepsDisks ? 12 : 14);
        scene.count(dice < 12 ? "faults" : "lost or old disks", 1);
        switch (dice) {
            case 0, 1 -> host.kill();
            case 2, 3 -> host.cutPower();
            case 4 -> {
                host.pause();
                return host::resume;
            }
            case 5, 6, 7 -> {
                host.setOffline(true);
                return () -> host.setOffline(false);
            }
            case 8, 9 -> {
                scene.cluster().setCut(host.name(), other, true);
                return () -> scene.cluster().setCut(host.name(), other, false);
            }
            case 10 -> host.skewClock(random.nextInt(20_000) - 10_000);
            case 11 -> {
                MemoryStore backup = host.disk().copy();
                DiskState.markRestored(backup);
                backups.put(host, backup);
            }
            default -> host.restore(backups.getOrDefault(host, new MemoryStore()));
        }
        return () -> {
            host.start();
            host.setOffline(false);
        };
    }
}
