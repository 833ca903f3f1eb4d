package org.crosswalk.lab.faults;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;

/** The load of a {@link Trial} in virtual time, where a run repeats exactly and a killed peer may lose its unsynced writes. */
final class VirtualTrial implements Observer {
    private static final int LOOK_EVERY_MS = 1_000;

    private static final int PATIENCE_MS = 600_000;

    private final Trial trial;
    private final SplittableRandom random;
    private final Cluster cluster;
    private final Logbook logbook;
    private final Map<String, Workload> workloads = new HashMap<>();
    /** By step that readers have yet to get: what was listed after its turn. */
    private final Map<Step, Set<String>> heldAfter = new IdentityHashMap<>();

    private final Offices offices;

    private final VirtualSaboteur saboteur;

    VirtualTrial(Trial trial) {
        this.trial = trial;
        random = new SplittableRandom(trial.seed());
        AtomicInteger ports = new AtomicInteger(7_000);
        cluster = new Cluster(
                NetworkReader.read(trial.ring().files(ports::incrementAndGet)),
                trial.seed(),
                Timing.brisk(random),
                this);
        logbook = new Logbook(trial.ring(), cluster::nowMs);
        saboteur = new VirtualSaboteur(trial, cluster, logbook, random.split(), workloads);
        offices = new Offices(cluster, logbook, saboteur, new SplittableRandom(~trial.seed()));
    }

    Logbook run() {
        cluster.startAll();
        for (Host host : cluster.hosts()) {
            if (trial.ring().names().contains(host.name())) {
                workloads.put(host.name(), new Workload(host.name(), logbook, random.split()));
                work(host);
            }
            watch(host);
        }
        saboteur.start();
        if (trial.ring().hasOffices()) {
            offices.start();
        }
        cluster.runFor(trial.seconds() * 1_000L);
        if (!cluster.runUntil(
                () -> saboteur.isDone() && saboteur.requests.isEmpty() && offices.areAllBack(), PATIENCE_MS)) {
            throw new AssertionError("a peer never became ready");
        }
        logbook.calmSinceMs = logbook.nowMs();
        cluster.runUntilQuiet();
        cluster.hosts().forEach(this::look);
        return logbook;
    }

    /** A recovering peer starts over with each turn, and only the last of these can be read. */
    @Override
    public void startedOver(String peer, Tables tables) {
        List<Logbook.Stream> streams = logbook.streams(peer);
        if (!streams.isEmpty() && streams.getLast().events().isEmpty()) {
            streams.removeLast();
        }
        streams.add(new Logbook.Stream(tables.copy(), logbook.nowMs(), new ArrayList<>(), heldAt(peer)));
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        logbook.streams(peer)
                .getLast()
                .events()
                .add(new Logbook.Event(
                        step, logbook.nowMs(), Objects.requireNonNullElse(heldAfter.remove(step), Set.of())));
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        Set<String> held = steps.isEmpty() ? Set.of() : heldAt(peer);
        steps.forEach(step -> heldAfter.put(step, held));
    }

    /** Only report cards are judged by it. */
    private Set<String> heldAt(String peer) {
        return !trial.ring().hasOffices()
                ? Set.of()
                : cluster.host(peer).engine().held(null, Integer.MAX_VALUE).stream()
                        .map(Hold::transaction)
                        .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (trial.ring().hasOffices()) {
            offices.sent(from, to);
        }
    }

    private void work(Host host) {
        cluster.after(random.nextInt(2_000 / trial.rate() + 1), () -> {
            if (saboteur.isWiping(host)) {
                work(host);
            } else if (!saboteur.isOver()) {

                enter(host, requireNonNull(workloads.get(host.name())).next());
            }
        });
    }

    private void enter(Host host, Entry entry) {
        saboteur.requests.send(host, "entry-" + entry.number(), entry::edits, answer -> {
            requireNonNull(workloads.get(host.name())).answered(entry, answer);
            work(host);
        });
    }

    private void watch(Host host) {
        if (!saboteur.isOver()) {
            if (host.isUp() && !saboteur.isWiping(host)) {
                look(host);
            }
            cluster.after(LOOK_EVERY_MS, () -> watch(host));
        }
    }

    private void look(Host host) {
        Tables tables = host.read();
        long nowMs = logbook.nowMs();
        logbook.looks(host.name())
                .add(new Logbook.Look(nowMs, tables, host.engine().held(null, Integer.MAX_VALUE), tables, nowMs));
    }
}
