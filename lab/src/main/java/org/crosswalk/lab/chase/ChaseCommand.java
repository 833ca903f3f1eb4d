package org.crosswalk.lab.chase;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.chase.Textbook.Atom;
import org.crosswalk.lab.chase.Textbook.Relation;
import org.crosswalk.lab.chase.Textbook.Tgd;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.check.ThirdCore;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A source peer inserts and deletes facts. The other peers' tables must be homomorphically equivalent to the {@link Textbook} chase of those. */
@Command(name = "chase", description = "Compares random tgds and keys, or some large cases, with a textbook chase.")
public final class ChaseCommand implements Callable<Integer> {
    @Option(names = "--seed")
    long first;

    @Option(names = "--seeds")
    int seeds = 300;

    @Option(names = "--targets", description = "The number of target peers.")
    int targets = 1;

    @Option(names = "--invent", description = "Heads may invent values, as long as the rules are weakly acyclic.")
    boolean invents;

    @Option(names = "--keys", description = "Primary keys may be egds.")
    boolean hasKeys;

    @Option(names = "--uniques", description = "UNIQUE rules may be egds.")
    boolean hasUniques;

    @Option(names = "--sequential", description = "Compares with the sequential runner too.")
    boolean isAlsoSequential;

    @Option(names = "--print", description = "Prints each case as a scenario first.")
    boolean prints;

    @Option(names = "--shrink", description = "Prints each failure as a small scenario.")
    boolean shrinks;

    @Parameters(
            description =
                    "Large cases instead: path, ring, doubling or clique, each with a size as in path:300; ontology:50000; chain:100; keys:20000.")
    List<String> large = List.of();

    /** Each transaction inserts those of its facts that are not there, and deletes the others. Unless they race, each is compared. */
    private record Case(List<Tgd> tgds, List<List<Atom>> transactions, boolean races, long seed) {
        List<Relation> relations() {
            return Stream.concat(
                            tgds.stream().flatMap(tgd -> Stream.concat(tgd.body().stream(), tgd.head().stream())),
                            transactions.stream().flatMap(List::stream))
                    .map(Atom::relation)
                    .distinct()
                    .toList();
        }
    }

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() {
        large.forEach(name -> judge(name, large(name.split(":")[0], Integer.parseInt(name.split(":")[1]))));
        LongStream.range(first, large.isEmpty() ? first + seeds : first)
                .parallel()
                .forEach(seed -> judge("seed " + seed, draw(seed)));
        System.out.println(counts);
        return counts.keySet().equals(Set.of("equal")) ? 0 : 1;
    }

    private void judge(String name, Case drawn) {
        Thread.currentThread().setName(name);
        System.out.print(prints ? scenario(drawn) : "");
        String verdict = verdict(drawn);
        counts.merge(verdict.split(":")[0], 1L, Long::sum);
        if (!verdict.equals("equal")) {
            Case small = shrinks ? shrink(drawn, verdict.split(":")[0]) : null;
            System.out.println("# " + name + ": "
                    + (shrinks
                            ? verdict(small) + "\n" + scenario(small)
                            : verdict.substring(0, Math.min(200, verdict.length()))));
        }
    }

    private Case draw(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        List<List<Relation>> peers = new ArrayList<>();
        for (int p = 0; p <= targets; p++) {
            peers.add(new ArrayList<>());
            for (int r = p == 0 ? 3 : 2 + random.nextInt(4 / targets + 1); r > 0; r--) {
                int width = 1 + (1 + random.nextInt(4)) / 2;
                int key = p > 0 && width > 1 && (hasKeys || hasUniques) && random.nextBoolean()
                        ? 1 + random.nextInt(width - 1)
                        : width;
                peers.getLast()
                        .add(new Relation(
                                p == 0 ? "source" : "target" + p,
                                (char) ('s' + p) + "" + r,
                                width,
                                key,
                                key < width && hasUniques && (!hasKeys || random.nextBoolean())));
            }
        }
        List<Tgd> tgds = new ArrayList<>();
        for (int fromSource = 2 + random.nextInt(3), all = fromSource + 2 + random.nextInt(3 + 2 * targets);
                tgds.size() < all; ) {
            tgds.add(tgd(
                    random,
                    peers.get(tgds.size() < fromSource ? 0 : 1 + random.nextInt(targets)),
                    peers.get(1 + random.nextInt(targets))));
            if (!Textbook.isWeaklyAcyclic(tgds)) {
                tgds.removeLast();
            }
        }
        List<List<Atom>> transactions = new ArrayList<>();
        Set<Atom> facts = Set.of();
        for (int t = 0; t < 8; t++) {
            List<Atom> there = List.copyOf(facts);
            List<Atom> changed = random.ints(1 + random.nextInt(t == 0 ? 12 : 4), 0, 3)
                    .mapToObj(peers.getFirst()::get)
                    .map(relation -> !there.isEmpty() && random.nextInt(5) < 2
                            ? there.get(random.nextInt(there.size()))
                            : new Atom(
                                    relation,
                                    random.longs(relation.width(), 0, 5).boxed().toList()))
                    .distinct()
                    .toList();
            Textbook solution = new Textbook(toggled(facts, changed));
            if (solution.chase(tgds) && solution.facts.size() < 300) {
                transactions.add(changed);
                facts = toggled(facts, changed);
            }
        }
        return new Case(tgds, transactions, seed % 2 == 1, seed);
    }

    private Tgd tgd(Random random, List<Relation> from, List<Relation> to) {
        List<Atom> body = new ArrayList<>();
        List<Long> known = new ArrayList<>();
        for (int a = 1 + random.nextInt(5) / 2 * random.nextInt(4) / 3 + random.nextInt(4) / 3; a > 0; a--) {
            Relation relation = from.get(random.nextInt(from.size()));
            List<Long> terms = new ArrayList<>();
            for (int c = 0; c < relation.width(); c++) {
                int dice = known.isEmpty() ? 9 : c == 0 ? 1 : random.nextInt(16);
                terms.add(
                        dice == 0
                                ? random.nextLong(5)
                                : dice < 3 ? known.get(random.nextInt(known.size())) : -1L - known.size());
                if (dice >= 3) {
                    known.add(terms.getLast());
                }
            }
            Collections.shuffle(terms, random);
            body.add(new Atom(relation, terms));
        }
        List<Long> choices = new ArrayList<>(known);
        LongStream.range(0, invents ? random.nextInt(3) : 0).forEach(fresh -> choices.add(-20 - fresh));
        return new Tgd(
                body,
                random.ints(random.nextInt(choices.size() > known.size() ? 2 : 6) == 0 ? 2 : 1, 0, to.size())
                        .mapToObj(to::get)
                        .map(relation -> {
                            Collections.shuffle(choices, random);
                            return new Atom(
                                    relation,
                                    IntStream.range(0, relation.width())
                                            .mapToObj(c -> random.nextInt(25) == 0
                                                    ? random.nextLong(5)
                                                    : choices.get(c % choices.size()))
                                            .toList());
                        })
                        .toList());
    }

    private static Atom atom(String peer, String table, long... terms) {
        return new Atom(
                new Relation(peer, table, terms.length, terms.length, false),
                Arrays.stream(terms).boxed().toList());
    }

    /** The last atom is the head. */
    private static Tgd rule(Atom... atoms) {
        return new Tgd(List.of(atoms).subList(0, atoms.length - 1), List.of(atoms[atoms.length - 1]));
    }

    /** All facts are inserted at once. Then some are deleted, and inserted again. With two targets, each lap of a closure goes through both. */
    private Case large(String name, int size) {
        Random random = new Random(first);
        String here = "target1";
        String there = "target" + targets;
        List<Tgd> tgds = new ArrayList<>();
        Set<Atom> facts = new LinkedHashSet<>();
        if (name.equals("ontology")) {
            ontology(random, size, tgds, facts);
        } else if (name.equals("keys")) {
            Relation taughtIn = new Relation(here, "taught_in", 2, 1, hasUniques);
            Relation partOf = new Relation(here, "part_of", 2, 1, hasUniques);
            tgds.add(new Tgd(
                    List.of(atom("source", "exam", -1, -2)),
                    List.of(
                            atom(here, "sat_in", -1, -3),
                            new Atom(taughtIn, List.of(-2L, -3L)),
                            new Atom(partOf, List.of(-3L, -4L)))));
            tgds.add(rule(atom("source", "known", -1, -2), new Atom(taughtIn, List.of(-1L, -2L))));
            IntStream.range(0, size)
                    .forEach(i -> facts.add(
                            i / 10 == size / 20
                                    ? atom("source", "known", i % 10, i % 3)
                                    : atom("source", "exam", i, i % 20)));
        } else if (name.equals("chain")) {
            IntStream.range(0, size)
                    .forEach(i -> tgds.add(rule(
                            atom(i == 0 ? "source" : i % 2 == 1 ? here : there, "t" + i, -1, -2),
                            atom(i % 2 == 0 ? here : there, "t" + (i + 1), -2, -3))));
            IntStream.range(0, 20).forEach(i -> facts.add(atom("source", "t0", i, i)));
        } else {
            tgds.add(rule(atom("source", "edge", -1, -2), atom(here, "edge", -1, -2)));
            tgds.add(rule(atom(here, "edge", -1, -2), atom(here, "path", -1, -2)));
            tgds.add(rule(
                    atom(here, name.equals("path") || name.equals("ring") ? "edge" : "path", -1, -2),
                    atom(here, "path", -2, -3),
                    atom(there, "path", -1, -3)));
            if (targets > 1) {
                tgds.add(rule(atom(there, "path", -1, -2), atom(here, "path", -1, -2)));
            }
            if (name.equals("clique")) {
                tgds.add(rule(atom(here, "path", -1, -2), atom(there, "path", -2, -1)));
            }
            IntStream.range(0, size)
                    .forEach(i -> facts.add(atom("source", "edge", i, name.equals("ring") ? (i + 1) % size : i + 1)));
        }
        List<Atom> all = List.copyOf(facts);
        List<Atom> some = all.subList(all.size() / 2, all.size() / 2 + 1 + all.size() / 1000);
        return new Case(tgds, List.of(all, some, some), false, 0);
    }

    /** 100 rules over 30 classes and 12 properties: subclasses, inverses, domains, restrictions and transitivity. Individuals come in groups of 8. */
    private static void ontology(Random random, int size, List<Tgd> tgds, Set<Atom> facts) {
        Function<Long, Atom> isA = term -> atom("target1", "c" + random.nextInt(30), term);
        IntStream.range(0, 30).forEach(c -> tgds.add(rule(atom("source", "c" + c, -1), atom("target1", "c" + c, -1))));
        IntStream.range(0, 12)
                .forEach(p -> tgds.add(rule(atom("source", "p" + p, -1, -2), atom("target1", "p" + p, -1, -2))));
        IntStream.range(0, 12)
                .forEach(p -> tgds.add(rule(atom("target1", "p" + p, -1, -2), atom("target1", "p" + (p ^ 1), -2, -1))));
        IntStream.of(0, 2)
                .forEach(p -> tgds.add(rule(
                        atom("target1", "p" + p, -1, -2),
                        atom("target1", "p" + p, -2, -3),
                        atom("target1", "p" + p, -1, -3))));
        IntStream.range(0, 30)
                .forEach(c ->
                        tgds.add(rule(atom("target1", "c" + c, -1), atom("target1", "c" + (c == 0 ? 1 : c / 2), -1))));
        for (int r = 44; r < 100; r++) {
            Atom property = atom("target1", "p" + random.nextInt(12), -1, -2);
            tgds.add(
                    r < 48
                            ? rule(property, atom("target1", "p" + random.nextInt(12), -1, -2))
                            : r < 60
                                    ? rule(property, isA.apply(-1L))
                                    : r < 70
                                            ? rule(isA.apply(-1L), isA.apply(-1L), isA.apply(-1L))
                                            : rule(isA.apply(-1L), property, isA.apply(-2L), isA.apply(-1L)));
        }
        while (facts.size() < size) {
            long one = random.nextInt(size / 4);
            facts.add(
                    random.nextInt(3) == 0
                            ? atom("source", "c" + random.nextInt(30), one)
                            : atom("source", "p" + random.nextInt(12), one, one ^ random.nextInt(8)));
        }
    }

    private static Set<Atom> toggled(Set<Atom> facts, List<Atom> changed) {
        Set<Atom> next = new LinkedHashSet<>(facts);
        changed.stream().filter(fact -> !next.add(fact)).forEach(next::remove);
        return next;
    }

    private String verdict(Case drawn) {
        try {
            return play(drawn);
        } catch (AssertionError | RuntimeException e) {
            return "error: " + e + " "
                    + Arrays.stream((e.getCause() == null ? e : e.getCause()).getStackTrace())
                            .limit(4)
                            .toList();
        }
    }

    private String play(Case drawn) {
        Network network = network(drawn);
        Random random = new Random(drawn.seed);
        long[] sent = {0};
        Cluster cluster =
                new Cluster(network, drawn.seed, drawn.races ? Timing.drawn(random) : Timing.USUAL, new Observer() {
                    @Override
                    public void sent(String from, String to, byte[] frame) {
                        if ((sent[0] += frame.length) > 2_000_000 && large.isEmpty()) {
                            throw new AssertionError("over 2 MB of frames");
                        }
                    }
                });
        cluster.startAll();
        cluster.runUntilQuiet();
        Set<Atom> facts = Set.of();
        for (int t = 0; t < drawn.transactions.size(); t++) {
            Set<Atom> now = facts = toggled(facts, drawn.transactions.get(t));
            long began = System.nanoTime();
            if (!(cluster.commit(
                            "source",
                            null,
                            drawn.transactions.get(t).stream()
                                    .map(fact -> edit(network, fact, now.contains(fact)))
                                    .toList())
                    instanceof Outcome.Committed)) {
                return "refused";
            } else if (drawn.races && t + 1 < drawn.transactions.size()) {
                continue;
            }
            long quietMs = cluster.runUntilQuiet();
            long tookMs = (System.nanoTime() - began) / 1_000_000;
            Textbook expected = new Textbook(facts);
            expected.chase(drawn.tgds);
            if (!large.isEmpty()) {
                System.out.printf(
                        "%d facts give %d: %d ms, %d virtual ms, %d kB sent so far%n",
                        facts.size(), expected.facts.size() - facts.size(), tookMs, quietMs, sent[0] / 1000);
            }
            if (compare(drawn, cluster, expected) instanceof String difference) {
                return difference;
            }
        }
        if (isAlsoSequential) {
            new ThirdCore(new Scene(network, cluster)).settled(0);
        }
        return "equal";
    }

    private static String compare(Case drawn, Cluster cluster, Textbook expected) {
        Map<Value, Long> nulls = new HashMap<>();
        List<Atom> shown = drawn.relations().stream()
                .flatMap(relation -> cluster.host(relation.peer()).tables().rows(relation.name()).values().stream()
                        .map(row -> new Atom(
                                relation,
                                row.stream()
                                        .map(value -> value instanceof Value.Int(long number)
                                                ? number
                                                : nulls.computeIfAbsent(value, _ -> -1L - nulls.size()))
                                        .toList())))
                .toList();
        for (Host host : cluster.hosts()) {
            if (host.engine().status().held() > 0) {
                return "held: " + host.engine().held(null, 1).getFirst().message();
            }
        }
        List<String> stopped = cluster.hosts().stream()
                .flatMap(host -> host.engine().status().stopped().stream())
                .toList();
        List<Atom> missing = new Textbook(shown).lacks(expected.facts);
        List<Atom> extra = expected.lacks(shown);
        return !extra.isEmpty()
                ? "too much: " + extra
                : !missing.isEmpty()
                        ? (stopped.isEmpty() ? "too little: " : "too little, and stopped: ") + missing
                        : stopped.isEmpty() ? null : "equal, but stopped: " + stopped;
    }

    private static Edit edit(Network network, Atom fact, boolean inserts) {
        Table table = network.peer("source").tables().get(fact.relation().name());
        List<Value> values = fact.terms().stream().<Value>map(Value.Int::new).toList();
        return inserts
                ? new Edit.Upsert(
                        table, IntStream.range(0, values.size()).boxed().collect(Collectors.toMap(c -> c, values::get)))
                : new Edit.Delete(table, values);
    }

    private static Network network(Case drawn) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings(drawn)));
        for (Relation relation : drawn.relations()) {
            files.merge("peers/" + relation.peer() + "/schema.sql", schema(relation), String::concat);
            files.putIfAbsent(
                    "peers/" + relation.peer() + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\""
                            .formatted(27_000 + files.size(), 27_100 + files.size()));
        }
        return NetworkReader.read(files);
    }

    private static String schema(Relation relation) {
        List<String> columns =
                IntStream.range(0, relation.width()).mapToObj(c -> "c" + c).toList();
        String key = String.join(", ", columns.subList(0, relation.key()));
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s));"
                .formatted(
                        relation.name(),
                        join(columns, column -> column + " INTEGER", ", "),
                        relation.isUnique() ? String.join(", ", columns) + "), UNIQUE (" + key : key);
    }

    private static String mappings(Case drawn) {
        Function<Atom, String> text =
                atom -> atom.relation().peer() + "." + atom.relation().name()
                        + IntStream.range(0, atom.terms().size())
                                .mapToObj(c -> "c" + c + ": "
                                        + atom.terms().get(c).toString().replace('-', 'x'))
                                .collect(Collectors.joining(", ", "(", ")"));
        return IntStream.range(0, drawn.tgds.size())
                .mapToObj(m -> "mapping m%d: %s -> %s.\n"
                        .formatted(
                                m,
                                join(drawn.tgds.get(m).body(), text, ", "),
                                join(drawn.tgds.get(m).head(), text, ", ")))
                .collect(Collectors.joining());
    }

    private static String scenario(Case drawn) {
        Set<Atom> facts = new LinkedHashSet<>();
        return join(drawn.relations(), relation -> "peer " + relation.peer() + ": " + schema(relation) + "\n", "")
                + mappings(drawn)
                + join(
                        drawn.transactions,
                        changed -> "source commits: "
                                + join(
                                        changed,
                                        fact -> (!facts.remove(fact) && facts.add(fact) ? "insert " : "delete ") + fact,
                                        "; ")
                                + "\n",
                        "");
    }

    private static <T> String join(Collection<T> items, Function<T, String> text, String between) {
        return items.stream().map(text).collect(Collectors.joining(between));
    }

    private Case shrink(Case failing, String kind) {
        Stream<Case> fewerRules = failing.tgds.stream()
                .map(gone -> new Case(without(failing.tgds, gone), failing.transactions, failing.races, failing.seed));
        Stream<Case> fewerFacts = failing.transactions.stream()
                .flatMap(List::stream)
                .distinct()
                .map(gone -> new Case(
                        failing.tgds,
                        without(
                                failing.transactions.stream()
                                        .map(changed -> without(changed, gone))
                                        .toList(),
                                List.of()),
                        failing.races,
                        failing.seed));
        for (Case smaller : Stream.concat(fewerRules, fewerFacts).toList()) {
            if (!smaller.tgds.isEmpty() && verdict(smaller).split(":")[0].equals(kind)) {
                return shrink(smaller, kind);
            }
        }
        return failing;
    }

    private static <T> List<T> without(List<T> all, T gone) {
        return all.stream().filter(one -> !one.equals(gone)).toList();
    }
}
