package org.crosswalk.core.program;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Network;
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
    public final Numbers numbers;
    public final Trusts trusts;
    public final Recursion recursion;
    public final Ways ways;
    /** No speaker changes what it says from this round on. Only recursion can need more than a few hops for each peer. */
    public final int lastRound;

    private final Findings found;
    private final Network first;
    private final Network last;

    /** Peers in one process share it. */
    public static Atlas of(Network network) {
        return network.stored().derived(Atlas.class, Atlas::new);
    }

    private Atlas(Network network) {
        found = Findings.of(network);
        first = network.editions().getFirst();
        last = network;
        numbers = found.numbers();
        trusts = new Trusts(network, numbers, found.named());
        ways = new Ways(this);
        recursion = found.recursion();
        lastRound = found.lastRound();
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

    public KeyTravel keyTravel() {
        return found.keyTravel();
    }

    /** The latest edition that drops any text, or none. */
    public Tau lastDrop() {
        return found.lastDrop();
    }

    /** Whether the definition before this edition had no mapping of that name. */
    boolean isAddedBy(Tau edition, Mapping mapping) {
        return last.editions().reversed().stream()
                .filter(each -> each.since().isBefore(edition))
                .limit(1)
                .flatMap(earlier -> earlier.mappingsOf(mapping.target()).stream())
                .noneMatch(old -> old.name().equals(mapping.name()));
    }

    /** A mapping as the first definition had it. */
    Optional<Rule> firstRule(int number) {
        return first.mappings().stream()
                .skip(number)
                .findFirst()
                .map(text -> new Rule(new Version(number, text, Tau.NONE, Tau.NONE, Tau.NEVER, Fate.IN_FORCE), this));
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
        return table < numbers.tableCount() && numbers.peersOfTables().get(table) == peer;
    }

    /** Whether a row of this table can come back by another peer's mapping that does not select its key. */
    public boolean isKeyDropped(int table) {
        return found.withDroppedKeys().get(table);
    }

    /** Null for a table whose ids have no names. */
    public @Nullable List<Integer> naming(int table) {
        return found.unknowns().naming(table);
    }

    /** Whether a column is the id of a table with a naming, or refers to one. */
    public boolean isIdOfANamedRow(String peer, Table table, int column) {
        List<Integer> id = List.of(column);
        return (table.key().equals(id) && naming(id(peer, table)) != null)
                || table.foreignKeys().stream()
                        .anyMatch(key -> key.columns().equals(id) && naming(numbers.table(peer, key.parent())) != null);
    }

    public boolean mayBeUnknown(int table, int column) {
        return found.unknowns().mayBeUnknown(table, column);
    }

    public boolean isCopiedWithinItsPeer(int table, int column) {
        return found.copiedWithin().get(table).get(column);
    }

    public boolean carries(int place, int table) {
        return found.carried().get(table).contains(place);
    }

    public boolean isCyclic(Rule rule) {
        return found.cyclicMappings().get(rule.number);
    }

    /** Whether taking back a claim of this head can be part of a dispute without end. */
    public boolean canFlip(int head) {
        return head < Target.HEADS || (found.cyclicMappings().get(head / Target.HEADS - 1) && !recursion.paces(head));
    }

    public boolean recurses() {
        return recursion.exists();
    }

    public boolean supports(int from, int to) {
        return from == to || found.supported().get(from).get(to);
    }

    /** Whether a row of one table can come to another, and so has to remember its home there. */
    public boolean leads(int from, int to) {
        return found.leads(from, to);
    }

    /** Whether a head's rows lead to other tables than under an earlier edition, of those that its matches can come from. */
    public boolean leadsElsewhere(Target target, Atlas earlier) {
        BitSet differing = differing(
                found.remembered().get(target.table), earlier.found.remembered().get(target.table));
        differing.or(differing(
                found.supported().get(target.table), earlier.found.supported().get(target.table)));
        differing(numbers.laptops(), earlier.numbers.laptops()).stream()
                .takeWhile(peer -> peer < earlier.numbers.peers().size())
                .forEach(peer -> numbers.ofPeers().get(peer).tables().values().forEach(differing::set));
        return differing.stream()
                .takeWhile(table -> table < earlier.numbers.tableCount())
                .filter(table -> leads(target.table, table) != earlier.leads(target.table, table)
                        || supports(target.table, table) != earlier.supports(target.table, table))
                .anyMatch(table -> Arrays.stream(target.rule.tables)
                        .anyMatch(read -> table == read || recursion.feeds(table, read)));
    }

    private static BitSet differing(BitSet one, BitSet other) {
        BitSet differing = new BitSet();
        differing.or(one);
        differing.xor(other);
        return differing;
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
