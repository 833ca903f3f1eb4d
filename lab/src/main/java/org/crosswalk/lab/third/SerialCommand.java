package org.crosswalk.lab.third;

import java.util.*;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.crosswalk.engine.Engine;
import org.crosswalk.lab.sim.*;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.*;
import org.crosswalk.protocol.Edit;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Random networks, edits, delays and faults. The logs are then run one transaction at a time: by fresh engines, and by {@link Sequential}. */
@Command(name = "serial", description = "Compares random runs with the same transactions run one at a time in stamp order.")
public final class SerialCommand implements Callable<Integer> {
    @Option(names = "--seed") long first;
    @Option(names = "--seeds") int seeds = 100;
    @Option(names = "--edits") int edits = 150;
    @Option(names = "--keep-disks") boolean keepsDisks;
    @Option(names = "--follow-runaways", description = "Plays a runaway to its end, and lists what it cost.") boolean followsRunaways;

    private static final class Runaway extends Error {}

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() {
        LongStream.range(first, first + seeds).parallel().forEach(seed -> {
            try {
                play(seed);
                count("passed", 1);
            } catch (AssertionError | RuntimeException e) {
                count("FAILED", 1);
                Throwable cause = e.getCause() == null ? e : e.getCause();
                System.out.println("seed " + seed + ": " + e + " " + Arrays.stream(cause.getStackTrace()).limit(5).toList());
            }
        });
        System.out.println(counts);
        return counts.containsKey("FAILED") ? 1 : 0;
    }

    private void count(String what, long more) {
        counts.merge(what, more, Long::sum);
    }

    /**
     * 0 is classic, 1 keeps credits on exams and is strict, 2 has surrogate course ids, 3 has bands by a look-up table and an unknown examiner.
     * The last peer is a laptop, which may copy p0's tables with their ids. p0 and p1 work out the closure of prerequisites between them.
     */
    private static Network network(Random random) {
        int size = 3 + random.nextInt(4);
        int[] family = random.ints(size + 1, 0, 4).toArray();
        boolean copies = random.nextBoolean();
        family[size] = copies ? family[0] = Math.max(family[0], random.nextInt(3)) : family[size];
        Map<String, String> files = new HashMap<>();
        for (int p = 0; p <= size; p++) {
            int f = family[p];
            files.put("peers/p" + p + "/schema.sql", "CREATE TABLE student (id INTEGER PRIMARY KEY, name INTEGER NOT NULL, email INTEGER" + (f < 2 ? " UNIQUE" : "") + ");"
                    + "CREATE TABLE enrolment (student INTEGER REFERENCES student ON DELETE CASCADE, campus TEXT, PRIMARY KEY (student, campus));"
                    + "CREATE TABLE course (" + (f == 2 ? "id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE" : "code INTEGER PRIMARY KEY")
                    + ", title INTEGER" + (f == 1 ? "" : ", credits INTEGER NOT NULL") + ");"
                    + "CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE, course INTEGER REFERENCES course, grade INTEGER"
                    + (f == 1 ? " CHECK (grade < 8), credits INTEGER" : f == 3 ? ", examiner INTEGER NOT NULL REFERENCES staff" : "") + ", PRIMARY KEY (student, course));"
                    + (p < 2 ? "CREATE TABLE needs (course INTEGER, other INTEGER, PRIMARY KEY (course, other));" : "")
                    + (f == 3 ? "CREATE TABLE staff (id INTEGER PRIMARY KEY); CREATE TABLE scale (band INTEGER PRIMARY KEY, points INTEGER);" : ""));
            files.put("peers/p" + p + "/peer.toml", "api = \"127.0.0.1:" + (20_000 + p) + "\"\n" + (p == size ? "" : "link = \"127.0.0.1:" + (20_100 + p) + "\"\n")
                    + trust(random, p, size));
        }
        StringBuilder rules = new StringBuilder("mapping joined: p0.needs(course: a, other: b), p0.needs(course: b, other: c) -> p1.needs(course: a, other: c).\n"
                + "mapping closed: p1.needs(course: a, other: b) -> p0.needs(course: a, other: b).\n");
        for (int a = 0; a <= size; a++) {
            for (int b = 0; b <= size; b++) {
                if (a == b || (a == size || b == size ? a + b != size || copies : b != (a + 1) % size && random.nextInt(4) > 0)) {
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
        for (Table table : copies ? NetworkReader.read(files).peer("p" + size).tables().values() : List.<Table>of()) {
            String atom = table.name() + table.columns().stream().map(column -> column.name() + ": v_" + column.name()).toList();
            rules.append("mapping out_%1$s: p0.%2$s -> p%3$d.%2$s. mapping in_%1$s: p%3$d.%2$s -> p0.%2$s.\n"
                    .formatted(table.name(), atom.replace('[', '(').replace(']', ')'), size));
        }
        files.put("mappings/all.map", rules.toString());
        return NetworkReader.read(files);
    }

    private static String trust(Random random, int peer, int size) {
        StringBuilder trust = new StringBuilder("[trust]\n" + (random.nextInt(3) == 0 ? "rank = { p" + (peer + 1) % size + " = 5 }\n" : ""));
        for (String setting : List.of("accept_deletes", "distrust", "strict_order")) {
            if (random.nextInt(setting.equals("accept_deletes") ? 2 : 8) == 0) {
                trust.append("%s = [\"p%d\"]\n".formatted(setting, (peer + 1 + random.nextInt(size)) % (size + 1)));
            }
        }
        return trust.toString();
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
        if (dice == 8 && !key.getFirst().isReal() && key.size() == 1) {
            return new Edit.Update(table, key, Map.of(0, new Value.Int(random.nextInt(6))));
        }
        return dice < 5 ? new Edit.Upsert(table, cells)
                : dice < 9 ? new Edit.Update(table, key, Map.of(column, random.nextInt(12) == 0 ? Value.NULL : cells.get(column))) : new Edit.Delete(table, key);
    }

    private void play(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Network network = network(random);
        Cluster cluster = new Cluster(network, seed, Timing.drawn(random), new org.crosswalk.lab.sim.Observer() {
            private long bytes;

            @Override
            public void sent(String from, String to, byte[] frame) {
                if ((bytes += frame.length) > 20_000L * edits) {
                    if (!followsRunaways) {
                        throw new Runaway();
                    }
                    counts.merge("kB a transaction of runaway " + seed, bytes / 1000 / edits, Math::max);
                }
            }

            @Override
            public void stepped(String peer, org.crosswalk.protocol.Step step, Tables tables) {
                same(peer + " breaks", Set.of(), Set.copyOf(Constraints.broken(tables)));
            }
        });
        cluster.startAll();
        List<Host> hosts = List.copyOf(cluster.hosts());
        try {
            stir(random, cluster, hosts);
        } catch (Runaway e) {
            try {
                runAlone(network, cluster, log(hosts));
            } catch (ArithmeticException _) {
                count("given up at 20 kB a transaction, and layer 1 never rests", 1);
                return;
            }
            throw new AssertionError("over 20 kB of frames a transaction, although layer 1 comes to rest; claims: "
                    + hosts.stream().filter(Host::isUp).mapToLong(host -> host.engine().claimsSent()).sum() + ", last round: "
                    + hosts.stream().filter(Host::isUp).mapToInt(host -> host.engine().lastRound()).max().orElse(0));
        }
        compare(network, cluster, hosts);
    }

    private Sequential runAlone(Network network, Cluster cluster, SortedMap<Long, byte[]> log) {
        Sequential meaning = new Sequential(network, cluster.networkKey());
        try {
            log.forEach(meaning::run);
        } finally {
            counts.merge("most rounds of layer 1", (long) meaning.lastRound, Math::max);
            System.out.print(meaning.trace.isEmpty() ? "" : String.join("\n", meaning.trace) + "\n\n");
        }
        return meaning;
    }

    private static SortedMap<Long, byte[]> log(List<Host> hosts) {
        SortedMap<Long, byte[]> log = new TreeMap<>();
        hosts.forEach(host -> new Batch(host.disk()).forEach(Space.LOG.key(), (key, value) -> log.put(Decoder.ofKey(key).fixed64(), value)));
        return log;
    }

    private void stir(Random random, Cluster cluster, List<Host> hosts) {
        Map<Host, List<String>> committed = new HashMap<>();
        Set<Host> harmed = new HashSet<>();
        Map<Host, MemoryStore> backups = new HashMap<>();
        for (int n = 0; n < edits; n++) {
            cluster.runFor(random.nextInt(8) == 0 ? random.nextInt(2_000) : random.nextInt(30));
            Host host = hosts.get(random.nextInt(hosts.size()));
            if (host.isUp()) {
                List<String> own = committed.computeIfAbsent(host, _ -> new ArrayList<>());
                boolean undoes = !own.isEmpty() && random.nextInt(8) == 0;
                List<Edit> typed = undoes ? List.of(new Edit.Undo(own.remove(Math.max(0, own.size() - 1 - random.nextInt(2))), null, List.of()))
                        : random.ints(1 + random.nextInt(3)).mapToObj(_ -> edit(random, host, hosts.size())).toList();
                cluster.submit(host.name(), null, typed, outcome -> {
                    if (outcome instanceof org.crosswalk.protocol.Outcome.Committed done) {
                        count("undone", undoes ? 1 : 0);
                        own.addAll(undoes ? List.of() : List.of(done.transaction()));
                    }
                });
            }
            if (random.nextInt(10) == 0 && harmed.add(host)) {
                Runnable mend = harm(random, cluster, host, backups);
                cluster.after(random.nextInt(12_000), () -> {
                    mend.run();
                    harmed.remove(host);
                });
            }
        }
        cluster.runFor(12_000);
        cluster.runUntilQuiet();
    }

    private void compare(Network network, Cluster cluster, List<Host> hosts) {
        SortedMap<Long, byte[]> log = log(hosts);
        try {
            Sequential meaning = runAlone(network, cluster, log);
            for (int p = 0; p < hosts.size(); p++) {
                same("p" + p + " against layer 1", meaning.images(p).entrySet(), hosts.get(p).engine().images().entrySet());
                count("rows", meaning.images(p).size());
            }
        } catch (ArithmeticException e) {
            count("cut at the last round, so not compared with layer 1", 1);
        }
        Bench serial = new Bench(network, cluster.networkKey());
        log.forEach((stamp, entry) -> {
            String origin = hosts.get(org.crosswalk.meaning.Tau.origin(stamp)).name();
            serial.engines.get(origin).enter(stamp, entry);
            serial.wake(origin);
            serial.settle();
        });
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
        return new TreeSet<>(engine.held(null, 1_000_000).stream().map(hold -> hold.transaction() + " " + (Boolean.getBoolean("messages") ? hold.message() : hold.reason())).toList());
    }

    private static void same(String what, Set<?> serial, Set<?> actual) {
        if (!serial.equals(actual)) {
            throw new AssertionError(what + ": only serially " + serial.stream().filter(each -> !actual.contains(each)).limit(3).toList()
                    + ", only in the run " + actual.stream().filter(each -> !serial.contains(each)).limit(3).toList());
        }
    }
}
