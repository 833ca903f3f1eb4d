package org.crosswalk.core.program;

import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * What can be told about the whole network from its editions. It holds for all transactions, however old, so a peer needs only the latest.
 * Tables go by their numbers in routes. It never changes.
 */
public final class Atlas {
    private static final Map<Network, Atlas> KNOWN =
            new MapMaker().weakKeys().weakValues().makeMap();

    /** Hops that any network is allowed, beside those for its size. */
    private static final int SPARE_HOPS = 12;

    private static final int HOPS_FOR_A_PEER = 3;

    public final Numbers numbers;
    public final Trusts trusts;
    public final Recursion recursion;
    public final Ways ways;
    /** No speaker changes what it says from this round on. Only recursion can need more than a few hops for each peer. */
    public final int lastRound;

    private final Unknowns unknowns;
    private final Homes homes;
    /** For each table those whose rows can be there on account of its rows. */
    private final BitSet[] supported;
    /** For each table those that any mapping which reads it leads to. */
    private final BitSet[] fed;

    private final BitSet cyclicMappings = new BitSet();
    private final BitSet withDroppedKeys = new BitSet();
    /** A place and a table to which some mapping takes it by itself. */
    private final Set<Long> carried = new HashSet<>();
    /** The places that a mapping copies within their peer. */
    private final Set<Integer> copiedWithin = new HashSet<>();

    /** Peers in one process share it. */
    public static Atlas of(Network network) {
        Atlas atlas = KNOWN.get(network);
        if (atlas == null) {
            atlas = new Atlas(network.stored());
            KNOWN.put(network, atlas);
        }
        return atlas;
    }

    private Atlas(Network network) {
        numbers = new Numbers(network);
        trusts = new Trusts(network, numbers);
        List<Target> ever = numbers.versions().stream()
                .flatMap(version -> new Rule(version, this).targets.stream())
                .toList();
        // Placeholders outlast the text that made them, since own rows may refer to them.
        unknowns = new Unknowns(numbers, ever);
        ways = Ways.unbroken(this);
        List<Target> targets = ever.stream().filter(this::isInGraph).toList();
        homes = new Homes(numbers, unknowns, targets);
        supported = Closures.of(
                numbers.tableCount(),
                targets,
                target -> target.rule
                        .atoms()
                        .filter(atom -> atom == target.anchor || !target.rule.isImplied[atom])
                        .mapToInt(atom -> target.rule.tables[atom])
                        .toArray());
        fed = Closures.of(numbers.tableCount(), targets, target -> target.rule.tables);
        targets.forEach(this::noteFlows);
        recursion = new Recursion(targets, fed);
        boolean isOpenEnded =
                recursion.exists() || targets.stream().anyMatch(target -> target.combines && isCyclic(target.rule));
        lastRound = isOpenEnded ? Tau.LAST_ROUND : Math.min(Tau.LAST_ROUND, Tau.ROUNDS_OF_A_HOP * hops(network));
    }

    /** A dropped mapping stays in the graph with its last text, so that dropping it changes no other peer's rules. */
    private boolean isInGraph(Target target) {
        return target.rule.version.fate() != Fate.DROPPED
                || target.rule.mapping.equals(numbers.mappings().get(target.rule.number));
    }

    private void noteFlows(Target target) {
        Rule rule = target.rule;
        if (Arrays.stream(rule.tables).anyMatch(table -> table == target.table || fed[target.table].get(table))) {
            cyclicMappings.set(rule.number);
        }
        if (!passesKeyOn(target)) {
            IntStream.range(0, numbers.tableCount())
                    .filter(home ->
                            Arrays.stream(rule.tables).anyMatch(fed[home]::get) && homes.leads(target.table, home))
                    .filter(home -> !numbers.peerOfTable(home).name().equals(rule.mapping.source()))
                    .forEach(withDroppedKeys::set);
        }
        if (rule.mapping.source().equals(rule.mapping.target())) {
            target.said.forEach(slot ->
                    copiedWithin.add(Places.of(rule.tables[target.spots[slot].atom()], target.spots[slot].column())));
        }
        if (rule.version.fate() != Fate.DROPPED) {
            target.atom.terms().stream()
                    .map(term -> term.value().slots())
                    .filter(slots -> slots.size() == 1 && target.spots[slots.getFirst()] != null)
                    .forEach(slots -> carried.add(pair(rule.place(target.spots[slots.getFirst()]), target.table)));
        }
    }

    private static long pair(int place, int table) {
        return (long) place << Integer.SIZE | table;
    }

    /** The most that any edition needs. A laptop that is added later does not count, since it concerns only its campus. */
    private int hops(Network network) {
        int most = 0;
        for (Network edition : network.editions()) {
            Collection<Peer> counted = edition.peers().values().stream()
                    .filter(peer -> edition.edition() == null || !numbers.isLaptop(peer.name()))
                    .toList();
            int tables = counted.stream().mapToInt(peer -> peer.tables().size()).sum();
            most = Math.max(most, Math.max(HOPS_FOR_A_PEER * counted.size(), tables));
        }
        return SPARE_HOPS + most;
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

    /** A mapping as the first definition had it. */
    Optional<Rule> firstRule(int number) {
        return numbers.first(number).map(version -> new Rule(version, this));
    }

    public String peerName(int peer) {
        return numbers.name(peer);
    }

    public int id(String peer, Table table) {
        return numbers.table(peer, table.name());
    }

    public int idOfBindings(int peer) {
        return numbers.bindingsOf(numbers.name(peer));
    }

    /** False for a table of a later edition. */
    public boolean knows(int table) {
        return table < numbers.tableCount() || table == Places.NO_TABLE;
    }

    public boolean isTableOf(int peer, int table) {
        return table < numbers.tableCount() && numbers.peerOfTable(table).name().equals(numbers.name(peer));
    }

    /** Whether a row of this table can come back by another peer's mapping that does not select its key. */
    public boolean isKeyDropped(int table) {
        return withDroppedKeys.get(table);
    }

    /** Null for a table whose ids have no names. */
    public @Nullable List<Integer> naming(int table) {
        return unknowns.naming(table);
    }

    public boolean mayBeUnknown(int table, int column) {
        return unknowns.mayBeUnknown(table, column);
    }

    public boolean isCopiedWithinItsPeer(int table, int column) {
        return copiedWithin.contains(Places.of(table, column));
    }

    public boolean carries(int place, int table) {
        return carried.contains(pair(place, table));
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

    public boolean supports(int from, int to) {
        return from == to || supported[from].get(to);
    }

    /** Whether a row of one table can come to another, and so has to remember its home there. */
    public boolean leads(int from, int to) {
        return homes.leads(from, to);
    }

    /** Whether a head's rows lead to other tables than under an earlier edition, of those that its matches can come from. */
    public boolean leadsElsewhere(Target target, Atlas earlier) {
        return IntStream.range(0, earlier.numbers.tableCount())
                .filter(table -> leads(target.table, table) != earlier.leads(target.table, table)
                        || supports(target.table, table) != earlier.supports(target.table, table))
                .anyMatch(table ->
                        Arrays.stream(target.rule.tables).anyMatch(read -> table == read || fed[table].get(read)));
    }

    public Taint suspects() {
        return trusts.suspects();
    }

    /** The origins whose entries a table refuses. */
    public Taint distrustedBy(int table) {
        return trusts.distrustedBy(table);
    }

    public Taint taint(int origin) {
        return trusts.suspects().has(origin) ? Taint.of(IntStream.of(origin)) : Taint.NONE;
    }

    /** Whether this table is the origin's, and accepts the deletes of that peer. */
    public boolean acceptsDeletes(int table, int origin, int by) {
        return trusts.acceptsDeletes(table, origin, by);
    }

    public boolean isRanked(int origin) {
        return trusts.isRanked(origin);
    }
}
