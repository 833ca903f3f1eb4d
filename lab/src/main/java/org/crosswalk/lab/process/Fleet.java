package org.crosswalk.lab.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * A network of real peers in a temporary folder. Each peer has a copy of the definition in which its neighbours' link
 * addresses are those of {@link Line}s, so that any direction between any two can be cut.
 */
public final class Fleet implements AutoCloseable {
    private final Path folder = Files.createTempDirectory("crosswalk-lab-");
    private final Network network;
    private final Map<String, Machine> machines = new TreeMap<>();
    private final List<Line> lines = new ArrayList<>();
    private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
    private final Thread killer = new Thread(() -> machines.values().forEach(Machine::kill));

    /** No peer is started yet. The files' addresses must be {@code 127.0.0.1} with a {@link Ports#free}. */
    public Fleet(Map<String, String> files, Follower.Listener listener) throws IOException {
        network = NetworkReader.read(files);
        Path shared = folder.resolve("_network");
        Folders.write(shared, files);
        new Issuer(shared, network).ensure(network.peers().keySet());
        for (Peer peer : network.peers().values()) {
            Path home = folder.resolve(peer.name());
            Path own = home.resolve("network");
            Folders.write(own, throughLines(peer.name(), files));
            Files.createSymbolicLink(own.resolve("secrets"), shared.resolve("secrets"));
            Api api = new Api(shared, peer);
            machines.put(peer.name(), new Machine(peer.name(), own, home, api, new Follower(api, listener)));
        }
        Runtime.getRuntime().addShutdownHook(killer);
    }

    public Network network() {
        return network;
    }

    public Machine machine(String peer) {
        return Objects.requireNonNull(machines.get(peer), () -> "the network has no peer " + peer);
    }

    public Collection<Machine> machines() {
        return machines.values();
    }

    public void start(Collection<String> peers) throws IOException {
        for (String peer : peers) {
            machine(peer).launch();
        }
        peers.forEach(peer -> machine(peer).awaitAnswer());
    }

    public void setCut(String from, String to, boolean cut) {
        if (cut) {
            cuts.add(List.of(from, to));
        } else {
            cuts.remove(List.of(from, to));
        }
    }

    /** The status of each peer that should answer. */
    public Map<String, Status> statuses() throws IOException {
        Map<String, Status> statuses = new TreeMap<>();
        for (Machine machine : machines.values()) {
            machine.requireAlive();
            if (machine.shouldAnswer()) {
                statuses.put(machine.name(), machine.api().status());
            }
        }
        return statuses;
    }

    /** Whether all these peers are idle, and every two of them that could be connected are. */
    public boolean atRest(Map<String, Status> statuses) {
        return statuses.values().stream()
                .allMatch(status -> status.idle()
                        && status.links().stream()
                                .allMatch(link -> link.connected() || !couldTalk(status, statuses.get(link.peer()))));
    }

    @Override
    public void close() throws IOException {
        Runtime.getRuntime().removeShutdownHook(killer);
        for (Machine machine : machines.values()) {
            machine.follower().close();
            machine.kill();
        }
        for (Line line : lines) {
            line.close();
        }
        if (System.getenv("CROSSWALK_KEEP") == null) {
            Folders.delete(folder);
        } else {
            System.err.println("The peers' data and output are in " + folder);
        }
    }

    private boolean couldTalk(Status one, @Nullable Status other) {
        return other != null
                && !one.offline()
                && !other.offline()
                && !isCut(one.peer(), other.peer())
                && !isCut(other.peer(), one.peer());
    }

    private boolean isCut(String from, String to) {
        return cuts.contains(List.of(from, to));
    }

    private Map<String, String> throughLines(String peer, Map<String, String> files) throws IOException {
        Map<String, String> changed = new HashMap<>(files);
        for (String neighbour : network.neighbours(peer)) {
            Peer.Address link = network.peer(neighbour).link();
            if (link != null) {
                Line line =
                        new Line(link.host(), link.port(), () -> isCut(peer, neighbour), () -> isCut(neighbour, peer));
                lines.add(line);
                changed.computeIfPresent(
                        "peers/" + neighbour + "/peer.toml",
                        (_, text) -> text.replace(":" + link.port() + "\"", ":" + line.port() + "\""));
            }
        }
        return changed;
    }
}
