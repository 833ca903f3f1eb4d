package org.crosswalk.lab.twins;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** North, east and south are a triangle, and west and a laptop hang on south. All copy students and exams. */
enum School {
    ONE_WAY,
    BOTH_WAYS,
    ACCEPTING_DELETES;

    static final List<String> PEERS = List.of("north", "east", "south", "west", "laptop");

    private static final List<List<String>> LINKS = List.of(
            List.of("north", "south"),
            List.of("north", "east"),
            List.of("east", "south"),
            List.of("south", "west"),
            List.of("south", "laptop"));

    private static final String SCHEMA = """
            CREATE TABLE marker (id INTEGER PRIMARY KEY);
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT);
            CREATE TABLE exam (
              student INTEGER REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE,
              course INTEGER, grade INTEGER, PRIMARY KEY (student, course));
            CREATE TABLE room (id INTEGER PRIMARY KEY);
            """;

    private static final String MARKER = "marker(id: i)";
    private static final List<String> RECORDS =
            List.of("student(id: i, name: n, note: t)", "exam(student: s, course: c, grade: g)");

    private static final Map<School, Network> NETWORKS = new ConcurrentHashMap<>();

    Network network() {
        return NETWORKS.computeIfAbsent(this, School::read);
    }

    /** Markers go everywhere. Rooms go one way, and from north to south only through east. */
    private Network read() {
        StringBuilder mappings = new StringBuilder();
        for (List<String> link : LINKS) {
            mappings.append(copy(link, MARKER)).append(copy(link.reversed(), MARKER));
            mappings.append(link.equals(LINKS.getFirst()) ? "" : copy(link, "room(id: i)"));
            for (String atom : RECORDS) {
                mappings.append(copy(link, atom)).append(this == ONE_WAY ? "" : copy(link.reversed(), atom));
            }
        }
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", mappings.toString()));
        for (String peer : PEERS) {
            files.put("peers/" + peer + "/schema.sql", SCHEMA);
            files.put("peers/" + peer + "/peer.toml", settings(peer));
        }
        return NetworkReader.read(files);
    }

    private String settings(String peer) {
        String link = peer.equals("laptop") ? "" : "link = '" + peer + ":8001'\n";
        String trust = PEERS.stream()
                .filter(other -> !other.equals(peer))
                .collect(Collectors.joining("', '", "[trust]\naccept_deletes = ['", "']\n"));
        return "api = '" + peer + ":7001'\n" + link + (this == ACCEPTING_DELETES ? trust : "");
    }

    private static String copy(List<String> link, String atom) {
        return "mapping %1$s_%2$s_%3$s: %2$s.%4$s -> %3$s.%4$s.%n"
                .formatted(atom.substring(0, atom.indexOf('(')), link.getFirst(), link.getLast(), atom);
    }
}
