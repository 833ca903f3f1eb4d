package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;

/** The office and north share students, and north sends some to south. Notes each text such as {@code <<name>>} that south is sent. */
final class Wiretap implements Observer {
    static final String LAW = "north.student(id: s, note: n, faculty: 'Law')";
    static final String NOBODY = "north.student(id: s, note: n, faculty: 'none')";
    static final int NOTE = 1;
    static final int FACULTY = 2;

    private static final Pattern MARKED = Pattern.compile("<<\\w+>>");

    final Set<String> sentToSouth = new TreeSet<>();
    private final Cluster cluster;

    /** @param selection the body of the mapping to south */
    Wiretap(String selection, long seed) {
        cluster = new Cluster(network(selection), seed, Timing.USUAL, this);
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    Table table(String peer, String name) {
        return Networks.table(network(NOBODY), peer, name);
    }

    void commit(String peer, Edit... edits) {
        cluster.commit(peer, null, List.of(edits));
        cluster.runUntilQuiet();
    }

    void select(String selection) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(selection));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            MARKED.matcher(new String(frame, ISO_8859_1)).results().forEach(text -> sentToSouth.add(text.group()));
        }
    }

    private static Network network(String selection) {
        return Networks.of(
                """
            CREATE TABLE student (id INTEGER PRIMARY KEY, note TEXT, faculty TEXT);
            CREATE TABLE visit (student INTEGER PRIMARY KEY);
            """,
                """
            mapping a: office.student(id: s, note: n, faculty: f) -> north.student(id: s, note: n, faculty: f).
            mapping b: north.student(id: s, note: n, faculty: f) -> office.student(id: s, note: n, faculty: f).
            """ + "mapping c: " + selection + " -> south.student(id: s, note: n).",
                "office",
                "north",
                "south");
    }
}
