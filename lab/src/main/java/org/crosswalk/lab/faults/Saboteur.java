package org.crosswalk.lab.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.crosswalk.lab.process.Fleet;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.model.api.Status;

/** Harms peers, with each kind of harm in turn, and mends each fault after a while. Several threads may share it. */
final class Saboteur {
    private final List<Harm> harms;
    private final Fleet fleet;
    private final Logbook logbook;
    private final Map<String, Clerk> clerks;
    private final int longestMs;
    private final Set<String> victims = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn = new AtomicInteger();

    Saboteur(Fleet fleet, Logbook logbook, Map<String, Clerk> clerks, List<Harm> harms, int longestMs) {
        this.harms = harms;
        this.fleet = fleet;
        this.logbook = logbook;
        this.clerks = clerks;
        this.longestMs = longestMs;
    }

    boolean hasBegunEachHarm() {
        return turn.get() >= harms.size();
    }

    void workWhile(BooleanSupplier goesOn, SplittableRandom random) throws IOException {
        while (goesOn.getAsBoolean()) {
            Patience.sleep(random.nextInt(longestMs / 4 + 1));
            String victim = logbook.ring.name(random.nextInt(logbook.ring.size()));
            if (victims.add(victim)) {
                Harm harm = harms.get(turn.getAndIncrement() % harms.size());
                long fromMs = logbook.nowMs();
                Set<String> touched = inflict(harm, fleet.machine(victim), random);
                logbook.faults.add(new Logbook.Fault(harm, touched, fromMs, logbook.nowMs()));
                victims.remove(victim);
            }
        }
    }

    private Set<String> inflict(Harm harm, Machine victim, SplittableRandom random) throws IOException {
        int durationMs = random.nextInt(longestMs + 1);
        String name = victim.name();
        switch (harm) {
            case KILL -> {
                victim.requireAlive();
                victim.kill();
                Patience.sleep(durationMs);
                restart(victim, false);
            }
            case FREEZE -> {
                victim.setFrozen(true);
                Patience.sleep(durationMs);
                victim.setFrozen(false);
            }
            case ISOLATE -> cut(around(Set.of(name)), durationMs);
            case MUTE -> cut(List.of(List.of(name, next(name))), durationMs);
            case SPLIT -> cut(around(Set.of(name, next(name))), durationMs);
            case LEG -> {
                String far = logbook.ring.acrossFrom(name);
                cut(List.of(List.of(name, far), List.of(far, name)), durationMs);
            }
            case WIPE, WIPE_OFFLINE, RESTORE -> takeDisk(victim, harm, durationMs);
        }
        return harm == Harm.SPLIT ? Set.of(name, next(name)) : Set.of(name);
    }

    /** One disk at a time, since two that are lost together may hold the only copies of an entry. */
    private synchronized void takeDisk(Machine victim, Harm harm, int durationMs) throws IOException {
        if (harm == Harm.WIPE_OFFLINE) {
            victim.api().setOffline(true);
            Patience.sleep(durationMs);
        } else if (harm == Harm.RESTORE) {
            victim.saveBackup();
            Patience.sleep(durationMs);
        }
        Clerk clerk = Objects.requireNonNull(clerks.get(victim.name()));
        clerk.desk.lock();
        try {
            long saidOnOneDisk = victim.api().status().onOneDisk();
            victim.wipe();
            if (harm == Harm.RESTORE) {
                victim.restoreBackup();
            }
            restart(victim, harm == Harm.RESTORE);
            clerk.takeStock(saidOnOneDisk);
        } finally {
            clerk.desk.unlock();
        }
    }

    private static void restart(Machine victim, boolean isRestored) throws IOException {
        victim.launch();
        Patience.await(victim.name() + " is ready", () -> {
            victim.requireAlive();
            return isBack(victim.api().status(), isRestored);
        });
    }

    /** A restored peer is ready with its old rows until it meets a neighbour. */
    static boolean isBack(Status status, boolean isRestored) {
        return status.state().equals("ready")
                && (!isRestored || status.links().stream().anyMatch(Status.Link::connected));
    }

    private void cut(List<List<String>> directions, int durationMs) {
        directions.forEach(way -> fleet.setCut(way.getFirst(), way.getLast(), true));
        Patience.sleep(durationMs);
        directions.forEach(way -> fleet.setCut(way.getFirst(), way.getLast(), false));
    }

    private List<List<String>> around(Set<String> inside) {
        List<List<String>> directions = new ArrayList<>();
        for (String peer : inside) {
            for (String other : fleet.network().neighbours(peer)) {
                if (!inside.contains(other)) {
                    directions.addAll(List.of(List.of(peer, other), List.of(other, peer)));
                }
            }
        }
        return directions;
    }

    private String next(String campus) {
        return logbook.ring.name(Ring.index(campus) + Ring.NEXT);
    }
}
