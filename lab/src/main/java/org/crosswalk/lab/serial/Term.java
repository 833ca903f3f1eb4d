package org.crosswalk.lab.serial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.editions.Editions;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Expectation;
import org.crosswalk.lab.simulation.check.ReadsKeepTheSchema;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** One run: edits and faults without a pause, and then the simulator's judges of a quiet network. */
final class Term implements Observer {
    private final long seed;
    private final Settings settings;
    private final Random random;
    private final @Nullable Editions editions;
    private final Scene scene;
    private final Cluster cluster;
    private final Checker schema = new ReadsKeepTheSchema();
    private final Map<Host, List<String>> committed = new HashMap<>();
    private long sentBytes;

    Term(long seed, Settings settings) {
        this.seed = seed;
        this.settings = settings;
        random = new Random(new SplittableRandom(seed).nextLong());
        Map<String, String> files = RandomNetwork.drawn(random, settings.isNarrow);
        editions = settings.changes == 0 ? null : new Editions(files, random);
        Network first = editions == null ? NetworkReader.read(files) : editions.network();
        cluster = new Cluster(first, seed, Timing.drawn(random), this);
        scene = new Scene(first, cluster);
    }

    Map<String, Long> tally() {
        return scene.tally();
    }

    /** Throws if anything is wrong. */
    void play() {
        RandomFaults faults = new RandomFaults(random, scene, settings.keepsDisks);
        cluster.startAll();
        for (int n = 0; n < settings.edits; n++) {
            cluster.runFor(random.nextInt(8) == 0 ? random.nextInt(2_000) : random.nextInt(30));
            if (editions != null && random.nextInt(settings.edits) < settings.changes) {
                editions.change(settings.kinds, cluster, what -> scene.count(what, 1));
            }
            Host host = scene.hosts().get(random.nextInt(scene.hosts().size()));
            if (host.isUp()) {
                edit(host);
            }
            faults.nowAndThen(host);
        }
        cluster.runFor(RandomFaults.LONGEST_MS);
        cluster.runUntilQuiet();
        judge();
        for (Ordeal ordeal : settings.ordeals) {
            scene.hosts().stream()
                    .filter(host -> host.engine().status().onOneDisk() == 0)
                    .forEach(host -> ordeal.requireSameAnswers(scene, host));
        }
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        sentBytes += frame.length;
        if (sentBytes > 1000 * settings.runawayKb * settings.edits) {
            throw new AssertionError("a runaway: over " + settings.runawayKb + " kB of frames for each edit");
        }
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        schema.startedOver(peer, tables);
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        schema.stepped(peer, step, tables);
    }

    private void edit(Host host) {
        List<String> own = committed.computeIfAbsent(host, _ -> new ArrayList<>());
        RandomEdits edits = new RandomEdits(random, host.tables(), scene.hosts().size());
        Optional<Edit> special = settings.isNarrow ? Optional.empty() : edits.undoOrFill(own);
        cluster.submit(host.name(), null, special.map(List::of).orElseGet(edits::transaction), outcome -> {
            if (outcome instanceof Outcome.Committed done) {
                own.add(done.transaction());
                special.ifPresent(edit -> scene.count(edit instanceof Edit.Undo ? "undos" : "fills and new codes", 1));
                if (editions != null && !host.network().equals(editions.network())) {
                    scene.count("commits under an old definition", 1);
                }
            }
        });
    }

    private void judge() {
        Log log = Log.of(editions == null ? scene.network() : editions.network(), cluster);
        Surprises surprises = new Surprises(scene, editions == null ? Map.of() : editions.kinds());
        Expectation expected = Expectation.of(log, surprises);
        expected.require(scene);
        if (settings.asIfAlways) {
            surprises.compareWithAlways(log, expected.run());
        }
        long serialBytes = expected.fresh().frameBytes();
        scene.count("runs whose fresh engines kept other rows", expected.fresh().keepsOtherRows() ? 1 : 0);
        scene.count("transactions", log.entries().size());
        scene.count("transactions that flipped too often", expected.run().cutTransactions());
        scene.count("kB of frames", sentBytes / 1000);
        scene.count("kB of frames, serially", serialBytes / 1000);
        scene.hosts()
                .forEach(host ->
                        Scene.holds(host.engine()).forEach(hold -> scene.count("held as " + hold.reason(), 1)));
        if (settings.printsCosts) {
            System.out.printf(
                    "cost of %d: %d kB, serially %d kB, at most %d hops, quiet after %d s%n",
                    seed, sentBytes / 1000, serialBytes / 1000, expected.run().mostHops(), cluster.nowMs() / 1000);
        }
    }
}
