package org.crosswalk.lab.simulation.second;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.completion.Gap;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.SecondEngine;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.protocol.Status;
import org.crosswalk.protocol.Step;
import org.jspecify.annotations.Nullable;

/** Gives some checkers a {@link Sight} of a peer after each turn in which it takes a step, becomes exact or has recovered. */
final class Lookout implements Checker {
    /** One peer, for as long as it neither recovers nor starts over. */
    private static final class Watch {
        final MemoryStore disk;
        final long series;

        /** What it showed with each step that a power cut could still undo. */
        final Map<Long, Set<Stamp>> unpublished = new HashMap<>();

        Set<Stamp> published = Set.of();
        Set<Stamp> latest = Set.of();

        @Nullable
        SecondEngine engine;

        @Nullable
        Sight sight;

        boolean wasExact;

        Watch(MemoryStore disk, long series) {
            this.disk = disk;
            this.series = series;
        }

        void follow(SecondEngine running) {
            if (!running.equals(engine)) {
                engine = running;
                wasExact = false;
                sight = null;
                // A step that was not published before the restart may have reached the disk, or not.
                unpublished.clear();
                latest = published;
            }
        }
    }

    private final ReferenceScene scene;
    private final List<SightChecker> checkers;
    private final Committed committed;
    private final Map<String, Watch> watches = new HashMap<>();

    /** What each peer had shown on the disks that it has lost. It must show that again once it has recovered. */
    private final SetMultimap<String, Stamp> lost = HashMultimap.create();

    /** The disk on which each was last seen to recover. A backup may take its place before that has ended. */
    private final Map<String, MemoryStore> recovering = new HashMap<>();

    private final Stragglers stragglers;

    Lookout(ReferenceScene scene, List<SightChecker> checkers) {
        this.scene = scene;
        this.checkers = checkers;
        committed = new Committed(scene);
        stragglers = new Stragglers(scene);
    }

    @Override
    public void turned(String peer, Engine turned, List<Step> steps) {
        SecondEngine engine = (SecondEngine) turned;
        Host host = scene.cluster().host(peer);
        Status status = engine.status();
        committed.read(host, status.activity());
        stragglers.watch(status, committed::all);
        boolean isRecovering = status.state().equals("recovering");
        Watch last = watches.get(peer);
        if (last != null && (isRecovering || !last.disk.equals(host.disk()) || last.series != engine.stepSeries())) {
            lost.putAll(peer, last.published);
            watches.remove(peer);
        }
        if (isRecovering) {
            recovering.put(peer, host.disk());
            return;
        }
        Watch watch = watches.computeIfAbsent(peer, _ -> new Watch(host.disk(), engine.stepSeries()));
        boolean hasRecovered = host.disk().equals(recovering.remove(peer));
        if (hasRecovered) {
            watch.published = Set.copyOf(lost.removeAll(peer));
        }
        watch.follow(engine);
        List<Gap> gaps = new ArrayList<>(engine.gaps());
        stragglers.gaps().stream()
                .filter(gap -> engine.shows(gap.transaction()))
                .forEach(gaps::add);
        boolean isMisled = committed.isMisled(host) || committed.hasBackdated();
        boolean isExact = gaps.isEmpty();
        if (!steps.isEmpty() || hasRecovered || (isExact && !watch.wasExact)) {
            Sight sight = look(host, watch, gaps, isMisled);
            watch.sight = sight;
            watch.latest = sight.shown().stream().map(Transaction::stamp).collect(Collectors.toSet());
            if (!steps.isEmpty()) {
                watch.unpublished.put(steps.getLast().number(), watch.latest);
                scene.count("turns with steps that were " + (isExact ? "judged exactly" : "judged within the limit"));
            }
            checkers.forEach(checker -> checker.sighted(sight));
        }
        watch.wasExact = isExact;
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        Watch watch = watches.get(peer);
        if (watch != null) {
            watch.published = Objects.requireNonNullElse(watch.unpublished.remove(step.number()), watch.published);
        }
    }

    @Override
    public void settled(long workMs) {
        committed.forgetLost();
        stragglers.forget();
    }

    private Sight look(Host host, Watch watch, List<Gap> gaps, boolean isMisled) {
        List<Transaction> shown = new ArrayList<>();
        List<Transaction> doubtful = new ArrayList<>();
        List<Transaction> pending = new ArrayList<>();
        for (Transaction transaction : committed.all()) {
            boolean shows = host.second().shows(transaction.stamp());
            if (!committed.isDoubtful(transaction, host.name())) {
                (shows ? shown : pending).add(transaction);
            } else if (shows) {
                doubtful.add(transaction);
            }
        }
        return new Sight(
                host.read(),
                Scene.holds(host.second()),
                shown,
                doubtful,
                pending,
                watch.latest,
                gaps,
                isMisled,
                watch.sight);
    }
}
