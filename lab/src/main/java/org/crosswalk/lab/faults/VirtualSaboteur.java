package org.crosswalk.lab.faults;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.jspecify.annotations.Nullable;

/** Does a {@link Saboteur}'s harms in virtual time. Half of the kills are power cuts, and half of the freezes are lags. */
final class VirtualSaboteur {
    private static final int POLL_MS = 50;
    private static final int SETTLING_MS = 200;
    private static final int LONGEST_LAG_MS = 7_000;

    private final Trial trial;
    private final Cluster cluster;
    private final Logbook logbook;
    private final SplittableRandom random;
    private final Map<String, Workload> workloads;
    final OpenRequests requests;
    private final Map<Host, Harm> victims = new HashMap<>();
    private @Nullable Host wiped;

    VirtualSaboteur(
            Trial trial, Cluster cluster, Logbook logbook, SplittableRandom random, Map<String, Workload> workloads) {
        this.trial = trial;
        this.cluster = cluster;
        this.logbook = logbook;
        this.random = random;
        this.workloads = workloads;
        requests = new OpenRequests(cluster);
    }

    void start() {
        for (int i = 0; i < trial.faultsAtOnce(); i++) {
            plan();
        }
    }

    boolean isOver() {
        return logbook.nowMs() >= trial.seconds() * 1_000L;
    }

    boolean isDone() {
        return victims.isEmpty();
    }

    /** Its clerk stands still meanwhile. */
    boolean isWiping(Host host) {
        return host == wiped;
    }

    private void plan() {
        cluster.after(1 + random.nextInt(trial.longestFaultMs() / 4), () -> {
            Host victim =
                    cluster.host(trial.ring().name(random.nextInt(trial.ring().size())));
            if (isOver()) {
                return;
            }
            Harm harm = trial.harms().get(random.nextInt(trial.harms().size()));
            // One disk at a time, since two that are lost together may hold the only copies of an entry.
            if ((harm.takesTheDisk() && victims.values().stream().anyMatch(Harm::takesTheDisk))
                    || victims.putIfAbsent(victim, harm) != null) {
                plan();
                return;
            }
            Set<String> touched = harm == Harm.SPLIT ? Set.of(victim.name(), next(victim)) : Set.of(victim.name());
            long fromMs = logbook.nowMs();
            inflict(harm, victim, touched, () -> {
                logbook.faults.add(new Logbook.Fault(harm, touched, fromMs, logbook.nowMs()));
                victims.remove(victim);
                plan();
            });
        });
    }

    private void inflict(Harm harm, Host victim, Set<String> touched, Runnable mended) {
        int durationMs = random.nextInt(trial.longestFaultMs() + 1);
        boolean isOther = random.nextBoolean();
        Consumer<Boolean> set = switch (harm) {
            case KILL -> either(isOther ? victim::cutPower : victim::kill, victim::start);
            case FREEZE ->
                isOther
                        ? on -> lag(victim, Math.min(durationMs, LONGEST_LAG_MS), on)
                        : either(victim::pause, victim::resume);
            case ISOLATE -> isOther ? victim::setOffline : on -> cutAround(touched, on);
            case SPLIT -> on -> cutAround(touched, on);
            case MUTE -> on -> cluster.setCut(victim.name(), next(victim), on);
            case LEG ->
                on -> {
                    String far = trial.ring().acrossFrom(victim.name());
                    cluster.setCut(victim.name(), far, on);
                    cluster.setCut(far, victim.name(), on);
                };
            case WIPE, RESTORE -> _ -> {};
            case WIPE_OFFLINE -> either(() -> victim.setOffline(true), () -> {});
        };
        MemoryStore nextDisk = harm == Harm.RESTORE ? backUp(victim) : new MemoryStore();
        set.accept(true);
        cluster.after(harm == Harm.WIPE ? 0 : durationMs, () -> {
            set.accept(false);
            if (harm.takesTheDisk()) {
                replaceDisk(victim, nextDisk, harm == Harm.RESTORE, mended);
            } else {
                // The switch must be on disk before the next harm, or a crash would bring back its old position.
                cluster.after(SETTLING_MS, mended);
            }
        });
    }

    private void lag(Host victim, int lagMs, boolean isOn) {
        victim.lag(isOn ? lagMs : 0);
        if (!isOn) {
            logbook.lags.add(
                    new Logbook.Fault(Harm.FREEZE, Set.of(victim.name()), logbook.nowMs(), logbook.nowMs() + lagMs));
        }
    }

    private static MemoryStore backUp(Host host) {
        MemoryStore backup = host.disk().copy();
        DiskState.markRestored(backup);
        return backup;
    }

    private void replaceDisk(Host victim, MemoryStore disk, boolean isRestored, Runnable mended) {
        wiped = victim;
        once(() -> !requests.hasAnyFor(victim), () -> {
            long saidOnOneDisk = victim.engine().status().onOneDisk();
            victim.restore(disk);
            victim.start();
            once(() -> Saboteur.isBack(victim.engine().status(), isRestored), () -> {
                requireNonNull(workloads.get(victim.name())).takeStock(Logbook.tally(victim.read()), saidOnOneDisk);
                wiped = null;
                mended.run();
            });
        });
    }

    private void once(BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            action.run();
        } else {
            cluster.after(POLL_MS, () -> once(condition, action));
        }
    }

    private static Consumer<Boolean> either(Runnable begin, Runnable end) {
        return on -> (on ? begin : end).run();
    }

    private void cutAround(Set<String> inside, boolean isCut) {
        for (String peer : inside.stream().sorted().toList()) {
            for (String other : cluster.host(peer).neighbours()) {
                if (!inside.contains(other)) {
                    cluster.setCut(peer, other, isCut);
                    cluster.setCut(other, peer, isCut);
                }
            }
        }
    }

    private String next(Host campus) {
        return trial.ring().name(Ring.index(campus.name()) + Ring.NEXT);
    }
}
