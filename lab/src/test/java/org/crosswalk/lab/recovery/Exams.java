package org.crosswalk.lab.recovery;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Simulated peers that copy exams along arrows such as {@code "north>south"} or {@code "north>south?i=2"}, and keep their rooms to themselves. */
final class Exams {
    final Cluster cluster;
    private final List<String> peers;
    private final Map<String, UnaryOperator<String>> rewrites = new HashMap<>();
    private final Set<String> retired = new HashSet<>();
    private int lastId;

    /** It can later run any definition whose arrows join no other peers than these do. */
    Exams(String arrows) {
        peers = Splitter.onPattern("[ >]")
                .splitToStream(arrows.replaceAll("\\?\\S*", ""))
                .distinct()
                .toList();
        cluster = new Cluster(network(arrows), 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    Host host(String peer) {
        return cluster.host(peer);
    }

    Table table(String peer, String name) {
        return Objects.requireNonNull(host(peer).tables().peer().tables().get(name));
    }

    /** Commits one transaction for each new row. */
    void enter(String peer, String table, int rows) {
        for (int i = 0; i < rows; i++) {
            cluster.commit(
                    peer, null, List.of(new Edit.Insert(table(peer, table), Map.of(0, new Value.Int(++lastId)))));
        }
    }

    int count(String peer, String table) {
        return host(peer).read().rows(table).size();
    }

    long onOneDisk(String peer) {
        return host(peer).engine().status().onOneDisk();
    }

    MemoryStore backUp(String peer) {
        MemoryStore backup = host(peer).disk().copy();
        DiskState.markRestored(backup);
        return backup;
    }

    List<Tau> lastStamps(String origin, int count) {
        return List.copyOf(Log.on(host(origin).disk()).keySet()).reversed().subList(0, count);
    }

    /** Deletes all copies of these transactions, as if only laptops had had their rows. */
    void dropDeposits(List<Tau> stamps) {
        for (Host host : cluster.hosts()) {
            Batch batch = new Batch(host.disk());
            stamps.forEach(stamp ->
                    batch.delete(Space.DEPOSIT.key().number(stamp.origin()).tau(stamp)));
            batch.commit();
        }
    }

    int number(String peer) {
        return Atlas.of(host(peer).network()).numbers.peer(peer);
    }

    /** Destroys these disks at once, and starts the peers. */
    void wipe(String... struck) {
        List.of(struck).forEach(peer -> host(peer).wipe());
        start(struck);
    }

    void start(String... stopped) {
        List.of(stopped).forEach(peer -> host(peer).start());
        cluster.runUntilQuiet();
    }

    /** All later definitions have this file rewritten so. */
    void rewrite(String file, UnaryOperator<String> rewrite) {
        rewrites.put(file, rewrite);
    }

    /** The peers that are down stay so. */
    void redefine(String arrows) {
        define(arrows);
        cluster.runUntilQuiet();
    }

    /** Only these arrows stay, and the rows of these peers are dropped. */
    void retire(String arrows, String... leaving) {
        retired.addAll(List.of(leaving));
        retired.forEach(peer -> host(peer).kill());
        redefine(arrows);
    }

    List<String> staying() {
        return peers.stream().filter(peer -> !retired.contains(peer)).toList();
    }

    /** As {@link #redefine}, but no time passes. */
    void define(String arrows) {
        for (Host host : Lists.transform(staying(), this::host)) {
            boolean wasUp = host.isUp();
            host.redefine(network(arrows));
            if (wasUp) {
                host.start();
            }
        }
    }

    private Network network(String arrows) {
        Map<String, String> files = new HashMap<>();
        for (String arrow : Splitter.on(' ').omitEmptyStrings().split(arrows)) {
            List<String> ends = Splitter.onPattern("[>?]").splitToList(arrow);
            files.put(
                    "mappings/%s_%s.map".formatted(ends.getFirst(), ends.get(1)),
                    "mapping %1$s_%2$s: %1$s.exam(id: i, grade: g)%3$s -> %2$s.exam(id: i, grade: g).\n"
                            .formatted(ends.getFirst(), ends.get(1), ends.size() > 2 ? ", " + ends.getLast() : ""));
        }
        for (String peer : staying()) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER); CREATE TABLE room (id INTEGER PRIMARY KEY);");
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"%s:7001\"\n".formatted(peer)
                            + (peer.equals("laptop") ? "" : "link = \"%s:8001\"\n".formatted(peer)));
        }
        rewrites.forEach((file, rewrite) -> files.computeIfPresent(file, (_, text) -> rewrite.apply(text)));
        return NetworkReader.read(files);
    }
}
