package org.crosswalk.lab.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Plays a scenario on engines in virtual time. Even seeds have usual delays, and must converge in ten seconds. */
final class EngineBackend implements Backend, Observer {
    private static final long PROMISED_MS = 10_000;

    private final Cluster cluster;
    private final History history;
    private final SplittableRandom random;
    private final Timing timing;
    private final Map<String, MemoryStore> backups = new HashMap<>();
    private final Map<String, List<byte[]>> framesTo = new HashMap<>();
    private long lastStepMs;
    private boolean settled;

    EngineBackend(Network network, long seed, History history) {
        this.history = history;
        random = new SplittableRandom(seed);
        timing = seed % 2 == 0 ? Timing.USUAL : Timing.drawn(random, 32);
        cluster = new Cluster(network, random.nextLong(), timing, this);
    }

    Cluster cluster() {
        return cluster;
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        lastStepMs = cluster.nowMs();
        history.stepped(peer, step, tables);
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        history.startedOver(peer, tables);
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        framesTo.computeIfAbsent(to, _ -> new ArrayList<>()).add(frame);
    }

    @Override
    public void befall(List<String> peers, Event event) {
        settled = false;
        for (String peer : peers) {
            Host host = cluster.host(peer);
            switch (event) {
                case START -> host.start();
                case KILL -> host.kill();
                case CUT_POWER -> host.cutPower();
                case FREEZE -> host.pause();
                case THAW -> host.resume();
                case WIPE -> host.wipe();
                case BACK_UP -> backups.put(peer, host.disk().copy());
                case RESTORE -> host.restore(Objects.requireNonNull(backups.get(peer), "there is no backup"));
                case GO_OFFLINE, GO_ONLINE -> host.setOffline(event == Event.GO_OFFLINE);
            }
        }
        if (event == Event.START || event == Event.GO_OFFLINE || event == Event.GO_ONLINE) {
            // A real peer answers only after a turn and a sync.
            cluster.runFor(2L * (timing.turnMs() + timing.syncMs()));
        }
    }

    @Override
    public void setCut(String from, String to, boolean cut) {
        settled = false;
        cluster.setCut(from, to, cut);
    }

    @Override
    public void skewClock(String peer, long aheadMs) {
        cluster.host(peer).skewClock(aheadMs);
    }

    @Override
    public Outcome commit(String peer, @Nullable String id, List<Edit> edits) {
        settled = false;
        return cluster.commit(peer, id, edits);
    }

    @Override
    public void pause(int mostMs) {
        cluster.runFor(random.nextInt(mostMs + 1));
    }

    @Override
    public void onceSettled(Phrases.Deed check) throws IOException {
        if (!settled) {
            long startMs = cluster.nowMs();
            cluster.runUntilQuiet();
            settled = true;
            if (timing.equals(Timing.USUAL) && lastStepMs - startMs > PROMISED_MS) {
                throw new AssertionError("the tables took " + (lastStepMs - startMs) + " ms to converge");
            }
        }
        check.run();
    }

    @Override
    public Tables read(String peer) {
        return cluster.host(peer).tables();
    }

    @Override
    public List<Hold> held(String peer) {
        List<Hold> all = new ArrayList<>();
        List<Hold> page = cluster.host(peer).engine().held(null, HOLDS_IN_A_PAGE);
        while (!page.isEmpty()) {
            all.addAll(page);
            page = cluster.host(peer).engine().held(page.getLast().cursor(), HOLDS_IN_A_PAGE);
        }
        return all;
    }

    @Override
    public Status status(String peer) {
        return cluster.host(peer).engine().status();
    }

    @Override
    public String why(String peer, Table table, List<Value> key) {
        return cluster.host(peer).engine().why(table, key).toString();
    }

    @Override
    public boolean hasSeen(String peer, String text) {
        List<byte[]> seen = new ArrayList<>(framesTo.getOrDefault(peer, List.of()));
        cluster.host(peer).disk().forEach((key, value) -> seen.addAll(List.of(key, value)));
        return seen.stream().anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
    }

    @Override
    public void close() {}
}
