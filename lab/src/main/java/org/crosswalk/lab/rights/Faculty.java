package org.crosswalk.lab.rights;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;

/** The simulated network: the office feeds north, which has laptops and feeds west. */
final class Faculty {
    private static final String SCHEMA = """
            CREATE TABLE student (id TEXT PRIMARY KEY, name TEXT, faculty TEXT, card TEXT UNIQUE);
            CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, course TEXT, grade TEXT,
                remark TEXT, state TEXT DEFAULT 'draft', PRIMARY KEY (student, course));
            """;
    private static final String NORTHS_FILE = "peers/north/peer.toml";
    private static final String RANK = "rank = { office = 5 }\n";
    private static final int MOST_HOLDS = 1_000;

    final Cluster cluster;

    private final TreeMap<String, String> files = new TreeMap<>();
    private Network network;

    Faculty(long seed, boolean leadsBack, Observer observer) {
        for (String peer : List.of("office", "north", "west")) {
            files.put("peers/" + peer + "/schema.sql", SCHEMA);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"%1$s:7001\"\nlink = \"%1$s:8001\"\n[trust]\n".formatted(peer));
        }
        copy("office", "north");
        copy("north", "west");
        if (leadsBack) {
            copy("north", "office");
        }
        network = NetworkReader.read(files);
        cluster = new Cluster(network, seed, Timing.drawn(new Random(seed)), observer);
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    private void copy(String source, String target) {
        files.put("mappings/%s_%s.map".formatted(source, target), """
                mapping %1$s_students_%2$s: %1$s.student(id: i, name: n, faculty: f, card: c) -> %2$s.student(id: i, name: n, faculty: f, card: c).
                mapping %1$s_exams_%2$s: %1$s.exam(student: s, course: c, grade: g, remark: r, state: t)
                    -> %2$s.exam(student: s, course: c, grade: g, remark: r, state: t).
                """.formatted(source, target));
    }

    Peer peer(String name) {
        return network.peer(name);
    }

    Sheets sheets(String peer) {
        return Sheets.of(cluster.host(peer));
    }

    List<Hold> held(String peer) {
        return cluster.host(peer).engine().held(null, MOST_HOLDS);
    }

    void addLaptop(Holder holder, boolean mayDelete) {
        boolean hasFilter = holder.equals(Holder.TAB);
        files.putAll(new Laptop(
                        holder.name(),
                        peer("north"),
                        holder.name() + ":7001",
                        hasFilter ? Map.of(Sheets.STUDENT, "faculty = 'Law'") : Map.of(),
                        mayDelete,
                        hasFilter ? List.of() : holder.words())
                .files(new Sources(new TreeMap<>(files))));
        apply();
    }

    void changeRanks() {
        String old = requireNonNull(files.get(NORTHS_FILE));
        files.put(NORTHS_FILE, old.contains(RANK) ? old.replace(RANK, "") : old + RANK);
        apply();
    }

    void changeDefault() {
        files.replaceAll((_, text) -> text.contains("DEFAULT 'draft'")
                ? text.replace("DEFAULT 'draft'", "DEFAULT 'planned'")
                : text.replace("DEFAULT 'planned'", "DEFAULT 'draft'"));
        apply();
    }

    private void apply() {
        long clock = Tau.clockAt(Host.EPOCH_MS + cluster.nowMs());
        network = NetworkReader.read(files).after(network, Edition.stampAfter(clock), false);
        cluster.connect(network);
        for (Host host : cluster.hosts()) {
            host.redefine(network);
            host.start();
        }
        cluster.runUntilQuiet();
    }
}
