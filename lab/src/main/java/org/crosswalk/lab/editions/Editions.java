package org.crosswalk.lab.editions;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/** Random changes of a running network's definition, which reach its peers at random times. */
public final class Editions {
    public enum Kind {
        ADD,
        DROP,
        KEEP,
        ALTER,
        RENAME,
        PEER,
        LAPTOP,
        COLUMN,
        TRUST,
        RETIRE_DROP,
        RETIRE_KEEP
    }

    /** When virtual time begins. */
    static final long EPOCH_MS = 1_893_456_000_000L;

    /** The others can change what a peer has been told before their stamp. */
    private static final Set<Kind> LEAVE_THE_PAST =
            Set.of(Kind.KEEP, Kind.RETIRE_KEEP, Kind.LAPTOP, Kind.COLUMN, Kind.RENAME);

    private final Map<Tau, Kind> kindAt = new TreeMap<>();
    private final Random random;
    private final RandomEdits edits;
    private Network network;
    /** The sequential run would let such a peer hear of a later change of the past, which a retired one cannot. */
    private boolean hasKeptPeer;

    public Editions(Map<String, String> drawn, Random random) {
        this.random = random;
        edits = new RandomEdits(drawn, random);
        network = NetworkReader.read(edits.sources());
    }

    /** The latest. */
    public Network network() {
        return network;
    }

    /** By the stamps of the editions. */
    public Map<Tau, Kind> kinds() {
        return kindAt;
    }

    /** The same editions, all before the first transaction. */
    public static Network fromTheStart(Network last) {
        return last.edition() instanceof Edition edition
                ? last.after(
                        fromTheStart(edition.earlier()),
                        Tau.stamp(16L * last.editions().size(), Tau.EDITIONS),
                        edition.keepsRows())
                : last;
    }

    /** Makes one change. Of a new laptop only its campus is told, until a later change comes. */
    public void change(List<Kind> kinds, Cluster cluster, Consumer<String> counter) {
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        if ((hasKeptPeer && !LEAVE_THE_PAST.contains(kind)) || !edits.make(kind, network)) {
            return;
        }
        counter.accept("changes: " + kind);
        if (kind == Kind.RETIRE_KEEP) {
            letAllArrive(cluster);
        }
        long skewMs = kind == Kind.RETIRE_KEEP ? -1 : random.nextInt(4_000) - 2_000;
        long clock = Math.max(
                Tau.clockAt(EPOCH_MS + cluster.nowMs() + skewMs) + 500,
                network.since().clock() + 1000);
        if (kind == Kind.RETIRE_KEEP) {
            // As apply does. The sequential run keeps nothing of a peer that is later than the stamp.
            clock = cluster.hosts().stream()
                    .filter(Host::isUp)
                    .mapToLong(host -> host.engine().clock() + 1)
                    .reduce(clock, Math::max);
        }
        Network next = NetworkReader.read(edits.sources())
                .after(network, Edition.newStampAfter(clock), kind == Kind.KEEP || kind == Kind.RETIRE_KEEP);
        network = next;
        kindAt.put(next.since(), kind);
        cluster.extend(next);
        for (String name : kind == Kind.LAPTOP
                ? next.neighbours(edits.newestLaptop())
                : next.peers().keySet()) {
            cluster.after(
                    random.nextInt(3) == 0 ? random.nextInt(15_000) : random.nextInt(500),
                    () -> give(cluster, cluster.host(name), next));
        }
        if (kind == Kind.RETIRE_KEEP) {
            hasKeptPeer = true;
            cluster.runFor(30_000);
        }
    }

    /** What is kept of a peer is what had arrived. The sequential run can know that only if all has. */
    private static void letAllArrive(Cluster cluster) {
        cluster.runFor(30_000);
        cluster.hosts().forEach(host -> host.skewClock(0));
        cluster.runUntilQuiet();
        cluster.runFor(15_000);
    }

    /** Reopens a peer with an edition, unless it has a later one. */
    private static void give(Cluster cluster, Host host, Network next) {
        if (host.isPaused()) {
            cluster.after(500, () -> give(cluster, host, next));
        } else if (host.network().since().isBefore(next.since())) {
            boolean wasUp = host.isUp();
            host.redefine(next);
            if (wasUp) {
                host.start();
            }
        }
    }
}
