package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.*;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Value;

/** One peer's program: its kinds of item, and the rules between them. */
public final class Plan {
    static final int HEADS = 64;
    /** The head of the claims that say for which subjects a guard is open. */
    public static final int SCOUT = 0;
    /** In place of a head: the claims of {@link Unknowns} and of {@link Revival}. */
    static final int UNKNOWN_PARENT = 1;
    static final int REVIVAL = 2;

    public final Network network;
    public final Atlas atlas;
    public final List<String> peers;
    public final int self;
    /** The tables come first. */
    public final List<Rel> rels = new ArrayList<>();
    public final Rel openGuards;
    public final Rel orphans;
    private final Map<String, Register> registers = new LinkedHashMap<>();
    private final Map<String, Shape> shapes = new LinkedHashMap<>();
    private final Map<Integer, List<Descent>> descents = new HashMap<>();
    private final Map<Integer, List<Descent>> outgoing = new TreeMap<>();
    private final BitSet resolvedElsewhere = new BitSet();
    private final long tagKey;
    private final Head[][] heads;

    public Plan(Network network, String name, byte[] networkKey) {
        tagKey = Rel.hash(networkKey);
        this.network = network;
        atlas = Atlas.of(network);
        peers = atlas.peers;
        self = peer(name);
        heads = new Head[network.mappings().size()][];
        for (Table table : network.peer(name).tables().values()) {
            Register register = new Register(table, id(name, table), atlas, network.peer(name).trust());
            registers.put(table.name(), register);
            register.rows = add(Rel.Sort.TABLE, register);
        }
        openGuards = add(Rel.Sort.LIST, null);
        orphans = add(Rel.Sort.LIST, null);
        registers.values().forEach(this::addHiddenTables);
        registers.values().forEach(this::addOwnRules);
        Set<String> made = new HashSet<>();
        for (int m = 0; m < heads.length; m++) {
            Mapping mapping = network.mappings().get(m);
            if (mapping.source().equals(name)) {
                Arrays.stream(heads(m)).forEach(head -> outgoing.computeIfAbsent(head.table, _ -> new ArrayList<>()).add(descent(head.id)));
                scout(heads(m)[0].guard, peer(mapping.target()), made);
            }
            if (mapping.target().equals(name)) {
                Arrays.stream(heads(m)).forEach(head -> resolvedElsewhere.set(head.id, atlas.invented.sendsResolved(head)));
                Arrays.stream(heads(m)).filter(head -> head.gathered && made.add("revival " + head.table)).forEach(head -> revive(head.atom.table()));
            }
        }
        outgoing.values().forEach(some -> some.forEach(this::map));
        shapes.values().forEach(Shape::plan);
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
        return registers.get(table).rows;
    }

    public Rel landing(int head) {
        return head == SCOUT ? openGuards : rel(mapping(head).head().get(head % HEADS).table().name()).register.entries;
    }

    /** Whether a head that lands here brings invented ids that this peer cannot resolve itself. */
    public boolean bringsResolvedIds(int head) {
        return resolvedElsewhere.get(head);
    }

    /** Null if the head is of no declared mapping. */
    public Mapping mapping(int head) {
        return head < HEADS ? null : network.mappings().get(head / HEADS - 1);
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
        return atlas.number(peer, table);
    }

    Descent descent(int head) {
        return descents.computeIfAbsent(head / HEADS - 1, atlas::descents).get(head % HEADS);
    }

    /** Of this peer's mappings. */
    List<Descent> headsInto(int table) {
        return outgoing.get(table);
    }

    private Rel add(Rel.Sort sort, Register register) {
        rels.add(new Rel(rels.size(), sort, register));
        return rels.getLast();
    }

    private void add(Rule rule, int target) {
        rule.target = target;
        Shape.add(rule, shapes);
    }

    private void addHiddenTables(Register register) {
        register.entries = add(Rel.Sort.ENTRIES, register);
        for (int c = 0; c < register.width; c++) {
            int table = atlas.invented.resolver(register.number, c);
            Register resolver = register.resolvers[c] = table < 0 ? null : registers.get(atlas.tables.get(table).name());
            if (resolver != null && resolver.directory == null) {
                resolver.directory = add(Rel.Sort.DIRECTORY, resolver);
            }
            register.unknowns.set(c, atlas.invented.isUnknown(register.number, c) && c != register.idColumn);
        }
        if (register.idColumn >= 0) {
            register.names = add(Rel.Sort.NAMES, register);
            register.holders = add(Rel.Sort.HOLDERS, register);
        }
    }

    private void addOwnRules(Register register) {
        add(new Placing(register, orphans), self);
        if (register.idColumn >= 0) {
            List.of(new Naming.Hold(register), new Naming.Offer(register), new Naming.Bind(register)).forEach(rule -> add(rule, self));
        }
        register.unknowns.stream().forEach(column -> {
            Table.ForeignKey key = atlas.invented.foreignKey(register.number, column);
            add(new Unknowns(register, column, key, key == null ? null : registers.get(key.parent())), self);
        });
    }

    private void revive(Table parent) {
        registers.values().forEach(child -> child.table.foreignKeys().stream().filter(key -> key.parent().equals(parent.name()))
                .forEach(key -> add(new Revival(child, key, registers.get(parent.name())), self)));
    }

    /** A head that points to no other needs only the atoms that no other implies. */
    private void map(Descent descent) {
        Head outline = head(descent.id);
        Mapping mapping = outline.mapping;
        long inventions = descent.atom.terms().stream().filter(descent.inventions::isInvented).count();
        boolean isAlone = inventions == (descent.inventions.idOf(descent.position) == null ? 0 : 1) && !descent.combines && !descent.isNameless;
        Body body = new Body(isAlone && outline.body.contains(descent.anchorAtom()) ? outline.body : mapping.body(), mapping.conditions());
        Reading reading = new Reading(descent, body, this);
        int anchor = reading.roles.anchor;
        List<Register> read = body.atoms().stream().map(atom -> registers.get(atom.table().name())).toList();
        body.positions().filter(a -> a != anchor || body.referrer(a) != null).forEach(a -> read.get(a).isLookedUp |= !reading.roles.isChild(a));
        int target = peer(mapping.target());
        boolean mayReturn = reading.identity == Reading.Identity.INHERITED ? atlas.leadsBack(descent) : reading.isRecursive && !descent.combines;
        int[] child = body.referrer(anchor);
        boolean mayBeMovedTo = mayReturn && child != null && reading.roles.isChild(child[0]) && !read.get(child[0]).isKey(child[1]);
        for (int left : mayBeMovedTo ? List.of(-1, anchor, child[0]) : mayReturn ? List.of(-1, anchor) : List.of(-1)) {
            if (left >= 0 && read.get(left).left == null) {
                read.get(left).left = add(Rel.Sort.LEFT, read.get(left));
            }
            Rule rule = new Mapped(reading, outline, target == self ? Stage.WITHIN : Stage.ONWARD, left);
            rule.reads = Joins.reads(body, a -> a == left ? read.get(a).left : read.get(a).rows, mapping.variables().size());
            add(rule, target);
        }
        if (mayReturn && Arrays.stream(reading.recipes).anyMatch(recipe -> recipe.inputs[0].choosers().length > 0 && !recipe.isIdentifying)) {
            read.get(anchor).takesParentsValuesTo.set(descent.table);
        }
    }

    private void scout(Head.Guard guard, int target, Set<String> made) {
        if (guard != null && target != self && made.add(target + guard.atoms().getFirst().table().name() + guard.constant())) {
            Term subject = guard.atoms().getLast().terms().get(guard.atoms().size() - 1);
            Rule rule = new Scout(this, subject.column());
            rule.reads = guard.atoms().stream().map(atom -> new Rule.Read(rel(atom.table().name()), atom.terms(), false)).toList();
            add(rule, target);
        }
    }
}
