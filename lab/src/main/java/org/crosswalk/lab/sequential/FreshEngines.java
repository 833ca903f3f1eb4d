package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.engine.LateStarts;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.costs.Costs;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/** New engines, on perfect links, that have run a log one transaction at a time. */
public final class FreshEngines {
    /** Opens the engines under another definition. */
    public interface Redefinition {
        Redefinition PLAIN = (bench, next) -> bench.redefine(next, next.peers().keySet());

        void apply(Bench bench, Network next);
    }

    private final Bench bench;
    private final Redefinition redefinition;
    private final Set<Tau> done = new HashSet<>();
    private boolean keepsOtherRows;

    /** They have run nothing yet. */
    public FreshEngines(Log log, Redefinition redefinition) {
        this.redefinition = redefinition;
        bench = new Bench(log.editions().getFirst(), log.cluster().networkKey(), log::peerKey);
    }

    /** Runs the rest of a log, which the sequential run has been through. */
    public void catchUp(Log log, SequentialRun run) {
        List<Network> editions = log.editions();
        editions.removeFirst();
        SortedMap<Tau, Runnable> moves = new TreeMap<>();
        editions.forEach(next -> moves.put(requireNonNull(next.edition()).stamp(), () -> redefine(next, log, run)));
        log.entries().forEach((stamp, entry) -> {
            // A peer logs an edition by itself, so its twin will too.
            if (editions.isEmpty() || run.hasEdits(stamp) || run.keepsGuards(stamp)) {
                moves.put(stamp, () -> enter(run.origin(stamp), stamp, entry));
            }
        });
        moves.forEach((stamp, move) -> {
            if (done.add(stamp)) {
                move.run();
            }
        });
        if (!editions.isEmpty()) {
            bench.engines()
                    .keySet()
                    .forEach(name -> keepTheSame(name, run.at(name).plan(), log));
        }
    }

    /** Each begins to run the edition when its original did. */
    private void redefine(Network next, Log log, SequentialRun run) {
        boolean wasTakenWithAnEarlierOne = false;
        for (String name : next.peers().keySet()) {
            Plan plan = run.at(name).plan();
            wasTakenWithAnEarlierOne |= Log.lateStarts(plan, log.entries()).headMap(next.since()).values().stream()
                    .anyMatch(next.since()::isBefore);
            Batch batch = new Batch(bench.store(name));
            Tau start = Log.lateStarts(plan, log.entries()).getOrDefault(next.since(), next.since());
            LateStarts.note(batch, Change.lateStart(plan, next.since(), start));
            batch.commit();
        }
        // The tables between those two editions are then none that the original has shown.
        (wasTakenWithAnEarlierOne ? Redefinition.PLAIN : redefinition).apply(bench, next);
    }

    /** Which corrections had come home before their rows were dropped depends on arrival. So a twin takes its original's for its own. */
    private void keepTheSame(String name, Plan plan, Log log) {
        keepsOtherRows |= !frozenEvents(plan, log.entries()).equals(frozenEvents(plan, Log.on(bench.store(name))));
        Set<Change> originals = new LinkedHashSet<>(Log.keptCorrections(plan, log.entries()));
        Set<Change> twins = new LinkedHashSet<>(Log.keptCorrections(plan, Log.on(bench.store(name))));
        List<Change> changes = new ArrayList<>();
        Sets.difference(originals, twins)
                .forEach(missing -> changes.add(missing.counted(-1).adopted()));
        Sets.difference(twins, originals).forEach(spare -> changes.add(spare.adopted()));
        if (!changes.isEmpty()) {
            Tau stamp = Tau.stamp(Edition.stampAfter(bench.engine(name).clock()).clock(), plan.self);
            Encoder entry = new Encoder()
                    .tau(Log.on(bench.store(name)).keySet().stream().reduce(Tau.NONE, Tau::max));
            enter(
                    name,
                    stamp,
                    entry.list(changes, change -> change.write(entry, stamp)).toBytes());
        }
    }

    private static Set<Change> frozenEvents(Plan plan, SortedMap<Tau, byte[]> entries) {
        return Log.frozenSpeakers(plan, entries).values().stream()
                .flatMap(speaker -> speaker.parts().stream())
                .flatMap(part -> part.events().stream())
                .collect(Collectors.toSet());
    }

    /** Whether other rows had come by a kept mapping when a drop cut its source off. These engines then had other inputs than their originals. */
    public boolean keepsOtherRows() {
        return keepsOtherRows;
    }

    public Engine engine(String peer) {
        return bench.engine(peer);
    }

    public long frameBytes() {
        return bench.costs().of(Costs.Count.SENT_BYTES);
    }

    private void enter(String origin, Tau stamp, byte[] entry) {
        if (bench.engines().get(origin) instanceof PeerEngine engine) {
            engine.enter(stamp, entry);
            bench.wake(origin);
            bench.settle();
        }
    }
}
