package org.crosswalk.core.admission.reach;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Value;

/** Makes the {@link EffectGraph}, from each head of the network outwards. */
final class GraphMaker {
    /**
     * An effect on a table.
     *
     * @param constants what the row is known to have
     * @param certain those of them that it has even if its table is overruled
     * @param subjectColumn the column that still has the stuck change's subject, or -1
     */
    private record Node(
            int table, List<Term> constants, List<Term> certain, int subjectColumn, Keyed keyed, int effect) {}

    /** Which row an effect is on. */
    private enum Keyed {
        /** One that has the stuck row's key. */
        SAME,
        /** A copy of a rival, which has that key too. */
        RIVAL,
        ANY
    }

    private record Reader(Atom atom, List<Way> ways) {}

    /** From an atom to one head. It remembers what it passes on, since many nodes ask the same. */
    private record Way(Head head, boolean keepsKey, Passage passage, Map<Integer, int[]> known) {
        /** Pairs of an effect, and how it is passed on. */
        int[] pass(int effect, boolean isConstant) {
            return known.computeIfAbsent(2 * effect + (isConstant ? 1 : 0), _ -> {
                IntStream.Builder pairs = IntStream.builder();
                passage.pass(effect, isConstant, (next, how) -> pairs.add(next).add(how));
                return pairs.build().toArray();
            });
        }
    }

    private static final Node JUNCTION = new Node(-1, List.of(), List.of(), -1, Keyed.ANY, Effect.ANYTHING);

    private final Atlas atlas;
    private final Subjects subjects;
    private final Map<Integer, List<Reader>> readersOfTable = new HashMap<>();
    private final Map<Head, List<Term>> constantsOfHead = new HashMap<>();
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Node, Integer> numbers = new HashMap<>();
    private final Map<Integer, IntStream.Builder> junctions = new HashMap<>();
    /** By peer. */
    private final List<List<Place>> places;

    static EffectGraph graphOf(Atlas atlas) {
        List<Mapping> mappings = atlas.numbers.mappings();
        List<List<Head>> byMapping = IntStream.range(0, mappings.size())
                .mapToObj(number -> List.of(Plan.heads(atlas, number, mappings.get(number))))
                .toList();
        List<Head> heads = byMapping.stream().flatMap(List::stream).toList();
        GraphMaker maker = new GraphMaker(atlas, Subjects.of(atlas, heads));
        byMapping.forEach(maker::addReaders);
        return maker.finish(
                byMapping.stream()
                        .map(some -> some.stream().map(maker::entries).toList())
                        .toList(),
                PlaceholderTests.addTo(maker, atlas, heads),
                ColumnFlow.echoing(atlas, heads));
    }

    private GraphMaker(Atlas atlas, Subjects subjects) {
        this.atlas = atlas;
        this.subjects = subjects;
        places = atlas.numbers.peers().stream()
                .<List<Place>>map(_ -> new ArrayList<>())
                .toList();
    }

    private void addReaders(List<Head> heads) {
        Mapping mapping = heads.getFirst().mapping;
        for (Atom atom : leavesLaptop(atlas, mapping) ? List.<Atom>of() : mapping.body()) {
            int table = atlas.id(mapping.source(), atom.table());
            List<Way> ways = heads.stream()
                    .map(head -> new Way(head, keepsKey(table, atom, head), new Passage(atom, head), new HashMap<>()))
                    .toList();
            readersOfTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(new Reader(atom, ways));
        }
    }

    /** An update of a column that the head does not give as a cell may do anything. */
    private List<int[]> entries(Head head) {
        int[] anything = entry(head, Effect.ANYTHING);
        return IntStream.range(
                        Effect.LOWEST,
                        Effect.written(head.atom.table().columns().size()))
                .mapToObj(effect -> effect == Effect.COPIED && GuardCopies.copiedBy(head) == null
                        ? anything
                        : !Effect.isOfColumn(effect) || head.isCell(Effect.column(effect))
                                ? entry(head, effect)
                                : Effect.isCarried(effect) ? new int[0] : anything)
                .toList();
    }

    /** A new node that is no effect on a table, and has only the edges that it is {@linkplain #lead given}. */
    int junction() {
        junctions.put(nodes.size(), IntStream.builder());
        nodes.add(JUNCTION);
        return nodes.size() - 1;
    }

    void lead(int junction, int... edges) {
        Arrays.stream(edges).forEach(requireNonNull(junctions.get(junction)));
    }

    /** A laptop is no part of any wave, so nobody waits for what it would give back. */
    static boolean leavesLaptop(Atlas atlas, Mapping mapping) {
        return atlas.numbers.isLaptop(mapping.source()) && !mapping.source().equals(mapping.target());
    }

    /** The edges by which a change of this head enters the graph. A row that ends takes all its cells along. */
    int[] entry(Head head, int effect) {
        IntStream.Builder edges = IntStream.builder();
        boolean isOfValue = Effect.isOfColumn(effect);
        addEdges(head, true, Keyed.SAME, effect, isOfValue ? Passage.BY_VALUE : Passage.BY_ROW, false, edges);
        if (effect == Effect.ENDS || effect == Effect.ANYTHING) {
            head.cells()
                    .forEach(column ->
                            addEdges(head, true, Keyed.SAME, Effect.carried(column), Passage.BY_ROW, false, edges));
        }
        return edges.build().toArray();
    }

    /** Follows all that has been entered. */
    private EffectGraph finish(List<List<List<int[]>>> entries, ImmutableIntArray bindings, List<BitSet> echoing) {
        List<int[]> edges = new ArrayList<>();
        List<int[]> labels = new ArrayList<>();
        BitSet uncertain = new BitSet();
        for (int at = 0; at < nodes.size(); at++) {
            Node node = nodes.get(at);
            edges.add(
                    junctions.remove(at) instanceof IntStream.Builder given
                            ? given.build().toArray()
                            : edgesOf(node));
            uncertain.set(at, !node.certain.equals(node.constants));
            int overruled = uncertain.get(at)
                    ? number(new Node(
                            node.table, node.certain, node.certain, node.subjectColumn, node.keyed, node.effect))
                    : 0;
            labels.add(new int[] {node.table, node.effect, overruled});
        }
        return new EffectGraph(labels, edges, uncertain, entries, bindings, places, echoing, subjects);
    }

    private int[] edgesOf(Node node) {
        IntStream.Builder edges = IntStream.builder();
        boolean isConstant = Effect.isOfColumn(node.effect)
                && node.constants.stream().anyMatch(constant -> constant.column() == Effect.column(node.effect));
        for (Reader reader : readersOfTable.getOrDefault(node.table, List.of())) {
            List<Integer> contradicted = contradicted(node.constants, reader.atom);
            boolean isOfRival = !contradicted.isEmpty();
            if (isOfRival
                    && (node.keyed == Keyed.RIVAL
                            || Effect.isOfColumn(node.effect)
                            || !Collections.disjoint(
                                    contradicted, reader.atom.table().key()))) {
                continue;
            }
            for (Way way : reader.ways) {
                Head head = way.head;
                Keyed keyed =
                        !way.keepsKey ? Keyed.ANY : isOfRival && node.keyed == Keyed.SAME ? Keyed.RIVAL : node.keyed;
                boolean keepsSubject = subjects.isSubject(Atoms.term(reader.atom, node.subjectColumn), head);
                boolean isGuarded = keepsSubject
                        && head.guard != null
                        && !head.mapping.source().equals(head.mapping.target());
                int[] passed = way.pass(isOfRival ? Effect.ENDS : node.effect, isConstant);
                for (int at = 0; at < passed.length; at += 2) {
                    addEdges(head, keepsSubject, keyed, passed[at], passed[at + 1], isGuarded, edges);
                }
            }
        }
        return edges.build().toArray();
    }

    /** The columns in which the atom asks for another constant. */
    private static List<Integer> contradicted(List<Term> constants, Atom atom) {
        return constants.isEmpty()
                ? List.of()
                : constants.stream()
                        .filter(constant -> Atoms.term(atom, constant.column()) instanceof Literal other
                                && !other.equals(constant.value()))
                        .map(Term::column)
                        .toList();
    }

    private boolean keepsKey(int table, Atom atom, Head head) {
        return typedKey(atom).equals(typedKey(head.atom))
                && atom.table().key().stream()
                        .allMatch(column -> Atoms.term(atom, column) != null && !atlas.mayBeUnknown(table, column));
    }

    private static List<List<?>> typedKey(Atom atom) {
        return atom.table().key().stream()
                .<List<?>>map(column -> Arrays.asList(
                        Atoms.term(atom, column),
                        atom.table().columns().get(column).type()))
                .toList();
    }

    /** A repeated parent lands only with its child, and so the child's edges stand for the parent's cells too. */
    private void addEdges(
            Head head,
            boolean keepsSubject,
            Keyed keyed,
            int effect,
            int how,
            boolean isGuarded,
            IntStream.Builder edges) {
        int next = EffectGraph.step(node(head, keepsSubject, keyed, effect), how);
        if (effect == Effect.GATHERS || (effect == Effect.REPEATS && head.repeatsParent())) {
            edges.add(next).add(EffectGraph.NOWHERE);
            return;
        }
        int rivalHead = keyed == Keyed.RIVAL ? head.id : 0;
        edges.add(next).add(place(head, Math.max(effect, Effect.APPEARS), isGuarded, false, rivalHead));
        for (Head parent : Effect.isOfColumn(effect) ? List.<Head>of() : head.repeatedParents()) {
            parent.cells()
                    .forEach(column ->
                            edges.add(next).add(place(parent, Effect.carried(column), isGuarded, true, rivalHead)));
        }
    }

    private int node(Head head, boolean keepsSubject, Keyed keyed, int effect) {
        List<Term> constants = constantsOfHead.computeIfAbsent(head, GraphMaker::constants);
        // Outside the key, a row may have another value from somebody else.
        List<Term> certain = constants.isEmpty()
                ? constants
                : constants.stream().filter(term -> !head.isCell(term.column())).toList();
        return number(
                new Node(head.table, constants, certain, keepsSubject ? subjects.column(head) : -1, keyed, effect));
    }

    private int number(Node node) {
        return numbers.computeIfAbsent(node, _ -> {
            nodes.add(node);
            return nodes.size() - 1;
        });
    }

    private static List<Term> constants(Head head) {
        List<Term> constants = new ArrayList<>();
        for (Term term : head.atom.terms()) {
            if (term.value() instanceof Literal(Value value)) {
                Value stored =
                        head.atom.table().columns().get(term.column()).type().fitOrKeep(value);
                constants.add(new Term(term.column(), new Literal(stored)));
            }
        }
        return constants;
    }

    private int place(Head head, int effect, boolean isGuarded, boolean isRepeatedParent, int rivalHead) {
        Place place = new Place(head.table, effect, isGuarded, isRepeatedParent, rivalHead);
        int peer = atlas.numbers.peersOfTables().get(head.table);
        List<Place> ofPeer = places.get(peer);
        if (!ofPeer.contains(place)) {
            ofPeer.add(place);
        }
        return ofPeer.indexOf(place) * places.size() + peer;
    }
}
