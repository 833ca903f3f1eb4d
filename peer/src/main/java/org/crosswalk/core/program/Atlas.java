package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** What can be told about the whole network from its definition. Tables go by their numbers in routes. It never changes. */
public final class Atlas {
    private static final Map<Network, Atlas> KNOWN =
            new com.google.common.collect.MapMaker().weakKeys().weakValues().makeMap();

    public final Numbers numbers;
    /** That of the edition before, or null. */
    final @Nullable Atlas earlier;

    private final Network network;
    private final List<String> peers;
    private final List<Table> tables;
    private final List<Peer> peerOfTable;
    private final Map<Integer, List<Integer>> namings = new HashMap<>();
    /** Columns, as {@link #column} numbers them, that can hold a placeholder which may get bound. */
    private final Set<Integer> unknowns = new HashSet<>();
    /** A place and a table to which some mapping takes it by itself. */
    private final Set<Long> carried = new HashSet<>();

    private final Set<Integer> copiedWithin = new HashSet<>();
    private final BitSet cyclicMappings = new BitSet();
    /** For each table those that anchors can carry its rows to. */
    private final BitSet[] onward;
    /** For each table those in which its rows must remember their homes. */
    private final BitSet[] remembered;
    /** For each table those whose rows can be there on account of its rows. */
    private final BitSet[] supported;

    private final BitSet ranked = new BitSet();
    private final BitSet heeded = new BitSet();
    /** Who accepts, and whose deletes. */
    private final List<List<Integer>> heededInPairs = new ArrayList<>();

    /** The origins that some peer distrusts, or has ever distrusted. */
    private final Taint suspects;

    private final BitSet[] fed;
    /** By laptop: its only neighbour. */
    private final Map<String, String> campuses = new HashMap<>();
    /** No speaker changes what it says from this round on. Only recursion can need more than a few hops for each peer. */
    public final int lastRound;

    public final Recursion recursion;

    public String peerName(int peer) {
        return peers.get(peer);
    }

    /** Peers in one process share it. */
    public static Atlas of(Network network) {
        Atlas atlas = KNOWN.get(network);
        if (atlas == null) {
            KNOWN.put(network, atlas = new Atlas(network));
        }
        return atlas;
    }

    private Atlas(Network network) {
        this.network = network;
        earlier = network.edition() == null ? null : of(network.edition().earlier());
        numbers = new Numbers(network, earlier == null ? null : earlier.numbers);
        peers = numbers.peers;
        tables = numbers.tables;
        peerOfTable = numbers.peerOfTable;

        // Placeholders outlast the text that made them.
        if (earlier != null) {
            namings.putAll(earlier.namings);
            unknowns.addAll(earlier.unknowns);
        }
        peers.stream()
                .filter(numbers::isLaptop)
                .forEach(laptop -> campuses.put(
                        laptop, numbers.linksOf(laptop).keySet().iterator().next()));
        suspects = readTrust().with(earlier == null ? Taint.NONE : earlier.suspects);
        // An ended mapping stays in the graph, since rows that it has carried can still come back.
        List<Rule> rules = IntStream.range(0, numbers.mappings.size())
                .mapToObj(m -> new Rule(m, numbers.mappings.get(m).mapping(), this))
                .toList();
        List<Target> targets =
                rules.stream().flatMap(rule -> rule.targets.stream()).toList();
        for (int known = -1; known < namings.size() + unknowns.size(); ) {
            known = namings.size() + unknowns.size();
            targets.forEach(this::findNaming);
            targets.forEach(this::findUnknowns);
            IntStream.range(0, tables.size())
                    .filter(id -> tables.get(id) != null)
                    .forEach(this::spreadUnknowns);
        }
        nameParents(targets);
        onward = closure(targets, target -> new int[] {target.rule.tables[target.anchor]});
        remembered = findRemembered(targets);
        supported = closure(
                targets,
                target -> target.rule
                        .atoms()
                        .filter(atom -> atom == target.anchor || !target.rule.isImplied[atom])
                        .mapToInt(atom -> target.rule.tables[atom])
                        .toArray());
        fed = closure(targets, target -> target.rule.tables);
        for (Target target : targets) {
            if (Arrays.stream(target.rule.tables)
                    .anyMatch(table -> table == target.table || fed[target.table].get(table))) {
                cyclicMappings.set(target.rule.number);
            }
            if (target.rule.mapping.source().equals(target.rule.mapping.target())) {
                target.said.forEach(slot -> copiedWithin.add(
                        column(target.rule.tables[target.spots[slot].atom()], target.spots[slot].column())));
            }
            target.atom.terms().stream()
                    .map(term -> term.value().slots())
                    .filter(slots -> slots.size() == 1 && target.spots[slots.getFirst()] != null)
                    .filter(_ -> numbers.mappings.get(target.rule.number).fate() == Numbers.Fate.IN_FORCE)
                    .forEach(slots ->
                            carried.add((long) target.rule.place(target.spots[slots.getFirst()]) << 32 | target.table));
        }
        recursion = new Recursion(this, targets, fed);
        boolean recurses =
                recursion.exists() || targets.stream().anyMatch(target -> target.combines && isCyclic(target.rule));
        List<Peer> counted = network.peers().values().stream()
                .filter(peer -> earlier == null || !campuses.containsKey(peer.name()))
                .toList();
        int bySize = Tau.ROUNDS_OF_A_HOP
                * (12
                        + Math.max(
                                3 * counted.size(),
                                counted.stream()
                                        .mapToInt(peer -> peer.tables().size())
                                        .sum()));
        lastRound =
                recurses ? Tau.LAST_ROUND : Math.clamp(bySize, earlier == null ? 0 : earlier.lastRound, Tau.LAST_ROUND);
    }

    public IntStream inForce() {
        return IntStream.range(0, numbers.mappings.size())
                .filter(m -> numbers.mappings.get(m).fate() == Numbers.Fate.IN_FORCE);
    }

    /** Returns the origins that somebody distrusts. */
    private Taint readTrust() {
        Set<String> distrusted = new TreeSet<>();
        for (Peer peer : network.peers().values()) {
            Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream())
                    .forEach(trust -> {
                        distrusted.addAll(trust.distrust());
                        trust.rank().keySet().stream()
                                .filter(peers::contains)
                                .forEach(name -> ranked.set(peers.indexOf(name)));
                        trust.acceptDeletes().stream().filter(peers::contains).forEach(name -> {
                            if (name.equals(campuses.get(peer.name()))
                                    || peer.name().equals(campuses.get(name))) {
                                heededInPairs.add(List.of(numbers.peer(peer.name()), numbers.peer(name)));
                            } else {
                                heeded.set(peers.indexOf(name));
                            }
                        });
                    });
        }
        kept().filter(peer -> earlier != null && earlier.ranked.get(peer)).forEach(ranked::set);
        return Taint.of(distrusted.stream().mapToInt(numbers::peer).filter(origin -> origin >= 0));
    }

    /** The mapping that invents a table's ids decides, and tables that copy those ids follow. */
    private void findNaming(Target target) {
        Table table = target.atom.table();
        if (table.key().size() != 1
                || namings.containsKey(target.table)
                || !(Atoms.term(target.atom, table.key().getFirst()) instanceof Variable(int id))) {
            return;
        }
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        List<Integer> theirs = namings.get(rule.tables[target.anchor]);
        if (!rule.bound.contains(id) && !rule.naming(id).isEmpty() && rule.owner(id) == target.atom) {
            namings.put(target.table, rule.naming(id));
        } else if (theirs != null && Rule.keyOf(anchor).contains(id)) {
            table.uniques().stream()
                    .filter(unique -> Rule.variables(target.atom, unique).equals(Rule.variables(anchor, theirs)))
                    .forEach(unique -> namings.putIfAbsent(target.table, unique));
        }
    }

    /** A placeholder parent whose id no mapping invents is named by its table's first UNIQUE rule. */
    private void nameParents(List<Target> targets) {
        BitSet invented = new BitSet();
        targets.stream()
                .filter(target -> !target.rule.bound.containsAll(Rule.keyOf(target.atom)))
                .forEach(target -> invented.set(target.table));
        BitSet[] copies = closure(targets, target -> new int[] {target.rule.tables[target.anchor]});
        ((BitSet) invented.clone()).stream().forEach(table -> invented.or(copies[table]));
        for (int id = invented.nextClearBit(0); id < tables.size(); id = invented.nextClearBit(id + 1)) {
            Table table = tables.get(id);
            if (table == null) {
                continue;
            }
            int key = table.key().getFirst();
            if (table.key().size() == 1
                    && mayBeUnknown(id, key)
                    && !Rule.isReference(table, key)
                    && !table.uniques().isEmpty()) {
                namings.putIfAbsent(id, table.uniques().getFirst());
            }
        }
    }

    private void findUnknowns(Target target) {
        Rule rule = target.rule;
        Table table = target.atom.table();
        for (int c = 0; c < table.columns().size(); c++) {
            Expression term = Atoms.term(target.atom, c);
            boolean isUnknown = term == null
                    ? table.columns().get(c).notNull() && Rule.isReference(table, c)
                    : rule.isInvented(term)
                            || (term instanceof Variable(int slot)
                                    && mayBeUnknown(
                                            rule.tables[target.spots[slot].atom()], target.spots[slot].column()));
            if (isUnknown) {
                unknowns.add(column(target.table, c));
            }
        }
    }

    /** Both ends of a foreign key are alike, and a placeholder parent's own references are unknown. */
    private void spreadUnknowns(int table) {
        Peer peer = peerOfTable.get(table);
        Table child = tables.get(table);
        boolean mayBeInvented =
                child.key().size() == 1 && mayBeUnknown(table, child.key().getFirst());
        for (Table.ForeignKey key : child.foreignKeys()) {
            for (int i = 0; i < key.columns().size(); i++) {
                List<Integer> ends = List.of(
                        column(table, key.columns().get(i)),
                        column(
                                id(peer.name(), requireNonNull(peer.tables().get(key.parent()))),
                                key.parentColumns().get(i)));
                if (!Collections.disjoint(unknowns, ends)
                        || (mayBeInvented
                                && child.columns().get(key.columns().get(i)).notNull())) {
                    unknowns.addAll(ends);
                }
            }
        }
    }

    private static int column(int table, int column) {
        return Places.of(table, column);
    }

    BitSet[] closure(List<Target> targets, Function<Target, int[]> sources) {
        BitSet[] reached = new BitSet[tables.size()];
        Arrays.setAll(reached, _ -> new BitSet());
        targets.forEach(
                target -> Arrays.stream(sources.apply(target)).forEach(source -> reached[source].set(target.table)));
        for (int via = 0; via < reached.length; via++) {
            for (BitSet from : reached) {
                if (from.get(via)) {
                    from.or(reached[via]);
                }
            }
        }
        return reached;
    }

    /**
     * A row remembers its homes where it can come to. A child that brings a parent under an invented id remembers that parent's, and
     * a parent remembers those of its own kind that its children will need.
     */
    private BitSet[] findRemembered(List<Target> targets) {
        BitSet[] needed = Arrays.stream(onward).map(BitSet::clone).toArray(BitSet[]::new);
        BitSet[] copies = closure(
                targets.stream()
                        .filter(target -> !target.gathers && !target.combines)
                        .toList(),
                target -> new int[] {target.rule.tables[target.anchor]});
        BitSet[] originals = new BitSet[needed.length];
        Arrays.setAll(originals, _ -> new BitSet());
        IntStream.range(0, copies.length)
                .forEach(original -> copies[original].stream().forEach(copy -> originals[copy].set(original)));
        for (int known = -1, count = 0;
                known < count;
                count = Arrays.stream(needed).mapToInt(BitSet::cardinality).sum()) {
            known = count;
            for (Target target : targets) {
                int[] read = target.rule.tables;
                needed[read[target.anchor]].or(needed[target.table]);
                for (int atom = 0; atom < read.length; atom++) {
                    if (target.roles[atom] == Target.Role.OTHER
                            && !target.combines
                            && namings.containsKey(target.table)) {
                        // Not the child's other parents: a course would name a student's home, and no two of its exams
                        // would say the same.
                        if (target.isChild(atom)) {
                            needed[read[atom]].set(target.table);
                        }
                    } else if (atom != target.anchor && !target.isGuard[atom]) {
                        BitSet ofItsKind = (BitSet) originals[read[atom]].clone();
                        ofItsKind.and(needed[target.table]);
                        needed[read[atom]].or(ofItsKind);
                    }
                }
            }
        }
        return needed;
    }

    /** Whether each column of the anchor's key, or the name of the row that it leads to, stands as it is in the head. */
    static boolean passesKeyOn(Target target) {
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        return anchor.table().key().stream()
                .map(column -> Atoms.term(anchor, column))
                .allMatch(term -> term != null
                        && (isSelected(rule, term)
                                || rule.body.stream()
                                        .anyMatch(parent -> parent.table().key().size() == 1
                                                && term.equals(Atoms.term(
                                                        parent,
                                                        parent.table().key().getFirst()))
                                                && parent.table().uniques().stream()
                                                        .anyMatch(unique -> unique.stream()
                                                                .allMatch(c ->
                                                                        isSelected(rule, Atoms.term(parent, c)))))));
    }

    public static boolean isSelected(Rule rule, @Nullable Expression read) {
        return read instanceof Literal
                || rule.mapping.head().stream()
                        .flatMap(atom -> atom.terms().stream())
                        .anyMatch(term -> term.value().equals(read));
    }

    public int id(String peer, Table table) {
        return numbers.table(peer, table.name());
    }

    public int idOfBindings(int peer) {
        return numbers.table(peers.get(peer), "");
    }

    /** Null for a table whose ids have no names. */
    public @Nullable List<Integer> naming(int table) {
        return namings.get(table);
    }

    public boolean mayBeUnknown(int table, int column) {
        return unknowns.contains(column(table, column));
    }

    public boolean isCopiedWithinItsPeer(int table, int column) {
        return copiedWithin.contains(column(table, column));
    }

    public boolean carries(int place, int table) {
        return carried.contains((long) place << 32 | table);
    }

    public boolean isCyclic(Rule rule) {
        return cyclicMappings.get(rule.number);
    }

    /** Whether taking back a claim of this head can be part of a dispute without end. */
    public boolean canFlip(int head) {
        return head < Target.HEADS || (cyclicMappings.get(head / Target.HEADS - 1) && !recursion.paces(head));
    }

    public boolean recurses() {
        return recursion.exists();
    }

    /** Whether a row of one table can come to another, and so has to remember its home there. Only its campus remembers one on a laptop. */
    public boolean leads(int from, int to) {
        return to >= tables.size()
                ? to != Places.NO_TABLE
                : remembered[from].get(to) && (!isOfLaptop(to) || isBeside(from, to));
    }

    private boolean isOfLaptop(int table) {
        return campuses.containsKey(peerOfTable.get(table).name());
    }

    private boolean isBeside(int table, int ofLaptop) {
        return peerOfTable.get(table) == peerOfTable.get(ofLaptop)
                || peerOfTable
                        .get(table)
                        .name()
                        .equals(campuses.get(peerOfTable.get(ofLaptop).name()));
    }

    /** Whether a head passes on other homes than in the edition before. New tables do not count. */
    public boolean leadsElsewhere(Target target) {
        Atlas before = requireNonNull(earlier);
        return IntStream.range(0, before.tables.size())
                .anyMatch(home -> leads(target.table, home) != before.leads(target.table, home)
                        && Arrays.stream(target.rule.tables).anyMatch(read -> home == read || fed[home].get(read)));
    }

    public boolean knows(int table) {
        return table < tables.size() || table == Places.NO_TABLE;
    }

    /** All that one peer's rules need to know of the others' trust, and the bound on rounds. */
    public Object trustOfAll(int peer) {
        return List.of(lastRound, ranked, heededAt(peer), suspects);
    }

    /** The origins whose deletes a peer passes on. What a laptop and its campus accept of each other is nobody else's concern. */
    public BitSet heededAt(int peer) {
        BitSet all = (BitSet) heeded.clone();
        heededInPairs.stream().filter(pair -> pair.contains(peer)).forEach(pair -> all.set(pair.getLast()));
        return all;
    }

    public boolean supports(int from, int to) {
        return from == to || supported[from].get(to);
    }

    public Taint suspects() {
        return suspects;
    }

    /** The origins whose entries a table refuses. Its trust in a retired peer whose rows stay is as it was. */
    public Taint distrustedBy(int table) {
        return Taint.of(suspects.origins()
                .filter(origin -> peerOfTable
                                .get(table)
                                .trust()
                                .distrusts(tables.get(table).name(), peers.get(origin))
                        || (earlier != null
                                && table < earlier.tables.size()
                                && numbers.fate(origin) == Numbers.Fate.KEPT
                                && earlier.distrustedBy(table).has(origin))));
    }

    /** The retired peers whose rows stay. No trust can name them any more, so it stays as it was. */
    public IntStream kept() {
        return IntStream.range(0, peers.size()).filter(peer -> numbers.fate(peer) == Numbers.Fate.KEPT);
    }

    public Taint taint(int origin) {
        return suspects.has(origin) ? Taint.of(IntStream.of(origin)) : Taint.NONE;
    }

    /** Whether this table is the origin's, and accepts the deletes of that peer. */
    public boolean acceptsDeletes(int table, int origin, int by) {
        return table < tables.size()
                && peerOfTable.get(table) instanceof Peer peer
                && peer.name().equals(numbers.name(origin))
                && network.peers().containsKey(peer.name())
                && peer.trust().acceptsDeletes(tables.get(table).name(), peers.get(by));
    }

    public boolean isRanked(int origin) {
        return ranked.get(origin);
    }

    /** The names of the mappings between the tables of a route. */
    public List<String> mappingsOn(IntPredicate isOnRoute) {
        return network.mappings().stream()
                .filter(mapping -> mapping.body().stream()
                                .anyMatch(atom -> isOnRoute.test(id(mapping.source(), atom.table())))
                        && mapping.head().stream().anyMatch(atom -> isOnRoute.test(id(mapping.target(), atom.table()))))
                .map(Mapping::name)
                .toList();
    }
}
