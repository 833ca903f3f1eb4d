package org.crosswalk.meaning;

import java.util.*;
import java.util.stream.IntStream;
import org.crosswalk.network.*;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/** One peer's program: its kinds of item, and the rules between them. */
public final class Plan {
    static final int HEADS = 64;
    /** The head of the claims that say for which subjects a guard is open. */
    public static final int SCOUT = 0;

    public final Network network;
    public final List<String> peers;
    public final int self;
    public final List<Rel> rels = new ArrayList<>();
    public final Rel openGuards;
    private final Map<String, Integer> firstTable = new HashMap<>();
    private final Map<String, Rel> byName = new HashMap<>();
    private final Map<String, Shape> shapes = new LinkedHashMap<>();
    private final long tagKey;
    private final Head[][] heads;
    private final Rel[][] landings;

    public Plan(Network network, String name, byte[] networkKey) {
        tagKey = Rel.hash(networkKey);
        this.network = network;
        peers = List.copyOf(network.peers().keySet());
        self = peer(name);
        heads = new Head[network.mappings().size()][];
        landings = new Rel[heads.length][];
        int tables = 0;
        for (Peer peer : network.peers().values()) {
            firstTable.put(peer.name(), tables);
            tables += peer.tables().size();
        }
        for (Table table : network.peer(name).tables().values()) {
            trust(add(table.name(), id(name, table), table, table.key(), table.columns().size()), table);
        }
        openGuards = add("$open", -1, null, List.of(0), 1);
        Set<String> made = new HashSet<>();
        for (int m = 0; m < heads.length; m++) {
            Mapping mapping = network.mappings().get(m);
            if (mapping.target().equals(name)) {
                landings[m] = Arrays.stream(heads(m)).map(head -> land(head, made)).toArray(Rel[]::new);
            }
            if (mapping.source().equals(name)) {
                for (Head head : heads(m)) {
                    Rule rule = new Rule.Mapped(head, reads(head.body));
                    rule.target = peer(mapping.target());
                    rule.landing = rule.target == self ? landing(head.id) : null;
                    Shape.add(rule, shapes);
                }
                scout(heads(m)[0].guard, peer(mapping.target()), made);
            }
        }
        shapes.values().forEach(shape -> shape.plan(self));
    }

    public int peer(String name) {
        return Collections.binarySearch(peers, name);
    }

    /** The id by which clients know a transaction. */
    public String name(long stamp) {
        return peers.get(Tau.origin(stamp)) + ":" + Tau.clock(stamp);
    }

    /** Stands for a value in scouts and notices. It is never 0. */
    public int tag(Value value) {
        return (int) Rel.hash(new org.crosswalk.store.Encoder().fixed64(tagKey).value(value).toBytes()) | 1;
    }

    public Rel rel(String table) {
        return byName.get(table);
    }

    public Rel landing(int head) {
        return head == SCOUT ? openGuards : landings[head / HEADS - 1][head % HEADS];
    }

    Head head(int id) {
        return heads(id / HEADS - 1)[id % HEADS];
    }

    Head[] heads(int m) {
        if (heads[m] == null) {
            Mapping mapping = network.mappings().get(m);
            Head[] all = new Head[mapping.head().size()];
            Arrays.setAll(all, h -> new Head((m + 1) * HEADS + h, mapping, mapping.head().get(h), id(mapping.target(), mapping.head().get(h).table())));
            Head main = Arrays.stream(all).filter(head -> !head.gathered).max(Comparator.comparingInt(head -> head.body.size())).orElse(null);
            Arrays.stream(all).forEach(head -> head.main = main);
            heads[m] = all;
        }
        return heads[m];
    }

    void forgetOthersHeads() {
        Arrays.fill(heads, null);
    }

    int id(String peer, Table table) {
        return firstTable.get(peer) + new ArrayList<>(network.peer(peer).tables().keySet()).indexOf(table.name());
    }

    private Rel add(String name, int id, Table table, List<Integer> key, int width) {
        rels.add(new Rel(rels.size(), id, table, Rel.ints(key), width));
        byName.put(name, rels.getLast());
        return rels.getLast();
    }

    private void trust(Rel rel, Table table) {
        Trust trust = network.peer(peers.get(self)).trust();
        int[] ranks = peers.stream().mapToInt(peer -> trust.rank(table.name(), peer)).toArray();
        BitSet distrusted = new BitSet();
        IntStream.range(0, ranks.length).filter(p -> trust.distrusts(table.name(), peers.get(p))).forEach(distrusted::set);
        rel.ranks = Arrays.stream(ranks).anyMatch(rank -> rank != 0) ? ranks : null;
        rel.distrusted = distrusted.isEmpty() ? null : distrusted;
    }

    private List<Rule.Read> reads(List<Atom> atoms) {
        return atoms.stream().map(atom -> new Rule.Read(rel(atom.table().name()), atom.terms(), false)).toList();
    }

    private void local(Rule rule, List<Rule.Read> reads, Rel landing, int salt) {
        rule.reads = reads;
        rule.target = self;
        rule.landing = landing;
        rule.salt = salt;
        Shape.add(rule, shapes);
    }

    private void scout(Head.Guard guard, int target, Set<String> made) {
        if (guard != null && target != self && made.add(target + guard.atoms().getFirst().table().name() + guard.constant())) {
            Term subject = guard.atoms().getLast().terms().get(guard.atoms().size() - 1);
            Rule rule = new Rule.Scout(this, guard.atoms().size() - 1, subject.column());
            rule.reads = reads(guard.atoms());
            rule.target = target;
            Shape.add(rule, shapes);
        }
    }

    /** Where a head's claims land: in its table, or if it has names in a hidden one, from which a rule places them. */
    private Rel land(Head head, Set<String> made) {
        Table table = head.atom.table();
        Rel target = rel(table.name());
        for (Table.ForeignKey reference : table.foreignKeys()) {
            int column = reference.columns().getFirst();
            Rel parent = rel(reference.parent());
            var term = Head.term(head.atom, column);
            boolean isUnknown = term == null ? table.columns().get(column).notNull() : !head.bound.containsAll(term.slots())
                    && head.mapping.head().stream().noneMatch(other -> other.table().name().equals(reference.parent()));
            if (reference.columns().size() == 1 && isUnknown
                    && parent != target && reference.parentColumns().equals(parent.table.key()) && made.add(table.name() + " " + column)) {
                local(new Rule.Parent(column), List.of(new Rule.Read(target, List.of(), false)), parent, -2 - column);
            }
        }
        if (head.names.isEmpty()) {
            return target;
        }
        String signature = "$" + table.name() + head.names.stream().map(n -> n.table().name() + n.unique() + n.arguments() + n.column()).toList();
        if (rel(signature) == null) {
            Rel landing = add(signature, target.id, null, head.key, head.terms.size());
            landing.isLanding = true;
            trust(landing, table);
            Set<Term> given = new LinkedHashSet<>();
            List<Rule.Read> reads = new ArrayList<>();
            for (Head.Name name : head.names) {
                List<Term> terms = new ArrayList<>();
                for (int argument : name.arguments()) {
                    terms.add(new Term(terms.size(), new Variable(argument)));
                    if (head.nameOf(argument) == null) {
                        given.add(new Term(argument, new Variable(argument)));
                    }
                }
                terms.add(new Term(terms.size(), new Variable(name.column())));
                reads.add(new Rule.Read(directory(name), terms, true));
            }
            reads.addFirst(new Rule.Read(landing, List.copyOf(given), false));
            local(new Rule.Place(head.names), reads, target, -1);
        }
        return rel(signature);
    }

    private Rel directory(Head.Name name) {
        String signature = "$directory " + name.table().name() + name.unique();
        if (rel(signature) == null) {
            Rel of = rel(name.table().name());
            Rel directory = add(signature, of.id, null, IntStream.range(0, name.unique().size()).boxed().toList(), name.unique().size() + 1);
            local(new Rule.Offer(name.unique()), List.of(new Rule.Read(of, List.of(), false)), directory, -1);
        }
        return rel(signature);
    }
}
