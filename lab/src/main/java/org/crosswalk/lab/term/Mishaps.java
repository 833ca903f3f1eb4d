package org.crosswalk.lab.term;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.jspecify.annotations.Nullable;

/** Harms one peer or link after another. A disk is wiped only when all its transactions have a second copy, so nothing may be lost. */
final class Mishaps {
    enum Fault {
        KILL,
        POWER_CUT,
        PAUSE,
        OFFLINE,
        CUT,
        WIPE
    }

    private static final List<Integer> LENGTHS_MS = List.of(1_000, 3_000, 6_000, 12_000, 20_000);
    private static final int LONGEST_GAP_MS = 5_000;
    private static final int POLL_MS = 200;

    /** For the reader of a failure. */
    final List<String> log = new ArrayList<>();

    final List<Script.Line> lines = new ArrayList<>();

    private final Cluster cluster;
    private final List<Fault> faults;
    private final SplittableRandom random;
    private final Predicate<Host> awaitsAnAnswer;
    private final long endMs;
    private final Set<Host> victims = new HashSet<>();
    private @Nullable Host wiped;

    Mishaps(Cluster cluster, List<Fault> faults, SplittableRandom random, Predicate<Host> awaitsAnAnswer, long endMs) {
        this.cluster = cluster;
        this.faults = faults;
        this.random = random;
        this.awaitsAnAnswer = awaitsAnAnswer;
        this.endMs = endMs;
    }

    boolean areOver() {
        return victims.isEmpty();
    }

    /** Nobody reads or writes there meanwhile. */
    boolean isWiping(Host host) {
        return host == wiped;
    }

    /** Each call starts a series of its own. */
    void plan() {
        cluster.after(random.nextInt(LONGEST_GAP_MS), () -> {
            if (cluster.nowMs() >= endMs || faults.isEmpty()) {
                return;
            }
            Host victim = pick(List.copyOf(cluster.hosts()));
            Fault fault = pick(faults);
            if ((fault == Fault.WIPE && wiped != null) || !victims.add(victim)) {
                plan();
            } else {
                String other = pick(victim.neighbours().stream().sorted().toList());
                inflict(fault, victim, other, fault == Fault.WIPE ? 0 : pick(LENGTHS_MS));
            }
        });
    }

    /** It is left out if its peer has another fault, or lacks that link. */
    void inflict(Script.Line line) {
        Host victim = cluster.host(line.peer());
        Fault fault = Fault.valueOf(line.deed());
        boolean isPossible = fault == Fault.CUT
                ? victim.neighbours().contains(line.words().getLast())
                : fault != Fault.WIPE || wiped == null;
        if (isPossible && victims.add(victim)) {
            inflict(
                    fault,
                    victim,
                    line.words().getLast(),
                    Integer.parseInt(line.words().getFirst()));
        }
    }

    private void inflict(Fault fault, Host victim, String other, int lengthMs) {
        String what = fault + " " + victim.name() + (fault == Fault.CUT ? " from " + other : "");
        long fromMs = cluster.nowMs();
        List<String> words =
                fault == Fault.CUT ? List.of(String.valueOf(lengthMs), other) : List.of(String.valueOf(lengthMs));
        lines.add(new Script.Line(fromMs, victim.name(), fault.name(), words));
        Runnable mended = () -> {
            log.add("%d ms %s, until %d ms".formatted(fromMs, what, cluster.nowMs()));
            victims.remove(victim);
            plan();
        };
        switch (fault) {
            case KILL -> forAWhile(lengthMs, victim::kill, victim::start, mended);
            case POWER_CUT -> forAWhile(lengthMs, victim::cutPower, victim::start, mended);
            case PAUSE -> forAWhile(lengthMs, victim::pause, victim::resume, mended);
            case OFFLINE -> forAWhile(lengthMs, () -> victim.setOffline(true), () -> victim.setOffline(false), mended);
            case CUT ->
                forAWhile(lengthMs, () -> setCut(victim, other, true), () -> setCut(victim, other, false), mended);
            case WIPE -> wipe(victim, mended);
        }
    }

    private void setCut(Host victim, String other, boolean isCut) {
        cluster.setCut(victim.name(), other, isCut);
        cluster.setCut(other, victim.name(), isCut);
    }

    private void forAWhile(int lengthMs, Runnable harm, Runnable mend, Runnable mended) {
        harm.run();
        cluster.after(lengthMs, () -> {
            mend.run();
            // The offline switch must be on disk before the next fault, or a crash would bring back its old position.
            cluster.after(POLL_MS, mended);
        });
    }

    private void wipe(Host victim, Runnable mended) {
        wiped = victim;
        once(() -> !awaitsAnAnswer.test(victim) && victim.engine().status().onOneDisk() == 0, () -> {
            victim.wipe();
            victim.start();
            once(() -> victim.engine().status().state().equals("ready"), () -> {
                wiped = null;
                mended.run();
            });
        });
    }

    private void once(BooleanSupplier condition, Runnable action) {
        cluster.after(POLL_MS, () -> {
            if (condition.getAsBoolean()) {
                action.run();
            } else {
                once(condition, action);
            }
        });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
