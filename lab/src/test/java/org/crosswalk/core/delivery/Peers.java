package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;

/**
 * Engines in virtual time, with what the simulator lacks: turns that take long, and lines of a given speed. Each peer has the tables
 * {@code grade} and {@code other}.
 */
final class Peers {
    private static final long STEP_MS = 100;

    final class Peer {
        final String name;
        final Engine engine;

        /** How long each of its turns takes, and whether its link thread says so meanwhile. */
        long turnMs;

        boolean saysBusy;
        int commits;
        long receivedBytes;

        private final List<Ready.Frame> unsent = new ArrayList<>();
        private long turnEndsMs;

        private Peer(String name, Limits limits) {
            this.name = name;
            Identity identity = new Identity(name, new byte[32], new byte[32], false, name.hashCode());
            engine = new PeerEngine(network, identity, new MemoryStore(), limits);
        }

        void submitGrades(int count) {
            submit("grade", count);
        }

        void submit(String tableName, int count) {
            var table = network.peer(name).tables().get(tableName);
            engine.submit(
                    lastId,
                    null,
                    IntStream.range(0, count)
                            .<Edit>mapToObj(_ -> new Edit.Insert(table, Map.of(0, new Value.Int(++lastId))))
                            .toList());
        }

        int grades() {
            return count("grade");
        }

        int count(String table) {
            return engine.rows(network.peer(name).tables().get(table), null, Integer.MAX_VALUE)
                    .size();
        }

        long held() {
            return engine.status().held();
        }

        private void step() {
            if (nowMs >= turnEndsMs) {
                release();
                Ready ready = engine.turn(nowMs, 1 + nowMs);
                engine.took(turnMs);
                commits += ready.answers().size();
                unsent.addAll(ready.frames());
                turnEndsMs = nowMs + turnMs;
            }
            if (turnMs == 0) {
                release();
            } else if (saysBusy && nowMs % 1_000 == 0) {
                network.neighbours(name)
                        .forEach(other -> peer(other).engine.heardBusy(name, line(name, other).connection));
            }
        }

        private void release() {
            unsent.forEach(frame -> line(name, frame.neighbour()).frames.add(frame));
            unsent.clear();
        }
    }

    /** One way of a link. */
    static final class Line {
        long bytesPerSecond = Integer.MAX_VALUE;

        private final Deque<Ready.Frame> frames = new ArrayDeque<>();
        private long connection;
        private long carriedBytes;

        long queuedBytes() {
            return frames.stream().mapToLong(frame -> frame.bytes().length).sum();
        }

        private void step(String from, Peer to) {
            carriedBytes = frames.isEmpty() ? 0 : carriedBytes + bytesPerSecond * STEP_MS / 1_000;
            while (!frames.isEmpty() && frames.getFirst().bytes().length <= carriedBytes) {
                Ready.Frame frame = frames.removeFirst();
                carriedBytes -= frame.bytes().length;
                to.receivedBytes += frame.bytes().length;
                assertThat(to.engine.receive(from, frame.connection(), frame.bytes()))
                        .isTrue();
            }
        }
    }

    private final Network network;
    private final Map<String, Peer> peers = new TreeMap<>();
    private final Map<List<String>, Line> lines = new LinkedHashMap<>();
    private long nowMs;
    private long lastId;
    private long lastConnection;

    /** Each mapping is like {@code home.grade -> far.grade}, and copies all rows. */
    Peers(Limits limits, String... mappings) {
        network = network(mappings);
        network.peers().keySet().forEach(name -> peers.put(name, new Peer(name, limits)));
        peers.keySet().forEach(this::connect);
        runFor(1_000);
    }

    private static Network network(String... mappings) {
        Map<String, String> files = new TreeMap<>();
        for (int i = 0; i < mappings.length; i++) {
            for (String table : mappings[i].split(" -> ", -1)) {
                String peer = table.substring(0, table.indexOf('.'));
                files.put("peers/" + peer + "/peer.toml", "api = '%1$s:7001'\nlink = '%1$s:8001'".formatted(peer));
                files.put(
                        "peers/" + peer + "/schema.sql",
                        "CREATE TABLE grade (id INT PRIMARY KEY); CREATE TABLE other (id INT PRIMARY KEY);");
            }
            files.put(
                    "mappings/m" + i + ".map",
                    "mapping m%d: %s(id: i).".formatted(i, mappings[i].replace(" ->", "(id: i) ->")));
        }
        return NetworkReader.read(files);
    }

    Peer peer(String name) {
        return Objects.requireNonNull(peers.get(name));
    }

    Line line(String from, String to) {
        return lines.computeIfAbsent(List.of(from, to), _ -> new Line());
    }

    void connect(String name) {
        network.neighbours(name).forEach(other -> connect(name, other));
    }

    void connect(String one, String other) {
        lastConnection++;
        line(one, other).connection = lastConnection;
        line(other, one).connection = lastConnection;
        peer(one).engine.connected(other, lastConnection);
        peer(other).engine.connected(one, lastConnection);
    }

    void disconnect(String name) {
        network.neighbours(name).forEach(other -> disconnect(name, other));
    }

    void disconnect(String one, String other) {
        peer(one).engine.disconnected(other, line(one, other).connection);
        peer(other).engine.disconnected(one, line(one, other).connection);
    }

    void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Returns whether it came true in time. */
    boolean runUntil(BooleanSupplier condition, long limitMs) {
        for (long endMs = nowMs + limitMs; !condition.getAsBoolean(); nowMs += STEP_MS) {
            if (nowMs >= endMs) {
                return false;
            }
            lines.forEach((ends, line) -> line.step(ends.getFirst(), peer(ends.getLast())));
            peers.values().forEach(Peer::step);
        }
        return true;
    }
}
