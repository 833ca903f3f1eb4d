package org.crosswalk.lab.editions;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import picocli.CommandLine.Command;

/** What a comparison with the serial run cannot see: whether that is what a user wants, and what crosses the wire. */
@Command(name = "changes", description = "Plays the counter-examples to editions.")
public final class ChangeCases implements Callable<Integer> {
    private static final String SCHEMA =
            "CREATE TABLE exam (id TEXT PRIMARY KEY, grade TEXT%s, name TEXT); CREATE TABLE visit (id TEXT PRIMARY KEY);"
                    + "CREATE TABLE note (id TEXT PRIMARY KEY REFERENCES exam);";

    private final Map<String, String> files = new HashMap<>();
    private final Map<String, StringBuilder> heard = new HashMap<>();
    private Network network;
    private Cluster cluster;
    private long aheadMs;

    @Override
    public Integer call() {
        play("a new mapping sends no past grade and no deleted row", "[e1 NOW] false", () -> {
            start(copy("north", "south"));
            put("north", "exam", "e1", "PAST")
                    .set("north", "e1", "NOW")
                    .put("north", "exam", "PAST2", "x")
                    .delete("north", "exam", "PAST2");
            apply(false, copy("north", "south"), copy("north", "west"));
            return rows("west") + " " + hasHeard("west", "PAST");
        });
        for (long stampAheadMs : new long[] {0, 3_600_000}) {
            play(
                    "the same, if the source's clock is an hour ahead"
                            + (stampAheadMs > 0 ? " and apply has asked it" : " and apply has not asked it"),
                    "false",
                    () -> {
                        start(copy("north", "south"));
                        cluster.host("north").skewClock(3_600_000);
                        aheadMs = stampAheadMs;
                        put("north", "exam", "e1", "PAST").set("north", "e1", "NOW");
                        apply(false, copy("north", "south"), copy("north", "west"));
                        return hasHeard("west", "PAST");
                    });
        }
        play("a new mapping sends no correction of a visitor who has left", "false", () -> {
            visit();
            apply(false, visiting(), copy("south", "north"), copy("south", "west"), copy("west", "south"));
            return hasHeard("west", "HOSTS");
        });
        play("that correction stays at home when the way back is replaced", "[e1 HOSTS]", () -> {
            visit();
            apply(false, visiting(), copy("south", "north").replace("mapping ", "mapping new_"));
            return rows("north");
        });
        play("a new mapping sends no replaced grade of a ranked peer", "[e1 NOW] false", () -> {
            trust("east", "rank = { north = 5 }");
            start(copy("north", "south"), copy("south", "north"));
            put("north", "exam", "e1", "PAST").set("south", "e1", "NOW");
            apply(false, copy("north", "south"), copy("south", "north"), copy("south", "west"));
            return rows("west") + " " + hasHeard("west", "PAST");
        });
        for (String key : List.of("n", "lower(n)")) {
            play(
                    "a new mapping sends no key that it does not select, while the row's home is away: its own key is "
                            + key,
                    "false [SECRET B]",
                    () -> {
                        start(copy("north", "south"), copy("south", "north"));
                        put("north", "exam", "SECRET", "A", "ada").offline("north", true);
                        apply(
                                false,
                                copy("north", "south"),
                                copy("south", "north"),
                                "mapping by_name: south.exam(grade: g, name: n) -> west.exam(id: " + key
                                        + ", grade: g).",
                                copy("west", "north"));
                        set("west", "ada", "B").offline("north", false);
                        return hasHeard("west", "SECRET") + " " + rows("north");
                    });
        }
        play("one bad row holds only its own transaction", "[e1 A, e3 C] 1", () -> {
            start(copy("north", "south"));
            put("north", "exam", "e1", "A").put("north", "exam", "e2", "BAD").put("north", "exam", "e3", "B");
            apply(false, copy("north", "south"), copy("north", "west"));
            set("north", "e3", "C");
            return rows("west") + " " + cluster.host("west").engine().status().held();
        });
        play("an earlier correction goes home when a ring is closed", "[e1 B]", () -> {
            start(copy("north", "south"), copy("south", "west"));
            put("north", "exam", "e1", "A").set("west", "e1", "B");
            apply(false, copy("north", "south"), copy("south", "west"), copy("west", "north"));
            return rows("north");
        });
        play("also by way of a relay that was on a cycle before", "[e1 B]", () -> {
            start(copy("north", "south"), copy("south", "west"), copy("west", "south"));
            put("north", "exam", "e1", "A").set("west", "e1", "B");
            apply(false, copy("north", "south"), copy("south", "west"), copy("west", "south"), copy("west", "north"));
            return rows("north");
        });
        play("a new join finds old rows by a new index", "[ada A]", () -> {
            start(copy("north", "south"));
            put("north", "exam", "e1", "A", "x").put("north", "exam", "e2", "ada", "x");
            apply(
                    false,
                    copy("north", "south"),
                    "mapping pairs: north.exam(id: a, grade: g, name: n), north.exam(id: b, grade: h, name: n), a < b -> west.exam(id: h, grade: g).");
            return rows("west");
        });
        play("distrust needs no help from the distrusted peer", "[]", () -> {
            start(copy("north", "south"), copy("south", "west"));
            put("north", "exam", "e1", "A").offline("north", true).trust("west", "distrust = [\"north\"]");
            apply(false, copy("north", "south"), copy("south", "west"));
            return rows("west");
        });
        play("kept rows stay as they were, are edited and passed on, and outlast both disks", "[e1 A, e2 C]", () -> {
            start(copy("north", "south"), copy("south", "west"));
            put("north", "exam", "e1", "A").put("north", "exam", "e2", "A");
            apply(true, copy("south", "west"));
            set("north", "e1", "B")
                    .delete("north", "exam", "e2")
                    .set("south", "e2", "C")
                    .wipe("south")
                    .wipe("north");
            return rows("west");
        });
        play("a retired laptop's kept rows outlast its campus's disk", "[e1 A]", () -> {
            start(copy("laptop", "north"), copy("north", "west"));
            put("laptop", "exam", "e1", "A");
            files.keySet().removeIf(name -> name.contains("laptop"));
            apply(true, copy("north", "west"));
            return wipe("north").rows("west");
        });
        play("a correction stays at home when the mapping that took its row out is dropped", "[e1 B]", () -> {
            start(copy("north", "south"), copy("south", "north"));
            put("north", "exam", "e1", "A").set("south", "e1", "B");
            apply(false, copy("south", "north"));
            return rows("north");
        });
        play("a dropped mapping sends no late row", "[] false", () -> {
            start(copy("laptop", "north"), copy("north", "west"));
            offline("laptop", true).put("laptop", "exam", "e1", "LATE");
            apply(false, copy("laptop", "north"));
            return offline("laptop", false).rows("west") + " " + hasHeard("west", "LATE");
        });
        play("a dropped mapping sends no queued row", "[] false", () -> {
            start(copy("north", "west"));
            offline("west", true).put("north", "exam", "e1", "QUEUED");
            apply(false);
            return offline("west", false).rows("west") + " " + hasHeard("west", "QUEUED");
        });
        play("one row with a child keeps no other dropped row", "[e1 A]", () -> {
            start(copy("north", "west"));
            put("north", "exam", "e1", "A").put("north", "exam", "e2", "A").put("west", "note", "e1");
            apply(false);
            return rows("west");
        });
        return 0;
    }

    private void play(String name, String expected, Supplier<Object> story) {
        files.clear();
        heard.clear();
        aheadMs = 0;
        int port = 28_500;
        for (String peer : List.of("north", "south", "west", "east", "laptop")) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    SCHEMA.formatted(peer.equals("west") ? " CHECK (grade <> 'BAD')" : ""));
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:" + port++
                            + (peer.equals("laptop") ? "\"\n" : "\"\nlink = \"127.0.0.1:" + port++ + "\"\n"));
        }
        String actual = story.get().toString().replace("'", "");
        System.out.println(
                actual.equals(expected) ? "ok   " + name : "FAIL " + name + ": " + actual + " instead of " + expected);
    }

    private static String copy(String from, String to) {
        return "mapping %1$s_%2$s: %1$s.exam(id: e, grade: g, name: n) -> %2$s.exam(id: e, grade: g, name: n)."
                .formatted(from, to);
    }

    private static String visiting() {
        return copy("north", "south").replace(" ->", ", north.visit(id: e) ->");
    }

    private void visit() {
        start(visiting(), copy("south", "north"));
        put("north", "exam", "e1", "A")
                .put("north", "visit", "e1")
                .set("south", "e1", "HOSTS")
                .delete("north", "visit", "e1");
    }

    private void trust(String peer, String line) {
        files.merge("peers/" + peer + "/peer.toml", "[trust]\n" + line, String::concat);
    }

    private Network read(String... mappings) {
        files.put("mappings/all.map", String.join("\n", mappings));
        return NetworkReader.read(files);
    }

    private void start(String... mappings) {
        cluster = new Cluster(network = read(mappings), 1, Timing.drawn(new Random(1)), new Observer() {
            @Override
            public void sent(String from, String to, byte[] frame) {
                heard.computeIfAbsent(to, _ -> new StringBuilder())
                        .append(new String(frame, StandardCharsets.ISO_8859_1));
            }
        });
        cluster.startAll();
        settle();
    }

    private void apply(boolean keepsRows, String... mappings) {
        network = read(mappings)
                .after(
                        network,
                        Tau.stamp(Tau.clockAt(1_893_456_000_000L + cluster.nowMs() + aheadMs), Tau.EDITIONS),
                        keepsRows);
        cluster.extend(network);
        network.peers().keySet().forEach(name -> Editions.give(cluster, cluster.host(name), network));
        settle();
    }

    private ChangeCases settle() {
        cluster.runUntilQuiet();
        return this;
    }

    private ChangeCases offline(String peer, boolean isOffline) {
        cluster.host(peer).setOffline(isOffline);
        return settle();
    }

    private ChangeCases wipe(String peer) {
        cluster.host(peer).wipe();
        cluster.host(peer).start();
        cluster.runFor(30_000);
        return settle();
    }

    private Table table(String peer, String name) {
        return network.peer(peer).tables().get(name);
    }

    private ChangeCases commit(String peer, Edit edit) {
        if (cluster.commit(peer, null, List.of(edit)) instanceof Outcome outcome
                && !(outcome instanceof Outcome.Committed)) {
            throw new AssertionError(outcome);
        }
        return settle();
    }

    private ChangeCases put(String peer, String table, String... values) {
        Map<Integer, Value> row = new HashMap<>();
        for (String value : values) {
            row.put(row.size(), new Value.Text(value));
        }
        return commit(peer, new Edit.Upsert(table(peer, table), row));
    }

    private ChangeCases set(String peer, String id, String grade) {
        return commit(
                peer,
                new Edit.Update(table(peer, "exam"), List.of(new Value.Text(id)), Map.of(1, new Value.Text(grade))));
    }

    private ChangeCases delete(String peer, String table, String id) {
        return commit(peer, new Edit.Delete(table(peer, table), List.of(new Value.Text(id))));
    }

    private boolean hasHeard(String peer, String text) {
        return heard.getOrDefault(peer, new StringBuilder()).indexOf(text) >= 0;
    }

    private String rows(String peer) {
        return cluster.host(peer).tables().rows("exam").values().stream()
                .map(row -> Values.text(row.get(0)) + " " + Values.text(row.get(1)))
                .sorted()
                .collect(Collectors.joining(", ", "[", "]"));
    }
}
