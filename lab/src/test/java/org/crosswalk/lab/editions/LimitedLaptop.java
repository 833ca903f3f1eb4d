package org.crosswalk.lab.editions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.RightsReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** North and south share their tables, and pad is north's laptop. Unless he is honest, its holder has taken the limits out of his files. */
final class LimitedLaptop implements Observer {
    private static final String SCHEMA = """
            CREATE TABLE student (id TEXT PRIMARY KEY, faculty TEXT, name TEXT NOT NULL, card TEXT UNIQUE, state TEXT DEFAULT 'new');
            CREATE TABLE exam (id TEXT PRIMARY KEY, student TEXT REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE, course TEXT, grade TEXT);
            CREATE TABLE sheet (id TEXT PRIMARY KEY);
            """;
    private static final String PADS_FILE = "peers/pad/peer.toml";

    final Cluster cluster;
    final StringBuilder heardBySouth = new StringBuilder();

    private final Map<String, String> files = new HashMap<>();
    private final Map<String, String> his = new HashMap<>();
    private Network network;

    LimitedLaptop(long seed, boolean isHonest, Map<String, String> where, String... may) {
        this(UnaryOperator.identity(), seed, isHonest, where, may);
    }

    /** With the campuses' files changed in this way. */
    LimitedLaptop(UnaryOperator<String> change, long seed, boolean isHonest, Map<String, String> where, String... may) {
        for (List<String> ends : List.of(List.of("north", "south"), List.of("south", "north"))) {
            String peer = ends.getFirst();
            files.put("peers/" + peer + "/schema.sql", SCHEMA);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
            files.put("mappings/" + peer + ".map", """
                    mapping %1$s_s: %1$s.student(id: i, faculty: f, name: n, card: c, state: s) -> %2$s.student(id: i, faculty: f, name: n, card: c, state: s).
                    mapping %1$s_e: %1$s.exam(id: i, student: s, course: c, grade: g) -> %2$s.exam(id: i, student: s, course: c, grade: g).
                    mapping %1$s_h: %1$s.sheet(id: i) -> %2$s.sheet(id: i).
                    """.formatted(peer, ends.getLast()));
        }
        files.replaceAll((_, text) -> change.apply(text));
        Network first = NetworkReader.read(files);
        files.putAll(new Laptop("pad", first.peer("north"), "pad:7001", where, true, may == null ? null : List.of(may))
                .files(new Sources(new TreeMap<>(files))));
        Tau stamp = Edition.stampAfter(Tau.clockAt(Editions.EPOCH_MS - 86_400_000));
        network = NetworkReader.read(files).after(first, stamp, false);
        cluster = new Cluster(network, seed, Timing.drawn(new Random(seed)), this);
        if (!isHonest) {
            his.putAll(files);
            his.put(PADS_FILE, files.get(PADS_FILE).replaceFirst("(?s)may = \\[.*?\n]", ""));
            cluster.host("pad").redefine(NetworkReader.read(his).after(first, stamp, false));
        }
        cluster.startAll();
        edit(
                "north",
                "put student ada Law Ada c1",
                "put student cy Art Cy c3",
                "put exam 1 ada L1 B",
                "put exam 2 cy A1 C");
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            heardBySouth.append(new String(frame, ISO_8859_1));
        }
    }

    /** Each edit is {@code put TABLE VALUE...}, {@code set TABLE KEY COLUMN VALUE}, {@code delete TABLE KEY} or {@code undo TRANSACTION}. The key ? is a placeholder. */
    Outcome submit(String peer, String... edits) {
        return cluster.commit(
                peer,
                null,
                Stream.of(edits).map(edit -> parse(peer, edit.split(" ", -1))).toList());
    }

    /** One edit of a person at north. */
    Outcome submitWith(String right, String edit) {
        Edit author =
                new Edit.Author(RightsReader.read("ada", List.of(right), network.peer("north"), Assertions::fail));
        Outcome outcome = cluster.commit("north", null, List.of(parse("north", edit.split(" ", -1)), author));
        cluster.runUntilQuiet();
        return outcome;
    }

    /** Runs until all is quiet, and returns the transaction. */
    String edit(String peer, String... edits) {
        Outcome outcome = submit(peer, edits);
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    private Edit parse(String peer, String[] words) {
        if (words[0].equals("undo")) {
            return new Edit.Undo(words[1], null, List.of());
        }
        Table table = requireNonNull(network.peer(peer).tables().get(words[1]));
        List<Value> key = words[2].equals("?")
                ? Iterables.find(
                        cluster.host(peer).tables().rows(words[1]).keySet(),
                        one -> !one.getFirst().isReal())
                : List.of(new Value.Text(words[2]));
        return switch (words[0]) {
            case "set" -> new Edit.Update(table, key, Map.of(table.position(words[3]), value(words[4])));
            case "delete" -> new Edit.Delete(table, key);
            default ->
                new Edit.Upsert(
                        table,
                        IntStream.range(2, words.length)
                                .boxed()
                                .collect(Collectors.toMap(i -> i - 2, i -> value(words[i]))));
        };
    }

    private static Value value(String word) {
        return word.equals("NULL") ? Value.NULL : new Value.Text(word);
    }

    void dropForeignKeysOfPad() {
        his.compute(
                "peers/pad/schema.sql",
                (_, schema) -> schema.replace(" REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE", ""));
        cluster.host("pad")
                .redefine(NetworkReader.read(his).after(network.editions().getFirst(), network.since(), false));
        loseDisk("pad");
    }

    void loseDisk(String peer) {
        cluster.host(peer).wipe();
        cluster.host(peer).start();
        cluster.runFor(30_000);
        cluster.runUntilQuiet();
    }

    void allowAlso(String right) {
        files.put(PADS_FILE, files.get(PADS_FILE).replace("may = [", "may = [\"" + right + "\","));
        redefine(false, "north");
    }

    /** In every file that has that text, at all three peers. */
    void redefine(String text, String replacement) {
        files.replaceAll((_, file) -> file.replace(text, replacement));
        redefine(false, "north", "south", "pad");
    }

    void dropState() {
        files.replaceAll((file, text) -> file.endsWith(".sql")
                ? text + "ALTER TABLE student DROP COLUMN state;"
                : text.replaceAll(", state: \\w+", ""));
        redefine(false, "north", "south");
    }

    void retire(boolean keepsRows) {
        cluster.host("pad").kill();
        files.keySet().removeIf(file -> file.contains("/pad"));
        files.replaceAll((_, text) -> text.replace("accept_deletes = [\"pad\"]", ""));
        redefine(keepsRows, "north", "south");
    }

    private void redefine(boolean keepsRows, String... peers) {
        Tau stamp = Edition.stampAfter(Tau.clockAt(Editions.EPOCH_MS + cluster.nowMs()));
        network = NetworkReader.read(files).after(network, stamp, keepsRows);
        for (String peer : peers) {
            cluster.host(peer).redefine(network);
            cluster.host(peer).start();
        }
        cluster.runUntilQuiet();
    }

    String rows(String peer, String table) {
        return cluster.host(peer).tables().rows(table).values().stream()
                .map(row -> row.stream()
                        .map(value -> value.isReal() ? Values.text(value).replace("'", "") : "-")
                        .collect(Collectors.joining(" ")))
                .sorted()
                .collect(Collectors.joining(", "));
    }

    List<String> all(String peer) {
        return Stream.of("student", "exam", "sheet")
                .map(table -> rows(peer, table))
                .toList();
    }

    Explanation why(String peer, String table, String key) {
        return cluster.host(peer)
                .engine()
                .why(requireNonNull(network.peer(peer).tables().get(table)), List.of(value(key)));
    }

    List<Hold> held(String peer) {
        return cluster.host(peer).engine().held(null, 1_000);
    }

    /** As both north and the laptop list them. */
    List<String> refused() {
        List<Hold> refusals = held("north").stream()
                .filter(hold -> hold.reason().equals("forbidden"))
                .toList();
        assertThat(held("pad"))
                .filteredOn(hold -> hold.reason().equals("forbidden"))
                .isEqualTo(refusals);
        return refusals.stream().map(Hold::transaction).toList();
    }
}
