package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;

/** The office and north share students and visits, and north sends some on. Notes each text such as {@code <<name>>} that a peer is sent. */
final class Wiretap implements Observer {
    static final String LAW =
            "mapping law: north.student(id: s, note: n, faculty: 'Law') -> south.student(id: s, note: n).\n";
    static final String VISITORS =
            "mapping visitors: north.student(id: s, note: n), north.visit(student: s) -> west.student(id: s, note: n).\n";
    static final String LAPTOP = """
        mapping out: north.student(id: s, note: n, faculty: f), f = 'Law' -> laptop.student(id: s, note: n, faculty: f).
        mapping back: laptop.student(id: s, note: n, faculty: f) -> north.student(id: s, note: n, faculty: f).
        """;
    static final int NOTE = 1;
    static final int FACULTY = 2;

    private static final Pattern MARKED = Pattern.compile("<<\\w+>>");

    private final SetMultimap<String, String> sent = TreeMultimap.create();
    private final Cluster cluster;
    private final Network whole;

    /** It begins with the first mappings, and may later have neighbours as by the second. */
    Wiretap(String mappings, String later, long seed) {
        whole = network(later);
        cluster = new Cluster(whole, seed, Timing.USUAL, this);
        define(mappings);
    }

    Wiretap(String mappings) {
        this(mappings, mappings, 1);
    }

    Set<String> sentTo(String peer) {
        return sent.get(peer);
    }

    Host host(String peer) {
        return cluster.host(peer);
    }

    void insert(String peer, String table, Object... values) {
        commit(peer, Networks.insert(table(peer, table), values));
    }

    Table table(String peer, String name) {
        return Networks.table(whole, peer, name);
    }

    Edit update(String peer, String student, int column, String value) {
        return new Edit.Update(
                table(peer, "student"), List.of(Networks.value(student)), Map.of(column, Networks.value(value)));
    }

    Edit delete(String peer, String table, String key) {
        return new Edit.Delete(table(peer, table), List.of(Networks.value(key)));
    }

    void commit(String peer, Edit... edits) {
        assertThat(cluster.commit(peer, null, List.of(edits))).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
    }

    void define(String mappings) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(mappings));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    void setOffline(String peer, boolean isOffline) {
        host(peer).setOffline(isOffline);
        cluster.runUntilQuiet();
    }

    void loseDisk(String peer) {
        host(peer).wipe();
        host(peer).start();
        cluster.runUntilQuiet();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        MARKED.matcher(new String(frame, ISO_8859_1)).results().forEach(text -> sent.put(to, text.group()));
    }

    /** A card keeps its student at the peer that has it, since no mapping reads it. */
    private static Network network(String mappings) {
        return Networks.of("""
            CREATE TABLE student (id TEXT PRIMARY KEY, note TEXT, faculty TEXT);
            CREATE TABLE visit (student TEXT PRIMARY KEY);
            CREATE TABLE card (student TEXT PRIMARY KEY REFERENCES student);
            """, """
            mapping a: office.student(id: s, note: n, faculty: f) -> north.student(id: s, note: n, faculty: f).
            mapping b: north.student(id: s, note: n, faculty: f) -> office.student(id: s, note: n, faculty: f).
            mapping c: office.visit(student: s) -> north.visit(student: s).
            mapping d: north.visit(student: s) -> office.visit(student: s).
            """ + mappings, "office", "north", "south", "west", "laptop");
    }
}
