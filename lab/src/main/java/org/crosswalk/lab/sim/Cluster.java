package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * A whole network of real engines on one thread. Nothing happens except inside the {@code run} methods and
 * {@link #commit}, and the same seed and calls always give the same run. The faults of one machine are on {@link Host}.
 * Whatever an engine does wrong is thrown as an {@link AssertionError}.
 */
public final class Cluster {
    /** Longer than any time-out may be, since peers must converge within ten seconds. */
    public static final long QUIET_MS = 10_000;

    private static final long PATIENCE_MS = 300_000;
    private static final long LOOK_EVERY_MS = 250;

    private final Schedule schedule;
    private final Map<String, Host> hosts = new TreeMap<>();
    private final byte[] networkKey = new byte[32];
    private final Timing timing;
    private final Observer observer;
    private final Definitions definitions;
    private long connections;

    /** No peer is started yet. */
    public Cluster(Network network, long seed, Timing timing, Observer observer) {
        this(network, seed, new byte[0], timing, observer);
    }

    /** An empty key is drawn. */
    public Cluster(Network network, long seed, byte[] key, Timing timing, Observer observer) {
        schedule = new Schedule(seed);
        schedule.random().nextBytes(networkKey);
        System.arraycopy(key, 0, networkKey, 0, key.length);
        this.timing = timing;
        this.observer = observer;
        definitions = new Definitions(network, hosts.values());
        connect(network);
    }

    /** Starts the peers that an edition adds, and stops those that it retires for good. The others are not told. */
    public void extend(Network network) {
        List<String> added = network.peers().keySet().stream()
                .filter(name -> !hosts.containsKey(name))
                .toList();
        connect(network);
        added.forEach(name -> host(name).start());
        hosts.values().stream()
                .filter(host -> !network.peers().containsKey(host.name()))
                .forEach(Host::retire);
    }

    /** Makes the hosts and links that a definition has and the cluster lacks. */
    public void connect(Network network) {
        for (String name : network.peers().keySet()) {
            hosts.computeIfAbsent(
                    name, _ -> new Host(definitions, network, name, networkKey, schedule, timing, observer));
        }
        for (String one : network.peers().keySet()) {
            for (String other : network.neighbours(one).tailSet(one)) {
                if (!host(one).hasLink(other)
                        && (network.peer(one).link() != null
                                || network.peer(other).link() != null)) {
                    Link link =
                            new Link(List.of(host(one), host(other)), schedule, timing, observer, () -> ++connections);
                    host(one).attach(other, link);
                    host(other).attach(one, link);
                }
            }
        }
    }

    public byte[] networkKey() {
        return networkKey.clone();
    }

    public Host host(String peer) {
        return Objects.requireNonNull(hosts.get(peer), () -> "the network has no peer " + peer);
    }

    public Collection<Host> hosts() {
        return Collections.unmodifiableCollection(hosts.values());
    }

    public void startAll() {
        hosts.values().forEach(Host::start);
    }

    public long nowMs() {
        return schedule.nowMs();
    }

    /** Books an action, such as a fault or an edit, for a later moment of the run. */
    public void after(long delayMs, Runnable action) {
        schedule.at(nowMs() + delayMs, action);
    }

    /** The client is called once. If the peer stops first, it gets {@code Unavailable} with the code {@code no_answer}. */
    public void submit(String peer, @Nullable String id, List<Edit> edits, Consumer<Outcome> client) {
        host(peer).running().submit(id, edits, client);
    }

    /** Submits a transaction and runs until it is answered, and no further. */
    public Outcome commit(String peer, @Nullable String id, List<Edit> edits) {
        List<Outcome> answers = new ArrayList<>();
        submit(peer, id, edits, answers::add);
        if (!runUntil(() -> !answers.isEmpty(), PATIENCE_MS)) {
            throw new AssertionError(peer + " did not answer a transaction");
        }
        return answers.getFirst();
    }

    /** Silently stops, or lets through again, what one neighbour sends to another. The way back is not touched. */
    public void setCut(String from, String to, boolean cut) {
        host(from).link(to).setCutOff(host(to), cut);
    }

    /** Closes the connection between two neighbours, which then dial again. */
    public void hangUp(String peer, String neighbour) {
        host(peer).link(neighbour).hangUp(host(peer), true);
    }

    public void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Tests the condition after every event. Returns whether it came true in time. */
    public boolean runUntil(BooleanSupplier condition, long limitMs) {
        long deadlineMs = nowMs() + limitMs;
        while (!condition.getAsBoolean()) {
            if (!schedule.advance(deadlineMs)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Runs until every peer that can work is idle, and none has done anything for {@link #QUIET_MS}.
     *
     * @return how long the work went on, to within a quarter of a second
     */
    public long runUntilQuiet() {
        long startMs = nowMs();
        long lastWorkMs = startMs;
        List<Long> seen = activity();
        // A heartbeat may keep a peer busy for a moment, so each needs to be seen idle only once since the last work.
        Set<Host> seenAtRest = new HashSet<>();
        while (nowMs() - lastWorkMs < QUIET_MS || !seenAtRest.containsAll(working())) {
            if (nowMs() - startMs > PATIENCE_MS) {
                throw new AssertionError("the network never became quiet: " + statuses());
            }
            runFor(LOOK_EVERY_MS);
            List<Long> now = activity();
            if (!now.equals(seen)) {
                seen = now;
                lastWorkMs = nowMs();
                seenAtRest.clear();
            }
            working().stream().filter(Cluster::atRest).forEach(seenAtRest::add);
        }
        for (Host host : working()) {
            Tables tables = host.tables();
            tables.requireSameAs(Tables.readFrom(host.engine(), tables.peer()));
        }
        return lastWorkMs - startMs;
    }

    private static boolean atRest(Host host) {
        return host.running().owesNothing()
                && host.linksAtRest()
                && host.engine().status().idle();
    }

    private List<Long> activity() {
        return statuses().stream().map(Status::activity).toList();
    }

    private List<Status> statuses() {
        return working().stream().map(host -> host.engine().status()).toList();
    }

    private List<Host> working() {
        return hosts.values().stream()
                .filter(host -> host.isUp() && !host.isPaused())
                .toList();
    }
}
