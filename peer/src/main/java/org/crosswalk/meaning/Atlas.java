package org.crosswalk.meaning;

import java.lang.ref.WeakReference;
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

/** What can be told about the whole network from its definition. Tables go by their numbers in routes. It never changes. */
public final class Atlas {
    private static WeakReference<Atlas> last = new WeakReference<>(null);

    private final Network network;
    private final List<String> peers;
    private final List<Table> tables = new ArrayList<>();
    private final List<Peer> peerOfTable = new ArrayList<>();
    private final Map<String, Integer> firstTable = new HashMap<>();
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
    /** Tables with a mapping that does not pass on the values of their key. */
    private final BitSet dropKeys = new BitSet();

    private final BitSet ranked = new BitSet();
    private final BitSet heeded = new BitSet();
    private final long[] taints;
    /** No speaker changes what it says from this round on. Only recursion can need more than a few hops for each peer. */
    final int lastRound;

    final Recursion recursion;

    /** Peers in one process share it. */
    static Atlas of(Network network) {
        Atlas atlas = last.get();
        if (atlas == null || atlas.network != network) {
            last = new WeakReference<>(atlas = new Atlas(network));
        }
        return atlas;
    }

    private Atlas(Network network) {
        this.network = network;
        peers = List.copyOf(network.peers().keySet());
        taints = new long[peers.size()];
        for (Peer peer : network.peers().values()) {
            firstTable.put(peer.name(), tables.size());
            tables.addAll(peer.tables().values());
            peerOfTable.addAll(Collections.nCopies(peer.tables().size(), peer));
        }
        readTrust();
        List<Rule> rules = IntStream.range(0, network.mappings().size()).mapToObj(m -> new Rule(m, network.mappings().get(m), this)).toList();
        List<Target> targets = rules.stream().flatMap(rule -> rule.targets.stream()).toList();
        for (int known = -1; known < namings.size() + unknowns.size(); ) {
            known = namings.size() + unknowns.size();
            targets.forEach(this::findNaming);
            targets.forEach(this::findUnknowns);
            IntStream.range(0, tables.size()).forEach(this::spreadUnknowns);
        }
        nameParents(targets);
        onward = closure(targets, target -> new int[] {target.rule.tables[target.anchor]});
        remembered = findRemembered(targets);
        supported = closure(targets, target -> target.rule.atoms().filter(atom -> atom == target.anchor || !target.rule.isImplied[atom])
                .mapToInt(atom -> target.rule.tables[atom]).toArray());
        BitSet[] fed = closure(targets, target -> target.rule.tables);
        for (Target target : targets) {
            if (Arrays.stream(target.rule.tables).anyMatch(table -> table == target.table || fed[target.table].get(table))) {
                cyclicMappings.set(target.rule.number);
            }
            if (target.rule.mapping.source().equals(target.rule.mapping.target())) {
                target.said.forEach(slot -> copiedWithin.add(column(target.rule.tables[target.spots[slot].atom()], target.spots[slot].column())));
            }
            if (!passesKeyOn(target)) {
                dropKeys.set(target.rule.tables[target.anchor]);
            }
            target.atom.terms().stream().map(term -> term.value().slots()).filter(slots -> slots.size() == 1 && target.spots[slots.getFirst()] != null)
                    .forEach(slots -> carried.add((long) target.rule.place(target.spots[slots.getFirst()]) << 32 | target.table));
        }
        recursion = new Recursion(this, targets, fed);
        boolean recurses = recursion.exists() || targets.stream().anyMatch(target -> target.combines && isCyclic(target.rule));
        lastRound = recurses ? Tau.LAST_ROUND : Math.min(Tau.LAST_ROUND, Tau.ROUNDS_OF_A_HOP * (12 + Math.max(3 * peers.size(), tables.size())));
    }

    private void readTrust() {
        Set<String> distrusted = new TreeSet<>();
        for (Peer peer : network.peers().values()) {
            Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream()).forEach(trust -> {
                distrusted.addAll(trust.distrust());
                trust.rank().keySet().stream().filter(peers::contains).forEach(name -> ranked.set(peers.indexOf(name)));
                trust.acceptDeletes().stream().filter(peers::contains).forEach(name -> heeded.set(peers.indexOf(name)));
            });
        }
        distrusted.retainAll(peers);
        if (distrusted.size() > Long.SIZE) {
            throw new IllegalArgumentException("at most 64 peers can be distrusted");
        }
        int bit = 0;
        for (String name : distrusted) {
            taints[peers.indexOf(name)] = 1L << bit++;
        }
    }

    /** The mapping that invents a table's ids decides, and tables that copy those ids follow. */
    private void findNaming(Target target) {
        Table table = target.atom.table();
        if (table.key().size() != 1 || namings.containsKey(target.table) || !(Head.term(target.atom, table.key().getFirst()) instanceof Variable(int id))) {
            return;
        }
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        List<Integer> theirs = namings.get(rule.tables[target.anchor]);
        if (!rule.bound.contains(id) && !rule.naming(id).isEmpty() && rule.owner(id) == target.atom) {
            namings.put(target.table, rule.naming(id));
        } else if (theirs != null && Rule.keyOf(anchor).contains(id)) {
            table.uniques().stream().filter(unique -> Rule.variables(target.atom, unique).equals(Rule.variables(anchor, theirs)))
                    .forEach(unique -> namings.putIfAbsent(target.table, unique));
        }
    }

    /** A placeholder parent whose id no mapping invents is named by its table's first UNIQUE rule. */
    private void nameParents(List<Target> targets) {
        BitSet invented = new BitSet();
        targets.stream().filter(target -> !target.rule.bound.containsAll(Rule.keyOf(target.atom))).forEach(target -> invented.set(target.table));
        BitSet[] copies = closure(targets, target -> new int[] {target.rule.tables[target.anchor]});
        ((BitSet) invented.clone()).stream().forEach(table -> invented.or(copies[table]));
        for (int id = invented.nextClearBit(0); id < tables.size(); id = invented.nextClearBit(id + 1)) {
            Table table = tables.get(id);
            int key = table.key().getFirst();
            if (table.key().size() == 1 && mayBeUnknown(id, key) && !Rule.isReference(table, key) && !table.uniques().isEmpty()) {
                namings.putIfAbsent(id, table.uniques().getFirst());
            }
        }
    }

    private void findUnknowns(Target target) {
        Rule rule = target.rule;
        Table table = target.atom.table();
        for (int c = 0; c < table.columns().size(); c++) {
            Expression term = Head.term(target.atom, c);
            boolean isUnknown = term == null ? table.columns().get(c).notNull() && Rule.isReference(table, c)
                    : rule.isInvented(term) || term instanceof Variable(int slot) && mayBeUnknown(rule.tables[target.spots[slot].atom()], target.spots[slot].column());
            if (isUnknown) {
                unknowns.add(column(target.table, c));
            }
        }
    }

    /** Both ends of a foreign key are alike, and a placeholder parent's own references are unknown. */
    private void spreadUnknowns(int table) {
        Peer peer = peerOfTable.get(table);
        Table child = tables.get(table);
        boolean mayBeInvented = child.key().size() == 1 && mayBeUnknown(table, child.key().getFirst());
        for (Table.ForeignKey key : child.foreignKeys()) {
            for (int i = 0; i < key.columns().size(); i++) {
                List<Integer> ends = List.of(column(table, key.columns().get(i)), column(id(peer.name(), peer.tables().get(key.parent())), key.parentColumns().get(i)));
                if (!Collections.disjoint(unknowns, ends) || mayBeInvented && child.columns().get(key.columns().get(i)).notNull()) {
                    unknowns.addAll(ends);
                }
            }
        }
    }

    private static int column(int table, int column) {
        return Route.place(table, column);
    }

    BitSet[] closure(List<Target> targets, Function<Target, int[]> sources) {
        BitSet[] reached = new BitSet[tables.size()];
        Arrays.setAll(reached, _ -> new BitSet());
        targets.forEach(target -> Arrays.stream(sources.apply(target)).forEach(source -> reached[source].set(target.table)));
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
        BitSet[] copies = closure(targets.stream().filter(target -> !target.gathers && !target.combines).toList(), target -> new int[] {target.rule.tables[target.anchor]});
        BitSet[] originals = new BitSet[needed.length];
        Arrays.setAll(originals, _ -> new BitSet());
        IntStream.range(0, copies.length).forEach(original -> copies[original].stream().forEach(copy -> originals[copy].set(original)));
        for (int known = -1, count = 0; known < count; count = Arrays.stream(needed).mapToInt(BitSet::cardinality).sum()) {
            known = count;
            for (Target target : targets) {
                int[] read = target.rule.tables;
                needed[read[target.anchor]].or(needed[target.table]);
                for (int atom = 0; atom < read.length; atom++) {
                    if (target.roles[atom] == Target.Role.OTHER && !target.combines && namings.containsKey(target.table)) {
                        // Not the child's other parents: a course would name a student's home, and no two of its exams would say the same.
                        if (target.isChild(atom) || Boolean.getBoolean("crosswalk.allHomes")) {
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
    private static boolean passesKeyOn(Target target) {
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        return anchor.table().key().stream().map(column -> Head.term(anchor, column)).allMatch(term -> term != null && (isSelected(rule, term)
                || rule.body.stream().anyMatch(parent -> parent.table().key().size() == 1 && term.equals(Head.term(parent, parent.table().key().getFirst()))
                        && parent.table().uniques().stream().anyMatch(unique -> unique.stream().allMatch(c -> isSelected(rule, Head.term(parent, c)))))));
    }

    static boolean isSelected(Rule rule, Expression read) {
        return read instanceof Literal || rule.mapping.head().stream().flatMap(atom -> atom.terms().stream()).anyMatch(term -> term.value().equals(read));
    }

    int id(String peer, Table table) {
        int id = firstTable.get(peer);
        while (!tables.get(id).name().equals(table.name())) {
            id++;
        }
        return id;
    }

    int idOfBindings(int peer) {
        return tables.size() + peer;
    }

    /** Null for a table whose ids have no names. */
    List<Integer> naming(int table) {
        return namings.get(table);
    }

    boolean mayBeUnknown(int table, int column) {
        return unknowns.contains(column(table, column));
    }

    boolean isCopiedWithinItsPeer(int table, int column) {
        return copiedWithin.contains(column(table, column));
    }

    boolean carries(int place, int table) {
        return carried.contains((long) place << 32 | table);
    }

    boolean isCyclic(Rule rule) {
        return cyclicMappings.get(rule.number);
    }

    /** Whether taking back a claim of this head can be part of a dispute without end. */
    boolean canFlip(int head) {
        return head == Plan.SCOUT || cyclicMappings.get(head / Plan.HEADS - 1) && !recursion.paces(head);
    }

    public boolean recurses() {
        return recursion.exists();
    }

    /** Whether a row of one table can come to another, and so has to remember its home there. */
    boolean leads(int from, int to) {
        return remembered[from].get(to);
    }

    boolean supports(int from, int to) {
        return from == to || supported[from].get(to);
    }

    /** Whether all who get a row from this table also get the values of its key. */
    boolean keepsKeys(int table) {
        return !dropKeys.get(table) && !onward[table].intersects(dropKeys);
    }

    long distrustedBy(int table) {
        return IntStream.range(0, taints.length).filter(origin -> taints[origin] != 0 && peerOfTable.get(table).trust().distrusts(tables.get(table).name(), peers.get(origin)))
                .mapToLong(this::taint).sum();
    }

    public long taint(int origin) {
        return taints[origin];
    }

    /** Whether anybody accepts the deletes of this transaction's origin. */
    boolean isHeeded(long stamp) {
        return heeded.get(Tau.origin(stamp));
    }

    /** Whether the peer that entered this value accepts that it is deleted by the other. */
    public boolean isErasable(Cell cell, int by) {
        Peer origin = network.peer(peers.get(Tau.origin(cell.author())));
        return heeded.get(by) && cell.kind() != Cell.Kind.NULL && cell.route().tables()
                .anyMatch(table -> table < tables.size() && peerOfTable.get(table) == origin && origin.trust().acceptsDeletes(tables.get(table).name(), peers.get(by)));
    }

    /** The names of the mappings between the tables of a route. */
    public List<String> mappingsOn(Route route) {
        return network.mappings().stream().filter(mapping -> mapping.body().stream().anyMatch(atom -> route.touches(id(mapping.source(), atom.table())))
                && mapping.head().stream().anyMatch(atom -> route.touches(id(mapping.target(), atom.table())))).map(Mapping::name).toList();
    }

    /** The best value of each class that some peer's trust tells apart. With no trust settings, that is the winner alone. */
    List<Cell> front(List<Cell> cells) {
        List<Cell> front = new ArrayList<>(2);
        for (Cell cell : cells) {
            boolean isNew = front.isEmpty() || cell.kind() != Cell.Kind.NULL;
            for (Cell better : front) {
                isNew &= better.taint() != cell.taint() || classOf(better) != classOf(cell);
            }
            if (isNew) {
                front.add(cell);
            }
        }
        return front;
    }

    private int classOf(Cell cell) {
        return ranked.get(Tau.origin(cell.author())) ? Tau.origin(cell.author()) : -1;
    }
}
