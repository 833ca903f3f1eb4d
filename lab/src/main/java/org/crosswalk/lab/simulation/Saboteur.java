package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.lab.simulation.check.Insides;
import org.crosswalk.lab.simulation.script.Action;
import org.crosswalk.lab.simulation.script.Harm;
import org.crosswalk.model.network.Network;

/** Begins faults, and ends each when its time is up. One that cannot happen just then is skipped. */
final class Saboteur {
    private static final int FLAPS = 6;
    private static final long LONGEST_LAG_MS = 7_000;
    private static final int MOST_ROOM = 8;

    private final Network network;
    private final Cluster cluster;
    private final List<Attempt> attempts;
    private final Map<String, List<MemoryStore>> backups = new HashMap<>();
    private final Insides insides;
    private final Editions editions;
    private long lastEndMs;
    private final Set<String> lostTheirDisks = new HashSet<>();

    Saboteur(Network network, Cluster cluster, List<Attempt> attempts, Insides insides) {
        this.insides = insides;
        this.network = network;
        this.cluster = cluster;
        this.attempts = attempts;
        editions = new Editions(network, cluster);
    }

    void begin(Action.Fault fault) {
        Host host = cluster.host(fault.peer());
        if (!host.isUp()) {
            return;
        }
        lastEndMs = Math.max(lastEndMs, cluster.nowMs() + fault.durationMs());
        switch (fault.harm()) {
            case OFFLINE -> during(fault, () -> host.setOffline(true), ifUp(host, () -> host.setOffline(false)));
            case PAUSE -> during(fault, host::pause, ifUp(host, host::resume));
            case LAG -> during(fault, () -> host.lag(Math.min(fault.durationMs(), LONGEST_LAG_MS)), () -> host.lag(0));
            case KILL -> during(fault, host::kill, host::start);
            case CUT_POWER -> during(fault, host::cutPower, host::start);
            case FILL_DISK -> {
                MemoryStore disk = host.disk();
                during(fault, () -> disk.setRoom(cluster.nowMs() % MOST_ROOM), () -> {
                    disk.setRoom(Long.MAX_VALUE);
                    host.start();
                });
            }
            case REDEFINE -> during(fault, () -> editions.advance(host), host::start);
            case WIPE -> replaceDisk(fault, new MemoryStore());
            case RESTORE -> {
                List<MemoryStore> kept = backups.getOrDefault(host.name(), List.of());
                // A mark that is sent again to an old copy would overtake those that the copy lacks.
                if (!kept.isEmpty() && unanswered(host) == 0) {
                    MemoryStore copy = kept.get(kept.size() / 2).copy();
                    // Half of them come by the restore command, and half as a snapshot of the disk would.
                    if (kept.size() % 2 == 0) {
                        DiskState.markRestored(copy);
                    }
                    replaceDisk(fault, copy);
                }
            }
            case WIPE_BOTH, RESTORE_BOTH -> replaceBothDisks(fault);
            case CUT, CUT_ONE_WAY, FLAP, HANG_UP -> harmLink(fault);
        }
    }

    boolean hasLostItsDisk(String peer) {
        return lostTheirDisks.contains(peer);
    }

    void waitUntilAllHaveEnded() {
        cluster.runFor(Math.max(0, lastEndMs + 1 - cluster.nowMs()));
        editions.complete();
        // A peer that was down when its offline spell ended, or crashed just after, still thinks it is offline.
        cluster.hosts().stream()
                .filter(host -> host.engine().status().offline())
                .forEach(host -> host.setOffline(false));
    }

    void settled() {
        lostTheirDisks.clear();
        cluster.hosts()
                .forEach(host -> backups.computeIfAbsent(host.name(), _ -> new ArrayList<>())
                        .add(host.disk().copy()));
    }

    private long unanswered(Host host) {
        return attempts.stream()
                .filter(attempt -> attempt.peer().equals(host.name()) && !attempt.isAnswered())
                .count();
    }

    private void harmLink(Action.Fault fault) {
        if (!network.neighbours(fault.peer()).contains(fault.other())) {
            return;
        }
        if (fault.harm() == Harm.HANG_UP) {
            cluster.hangUp(fault.peer(), fault.other());
            return;
        }
        int changes = fault.harm() == Harm.FLAP ? 2 * FLAPS : 2;
        for (int i = 0; i < changes; i++) {
            boolean cut = i % 2 == 0;
            cluster.after(fault.durationMs() * i / (changes - 1), () -> {
                cluster.setCut(fault.peer(), fault.other(), cut);
                if (fault.harm() != Harm.CUT_ONE_WAY) {
                    cluster.setCut(fault.other(), fault.peer(), cut);
                }
            });
        }
    }

    /** One disk at most between two quiet phases, since two may be all that a transaction is on. */
    private void replaceDisk(Action.Fault fault, MemoryStore disk) {
        if (!lostTheirDisks.isEmpty()) {
            return;
        }
        lostTheirDisks.add(fault.peer());
        Host host = cluster.host(fault.peer());
        List<String> onOneDisk = insides.log(host).reversed().stream()
                .limit(host.engine().status().onOneDisk())
                .map(Insides.Logged::id)
                .toList();
        attempts.stream()
                .filter(attempt ->
                        attempt.transaction().filter(onOneDisk::contains).isPresent())
                .forEach(Attempt::loseItsDisk);
        during(fault, () -> host.restore(disk), host::start);
    }

    private void replaceBothDisks(Action.Fault fault) {
        Map<Host, MemoryStore> struck = new LinkedHashMap<>();
        for (Host host : cluster.hosts()) {
            List<MemoryStore> kept = backups.getOrDefault(host.name(), List.of());
            if (host.isUp() && List.of(fault.peer(), fault.other()).contains(host.name())) {
                MemoryStore disk = new MemoryStore();
                if (fault.harm() == Harm.RESTORE_BOTH && !kept.isEmpty() && unanswered(host) == 0) {
                    disk = kept.get((int) (cluster.nowMs() % kept.size())).copy();
                    DiskState.markRestored(disk);
                }
                struck.put(host, disk);
            }
        }
        Set<Object> before = new HashSet<>();
        Set<Object> after = new HashSet<>();
        for (Host host : cluster.hosts()) {
            // A later power cut must not take what is counted on here.
            host.disk().sync();
            before.addAll(insides.copiesOn(host.disk(), host.name()));
            after.addAll(insides.copiesOn(struck.getOrDefault(host, host.disk()), host.name()));
        }
        if (after.containsAll(before)) {
            struck.forEach((host, disk) -> {
                lostTheirDisks.add(host.name());
                during(fault, () -> host.restore(disk), host::start);
            });
        }
    }

    private void during(Action.Fault fault, Runnable begin, Runnable end) {
        begin.run();
        cluster.after(fault.durationMs(), end);
    }

    private static Runnable ifUp(Host host, Runnable action) {
        return () -> {
            if (host.isUp()) {
                action.run();
            }
        };
    }
}
