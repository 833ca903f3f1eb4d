package org.crosswalk.lab.third;

import java.util.*;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.engine.Engine;
import org.crosswalk.lab.sim.*;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.network.*;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.*;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Random networks, edits, delays and faults. The logs are then run one transaction at a time: by fresh engines, and by {@link Sequential}. */
@Command(name = "serial", description = "Compares random runs with the same transactions run one at a time in stamp order.")
public final class SerialCommand implements Callable<Integer> {
    @Option(names = "--seed") long first;
    @Option(names = "--seeds") int seeds = 100;
    @Option(names = "--only", split = ",", description = "These seeds, in place of a range.") long[] only;
    @Option(names = "--edits") int edits = 150;
    @Option(names = "--keep-disks") boolean keepsDisks;
    @Option(names = "--narrow", description = "Only what the plain meaning had: no undo, fill, distrust, accepted delete or strict order.") boolean isNarrow;
    @Option(names = "--runaway-kb", description = "Give up beyond so many kB of frames for each edit.") long runawayKb = 20;
    @Option(names = "--costs", description = "Print each seed's kB of frames, beside those of the serial run.") boolean printsCosts;

    @Option(names = "--changes", description = "About so many changes of definition in each run.") int changes;
    @Option(names = "--as-if-always", description = "Counts the runs that end otherwise than if all editions had come first.") boolean asIfAlways;
    @Option(names = "--kinds", split = ",") List<Editions.Kind> kinds = List.of(Editions.Kind.values());

    private static final class Runaway extends Error {}

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() {
        (only != null ? LongStream.of(only) : LongStream.range(first, first + seeds)).parallel().forEach(seed -> {
            try {
                play(seed);
                count("passed", 1);
            } catch (AssertionError | RuntimeException e) {
                count("FAILED", 1);
                Throwable cause = e.getCause() == null ? e : e.getCause();
                System.out.println("seed " + seed + ": " + e + " " + Arrays.stream(cause.getStackTrace()).filter(frame -> frame.getClassName().contains("crosswalk")).map(frame -> frame.getFileName() + ":" + frame.getLineNumber()).limit(5).toList());
            }
        });
        System.out.println(counts);
        return counts.containsKey("FAILED") ? 1 : 0;
    }

    private void count(String what, long more) {
        counts.merge(what, more, Long::sum);
    }

    /** 0 is classic, 1 keeps credits on exams and is strict, 2 has surrogate course ids, 3 has bands by a look-up table and an unknown examiner. */
    private Map<String, String> files(Random random) {
        int size = 3 + random.nextInt(4);
        int[] family = random.ints(size + 1, 0, 4).toArray();
        Map<String, String> files = new HashMap<>();
        for (int p = 0; p <= size; p++) {
            int f = family[p];
            files.put("peers/p" + p + "/schema.sql", "CREATE TABLE student (id INTEGER PRIMARY KEY, name INTEGER NOT NULL, email INTEGER" + (f < 2 ? " UNIQUE" : "") + ");"
                    + "CREATE TABLE enrolment (student INTEGER REFERENCES student ON DELETE CASCADE, campus TEXT, PRIMARY KEY (student, campus));"
                    + "CREATE TABLE course (" + (f == 2 ? "id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE" : "code INTEGER PRIMARY KEY")
                    + ", title INTEGER" + (f == 1 ? "" : ", credits INTEGER NOT NULL") + ");"
                    + "CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE, course INTEGER REFERENCES course, grade INTEGER"
                    + (f == 1 ? " CHECK (grade < 8), credits INTEGER" : f == 3 ? ", examiner INTEGER NOT NULL REFERENCES staff" : "") + ", PRIMARY KEY (student, course));"
                    + (f == 3 ? "CREATE TABLE staff (id INTEGER PRIMARY KEY); CREATE TABLE scale (band INTEGER PRIMARY KEY, points INTEGER);" : ""));
            files.put("peers/p" + p + "/peer.toml", "api = \"127.0.0.1:" + (20_000 + p) + "\"\n" + (p == size ? "" : "link = \"127.0.0.1:" + (20_100 + p) + "\"\n")
                    + "[trust]\n" + (random.nextInt(3) == 0 ? "rank = { p" + (p + 1) % size + " = 5 }\n" : "") + (isNarrow ? "" : moreTrust(random, p, size)));
        }
        StringBuilder rules = new StringBuilder();
        for (int a = 0; a <= size; a++) {
            for (int b = 0; b <= size; b++) {
                if (a == b || (a == size || b == size ? a + b != size : b != (a + 1) % size && random.nextInt(4) > 0)) {
                    continue;
                }
                String guard = random.nextInt(4) == 0 ? "" : ", A.enrolment(student: s, campus: 'pB')";
                rules.append(("mapping sA_B: A.student(id: s, name: n, email: e)" + guard + ", A.enrolment(student: s, campus: k)"
                        + " -> B.student(id: s, name: n, email: e), B.enrolment(student: s, campus: k).\n"
                        + "mapping gA_B: " + exam("A", family[a], "g", true) + guard + (family[a] == 3 ? ", A.scale(band: g, points: pts)" : "") + " -> "
                        + exam("B", family[b], (family[a] == 3 ? "pts" : "g") + (family[b] == 3 ? " / 3" : ""), true) + ".\n"
                        + (random.nextBoolean() ? "" : "mapping cA_B: " + exam("B", family[b], "g", false) + " -> " + exam("A", family[a], "g", false) + ".\n"))
                        .replace("A.", "p" + a + ".").replace("B.", "p" + b + ".").replace("A_B", a + "_" + b).replace("pB", "p" + b));
            }
        }
        files.put("mappings/all.map", rules.toString());
        return files;
    }

    private static String moreTrust(Random random, int self, int size) {
        return Stream.of("accept_deletes", "distrust", "strict_order").filter(setting -> random.nextInt(setting.equals("accept_deletes") ? 4 : 10) == 0)
                .map(setting -> setting + " = [\"p" + (self + 1 + random.nextInt(size)) % (size + 1) + "\"]\n").collect(Collectors.joining());
    }

    private static String exam(String peer, int family, String grade, boolean isWhole) {
        String id = peer.equals("A") ? "left_id" : "other";
        return peer + ".exam(student: s, course: " + (family == 2 ? id : "c") + ", grade: " + grade + (family == 1 && isWhole ? ", credits: cr)" : ")")
                + (!isWhole && family != 2 ? "" : ", " + peer + ".course(" + (family == 2 ? "id: " + id + ", " : "") + "code: c"
                        + (!isWhole ? "" : family == 1 ? ", title: t" : ", title: t, credits: cr") + ")");
    }

    private static Edit edit(Random random, Host host, int peers) {
        Tables tables = host.tables();
        List<Table> all = List.copyOf(tables.peer().tables().values());
        Table table = random.nextInt(4) == 0 ? tables.peer().tables().get(random.nextBoolean() ? "exam" : "enrolment") : all.get(random.nextInt(all.size()));
        List<List<Value>> keys = List.copyOf(tables.rows(table.name()).keySet());
        Map<Integer, Value> cells = new HashMap<>();
        for (int c = 0; c < table.columns().size(); c++) {
            String name = table.columns().get(c).name();
            cells.put(c, name.equals("campus") ? new Value.Text("p" + random.nextInt(peers)) : new Value.Int(random.nextInt(table.key().contains(c) || name.equals("code") ? 4 : 10)));
        }
        for (Table.ForeignKey reference : table.foreignKeys()) {
            List<List<Value>> parents = List.copyOf(tables.rows(reference.parent()).keySet());
            if (!parents.isEmpty()) {
                cells.put(reference.columns().getFirst(), parents.get(random.nextInt(parents.size())).getFirst());
            }
        }
        int dice = keys.isEmpty() ? 0 : random.nextInt(10);
        List<Value> key = keys.isEmpty() ? null : keys.get(random.nextInt(keys.size()));
        int column = Math.max(random.nextInt(cells.size()), random.nextInt(cells.size()));
        return dice < 5 ? new Edit.Upsert(table, cells)
                : dice < 9 ? new Edit.Update(table, key, Map.of(column, random.nextInt(12) == 0 ? Value.NULL : cells.get(column))) : new Edit.Delete(table, key);
    }

    /** Mostly null. */
    private static Edit undoOrFill(Random random, Host host, List<String> committed) {
        Table course = host.tables().peer().tables().get("course");
        List<List<Value>> keys = List.copyOf(host.tables().rows("course").keySet());
        int dice = random.nextInt(10);
        if (dice == 0 && !committed.isEmpty()) {
            return new Edit.Undo(committed.get(Math.max(0, committed.size() - 1 - random.nextInt(3))), null, List.of());
        }
        return dice > 2 || keys.isEmpty() || course.position("id") < 0 ? null
                : new Edit.Update(course, keys.get(random.nextInt(keys.size())), Map.of(random.nextInt(3) / 2, new Value.Int(random.nextInt(7))));
    }

    private void play(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Editions editions = changes == 0 ? null : new Editions(files(random), random);
        Network network = changes == 0 ? NetworkReader.read(files(random)) : editions.network;
        long[] bytes = {0};
        Cluster cluster = new Cluster(network, seed, Timing.drawn(random), new org.crosswalk.lab.sim.Observer() {
            @Override
            public void sent(String from, String to, byte[] frame) {
                counts.merge("most kB an edit", bytes[0] / 1000 / edits, Math::max);
                if ((bytes[0] += frame.length) > 1000 * runawayKb * edits) {
                    throw new Runaway();
                }
            }

            @Override
            public void startedOver(String peer, Tables tables) {
                same(peer + " breaks", Set.of(), Set.copyOf(Constraints.broken(tables)));
            }

            @Override
            public void stepped(String peer, org.crosswalk.protocol.Step step, Tables tables) {
                same(peer + " breaks", Set.of(), Set.copyOf(Constraints.broken(tables)));
            }
        });
        cluster.startAll();
        List<Host> hosts = new ArrayList<>(cluster.hosts());
        try {
            stir(random, cluster, hosts, editions);
        } catch (Runaway e) {
            try {
                log(List.copyOf(cluster.hosts())).forEach(new Sequential(changes == 0 ? network : editions.network, cluster.networkKey(), name -> cluster.host(name).peerKey())::run);
            } catch (ArithmeticException _) {
                count("given up at 20 kB a transaction, and layer 1 never rests", 1);
                return;
            }
            throw new AssertionError("over 20 kB of frames a transaction, although layer 1 comes to rest; claims: "
                    + hosts.stream().filter(Host::isUp).mapToLong(host -> host.engine().claimsSent()).sum() + ", last round: "
                    + hosts.stream().filter(Host::isUp).mapToInt(host -> host.engine().lastRound()).max().orElse(0));
        }
        long serialBytes = compare(changes == 0 ? network : editions.network, cluster, hosts, changes == 0 ? Map.of() : editions.kindAt, seed);
        count("kB of frames", bytes[0] / 1000);
        count("kB of frames, serially", serialBytes / 1000);
        if (printsCosts) {
            System.out.println("cost of " + seed + ": " + bytes[0] / 1000 + " kB, serially " + serialBytes / 1000 + " kB, quiet after " + cluster.nowMs() / 1000 + " s");
        }
    }

    static boolean isSequential(Network network, Cluster cluster) {
        List<Host> hosts = List.copyOf(cluster.hosts());
        Sequential meaning = new Sequential(network, cluster.networkKey(), name -> cluster.host(name).peerKey());
        log(hosts).forEach(meaning::run);
        return hosts.stream().allMatch(host -> meaning.images(host.name()).equals(host.engine().images()));
    }

    private static SortedMap<Tau, byte[]> log(List<Host> hosts) {
        SortedMap<Tau, byte[]> log = new TreeMap<>();
        hosts.forEach(host -> new Batch(host.disk()).forEach(Space.LOG.key(), (key, value) -> log.put(Decoder.ofKey(key).tau(), value)));
        return log;
    }

    private void stir(Random random, Cluster cluster, List<Host> hosts, Editions editions) {
        Map<Host, List<String>> committed = new HashMap<>();
        Set<Host> harmed = new HashSet<>();
        Map<Host, MemoryStore> backups = new HashMap<>();
        for (int n = 0; n < edits; n++) {
            cluster.runFor(random.nextInt(8) == 0 ? random.nextInt(2_000) : random.nextInt(30));
            if (changes > 0 && random.nextInt(edits) < changes) {
                editions.change(kinds, cluster, what -> count(what, 1));
                hosts.clear();
                cluster.hosts().stream().filter(one -> !one.isRetired()).forEach(hosts::add);
            }
            Host host = hosts.get(random.nextInt(hosts.size()));
            if (host.isUp()) {
                List<String> own = committed.computeIfAbsent(host, _ -> new ArrayList<>());
                Edit special = isNarrow ? null : undoOrFill(random, host, own);
                List<Edit> typed = special != null ? List.of(special) : random.ints(1 + random.nextInt(3)).mapToObj(_ -> edit(random, host, hosts.size())).toList();
                cluster.submit(host.name(), null, typed, outcome -> {
                    if (outcome instanceof Outcome.Committed done) {
                        own.add(done.transaction());
                        if (changes > 0 && host.network() != editions.network) {
                            count("commits under an old definition", 1);
                        }
                        count(special instanceof Edit.Undo ? "undos" : "fills and new codes", special == null ? 0 : 1);
                    }
                });
            }
            if (random.nextInt(10) == 0 && !host.neighbours().isEmpty() && harmed.add(host)) {
                Runnable mend = harm(random, cluster, host, backups);
                cluster.after(random.nextInt(12_000), () -> {
                    if (!host.isRetired()) {
                        mend.run();
                    }
                    harmed.remove(host);
                });
            }
        }
        cluster.runFor(12_000);
        cluster.runUntilQuiet();
    }

    /** Some changes must leave all tables as they are. */
    private void redefine(Bench serial, Network next, Editions.Kind kind, long seed) {
        Network earlier = next.edition().earlier();
        Map<String, Tables> before = new TreeMap<>();
        earlier.peers().forEach((name, peer) -> before.put(name, Tables.readFrom(serial.engines.get(name), peer)));
        Map<String, Set<String>> heldBefore = new TreeMap<>();
        serial.engines.forEach((name, engine) -> heldBefore.put(name, holds(engine)));
        serial.redefine(next, next.peers().keySet());
        before.keySet().retainAll(next.peers().keySet());
        if (Set.of(Editions.Kind.KEEP, Editions.Kind.RETIRE_KEEP, Editions.Kind.LAPTOP, Editions.Kind.RENAME).contains(kind)) {
            for (String name : before.keySet()) {
                try {
                    before.get(name).requireSameAs(Tables.readFrom(serial.engines.get(name), next.peer(name)));
                } catch (AssertionError e) {
                    String what = "SURPRISE: " + kind + " changed tables" + (heldBefore.get(name).isEmpty() ? "" : " at a peer with holds");
                    count(what, 1);
                    System.out.println("seed " + seed + " " + what + " at " + next.edition().stamp() + ": " + e.getMessage());
                    break;
                }
            }
        }
    }

    private long compare(Network network, Cluster cluster, List<Host> hosts, Map<Tau, Editions.Kind> kindAt, long seed) {
        SortedMap<Tau, byte[]> log = log(List.copyOf(cluster.hosts()));
        Sequential meaning = new Sequential(network, cluster.networkKey(), name -> cluster.host(name).peerKey());
        try {
            log.forEach(meaning::run);
            count("transactions that flipped too often", meaning.cuts);
            counts.merge("most hops", (long) meaning.mostRounds / Tau.ROUNDS_OF_A_HOP, Math::max);
            for (Host host : hosts) {
                same(host.name() + " against layer 1", meaning.images(host.name()).entrySet(), host.engine().images().entrySet());
                count("rows", meaning.images(host.name()).size());
            }
            if (changes > 0) {
                count("rows told to newcomers", meaning.toldToNewcomers);
                count("ended rows told to newcomers", meaning.endedToldToNewcomers);
            }
        } catch (ArithmeticException e) {
            count("cut at the last round, so not compared with layer 1", 1);
        }
        List<Network> editions = Editions.history(network);
        Bench serial = new Bench(editions.removeFirst(), cluster.networkKey(), name -> cluster.host(name).peerKey());
        log.forEach((stamp, entry) -> {
            while (!editions.isEmpty() && editions.getFirst().edition().stamp().isBefore(stamp)) {
                redefine(serial, editions.getFirst(), kindAt.get(editions.removeFirst().edition().stamp()), seed);
            }
            String origin = meaning.name(stamp.origin());
            if (!serial.engines.containsKey(origin) || changes > 0 && !meaning.hasEdits(stamp, entry)) {
                return;
            }
            serial.engines.get(origin).enter(stamp, entry);
            serial.wake(origin);
            serial.settle();
        });
        editions.forEach(next -> redefine(serial, next, kindAt.get(next.edition().stamp()), seed));
        count("transactions", log.size());
        for (Host host : hosts) {
            same(host.name() + " images", serial.engines.get(host.name()).images().entrySet(), host.engine().images().entrySet());
        }
        for (Host host : hosts) {
            Engine twin = serial.engines.get(host.name());
            same(host.name() + " holds", holds(twin), holds(host.engine()));
            host.tables().requireSameAs(Tables.readFrom(twin, host.tables().peer()));
            host.engine().held(null, 1_000_000).forEach(hold -> count("held as " + hold.reason(), 1));
            for (Space space : List.of(Space.OUTBOX, Space.SLIP, Space.JOB)) {
                new Batch(host.disk()).forEach(space.key(), (_, _) -> same(host.name() + " at rest", Set.of(), Set.of(space)));
            }
        }
        if (asIfAlways) {
            Sequential always = new Sequential(Editions.fromTheStart(network), cluster.networkKey(), name -> cluster.host(name).peerKey());
            log.forEach(always::run);
            try {
                hosts.forEach(host -> same(host.name(), always.values(host.name()), meaning.values(host.name())));
            } catch (AssertionError e) {
                count("not as if always", 1);
                System.out.println("seed " + seed + " not as if always: " + e.getMessage());
            }
        }
        return serial.frameBytes;
    }

    private Runnable harm(Random random, Cluster cluster, Host host, Map<Host, MemoryStore> backups) {
        String other = List.copyOf(host.neighbours()).get(random.nextInt(host.neighbours().size()));
        int dice = random.nextInt(keepsDisks ? 12 : 14);
        count(dice < 12 ? "faults" : "lost or old disks", 1);
        switch (dice) {
            case 0, 1 -> host.kill();
            case 2, 3 -> host.cutPower();
            case 4 -> {
                host.pause();
                return host::resume;
            }
            case 5, 6, 7 -> {
                host.setOffline(true);
                return () -> host.setOffline(false);
            }
            case 8, 9 -> {
                cluster.setCut(host.name(), other, true);
                return () -> cluster.setCut(host.name(), other, false);
            }
            case 10 -> host.skewClock(random.nextInt(20_000) - 10_000);
            case 11 -> {
                backups.put(host, host.disk().copy());
                Reset.markRestored(backups.get(host));
            }
            default -> host.restore(backups.getOrDefault(host, new MemoryStore()));
        }
        return () -> {
            host.start();
            host.setOffline(false);
        };
    }

    private static Set<String> holds(Engine engine) {
        return new TreeSet<>(engine.held(null, 1_000_000).stream().map(hold -> Tau.parse(hold.cursor()).txn() + " " + (Boolean.getBoolean("messages") ? hold.message() : hold.reason())).toList());
    }

    private static void same(String what, Set<?> serial, Set<?> actual) {
        if (!serial.equals(actual)) {
            throw new AssertionError(what + ": only serially " + serial.stream().filter(each -> !actual.contains(each)).limit(3).toList()
                    + ", only in the run " + actual.stream().filter(each -> !serial.contains(each)).limit(3).toList());
        }
    }
}
