package org.crosswalk.lab.editions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Dependents;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Four campuses and a laptop with one schema, whose wires are tapped. West refuses the grade BAD. Each step runs until all is quiet. */
final class Story implements Observer {
    private final Map<String, String> files = new HashMap<>();
    private final Map<String, StringBuilder> heard = new HashMap<>();
    private final Set<String> uninformed = new HashSet<>();
    private final Set<String> retired = new HashSet<>();
    private final Cluster cluster;
    private Network network;
    private long stampsAheadMs;
    private final Map<String, String> lastCommits = new HashMap<>();

    Story(String... mappings) {
        for (String peer : List.of("north", "south", "west", "east", "laptop")) {
            files.put("peers/" + peer + "/schema.sql", """
                CREATE TABLE exam (id TEXT PRIMARY KEY, grade TEXT%s, name TEXT);
                CREATE TABLE visit (id TEXT PRIMARY KEY);
                CREATE TABLE note (id TEXT PRIMARY KEY REFERENCES exam);
                """.formatted(
                            peer.equals("west") ? " CHECK (grade <> 'BAD')" : ""));
            String link = peer.equals("laptop") ? "" : "link = \"" + peer + ":8001\"\n";
            files.put("peers/" + peer + "/peer.toml", "api = \"" + peer + ":7001\"\n" + link);
        }
        files.put("mappings/all.map", String.join("\n", mappings));
        network = NetworkReader.read(files);
        cluster = new Cluster(network, 1, Timing.drawn(new Random(1)), this);
        cluster.startAll();
        settle();
    }

    static String copy(String from, String to) {
        return "mapping %1$s_%2$s: %1$s.exam(id: e, grade: g, name: n) -> %2$s.exam(id: e, grade: g, name: n)."
                .formatted(from, to);
    }

    static String copy(String from, String to, String condition) {
        return copy(from, to).replace(" ->", ", " + condition + " ->");
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        heard.computeIfAbsent(to, _ -> new StringBuilder()).append(new String(frame, ISO_8859_1));
    }

    /** For the next edition. */
    Story trust(String peer, String line) {
        files.merge(
                "peers/" + peer + "/peer.toml",
                "[trust]\n" + line,
                (old, trust) -> old.replaceFirst("(?s)\\[trust].*", "") + trust);
        return this;
    }

    /** For the next edition. */
    Story schema(String peer, String old, String now) {
        files.computeIfPresent("peers/" + peer + "/schema.sql", (_, schema) -> schema.replace(old, now));
        return this;
    }

    /** For the next edition. */
    Story retire(String peer) {
        host(peer).kill();
        retired.add(peer);
        return this;
    }

    /** For the next edition. */
    Story putBack() {
        retired.clear();
        return this;
    }

    /** For the next editions. */
    Story without(String peer) {
        uninformed.add(peer);
        return this;
    }

    Story catchUp(String peer) {
        uninformed.remove(peer);
        host(peer).redefine(network);
        host(peer).start();
        return settle();
    }

    /** For the next edition. */
    Story addLaptop(String name) {
        files.put("peers/" + name + "/schema.sql", files.get("peers/laptop/schema.sql"));
        files.put("peers/" + name + "/peer.toml", "api = \"" + name + ":7001\"\n");
        return this;
    }

    /** The next edition is made in a copy of the folder that ends with this one. */
    Story inOldFolder(Network copy) {
        network = copy;
        return this;
    }

    /** As if {@code apply} had heard of a clock that is so far ahead. */
    Story stampAhead(long ms) {
        stampsAheadMs = ms;
        return this;
    }

    /** Makes an edition with these mappings, as {@code --drop-rows} does. */
    Story apply(String... mappings) {
        return apply(false, mappings);
    }

    Story applyKeepingRows(String... mappings) {
        return apply(true, mappings);
    }

    private Story apply(boolean keepsRows, String... mappings) {
        files.put("mappings/all.map", String.join("\n", mappings));
        Tau stamp = Edition.newStampAfter(Tau.clockAt(Editions.EPOCH_MS + cluster.nowMs() + stampsAheadMs));
        Map<String, String> staying =
                Maps.filterKeys(files, file -> retired.stream().noneMatch(peer -> file.startsWith("peers/" + peer)));
        network = NetworkReader.read(staying).after(network, stamp, keepsRows);
        if (!cluster.hosts().stream()
                .map(Host::name)
                .toList()
                .containsAll(network.peers().keySet())) {
            cluster.extend(network);
        }
        cluster.connect(network);
        for (String name : Sets.difference(network.peers().keySet(), uninformed)) {
            host(name).redefine(network);
            host(name).start();
        }
        return settle();
    }

    Story offline(String peer) {
        host(peer).setOffline(true);
        return settle();
    }

    Story online(String peer) {
        host(peer).setOffline(false);
        return settle();
    }

    Story loseDisk(String peer) {
        host(peer).wipe();
        host(peer).start();
        cluster.runFor(30_000);
        return settle();
    }

    MemoryStore backUp(String peer) {
        MemoryStore backup = host(peer).disk().copy();
        DiskState.markRestored(backup);
        return backup;
    }

    Story start(String peer) {
        host(peer).start();
        return settle();
    }

    Story put(String peer, String table, String... values) {
        return commit(peer, upsert(peer, table, values)).settle();
    }

    Story grade(String peer, String id, String grade) {
        Edit update =
                new Edit.Update(table(peer, "exam"), List.of(new Value.Text(id)), Map.of(1, new Value.Text(grade)));
        return commit(peer, update).settle();
    }

    Story delete(String peer, String table, String id) {
        return commit(peer, new Edit.Delete(table(peer, table), List.of(new Value.Text(id))))
                .settle();
    }

    Story undoLast(String peer) {
        return commit(peer, new Edit.Undo(requireNonNull(lastCommits.get(peer)), null, List.of()))
                .settle();
    }

    Edit upsert(String peer, String table, String... values) {
        Map<Integer, Value> row = new HashMap<>();
        for (String value : values) {
            row.put(row.size(), new Value.Text(value));
        }
        return new Edit.Upsert(table(peer, table), row);
    }

    /** It runs only until the answer. */
    Story commit(String peer, Edit... edits) {
        assertThat(cluster.commit(peer, null, List.of(edits)))
                .isInstanceOfSatisfying(Outcome.Committed.class, done -> lastCommits.put(peer, done.transaction()));
        return this;
    }

    Story settle() {
        cluster.runUntilQuiet();
        return this;
    }

    Network network() {
        return network;
    }

    Cluster cluster() {
        return cluster;
    }

    Host host(String peer) {
        return cluster.host(peer);
    }

    Status status(String peer) {
        return host(peer).engine().status();
    }

    Dependents dependentExams(String peer, String... mappings) {
        return host(peer)
                .engine()
                .dependents(table(peer, "exam"), Set.of(mappings), null)
                .orElseThrow();
    }

    /** Every frame that has been sent to it. */
    String heardBy(String peer) {
        return heard.getOrDefault(peer, new StringBuilder()).toString();
    }

    /** The ids and grades of its exams, such as {@code e1 A, e2 B}. */
    String exams(String peer) {
        return host(peer).tables().rows("exam").values().stream()
                .map(row -> (Values.text(row.get(0)) + " " + Values.text(row.get(1))).replace("'", ""))
                .sorted()
                .collect(Collectors.joining(", "));
    }

    Table table(String peer, String name) {
        return requireNonNull(network.peer(peer).tables().get(name));
    }
}
