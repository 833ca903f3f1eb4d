package org.crosswalk.core.admission.reach;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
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
     * @param subjectColumn the column that still has the stuck change's subject, or -1
     */
    private record Node(int table, List<Term> constants, int subjectColumn, Keyed keyed, int effect) {}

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

    private final Plan plan;
    private final Subjects subjects;
    private final IntPredicate isOverruled;
    private final Map<Integer, List<Reader>> readersOfTable = new HashMap<>();
    private final Map<Head, List<Term>> constantsOfHead = new HashMap<>();
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Node, Integer> numbers = new HashMap<>();
    private final List<Place> places = new ArrayList<>();

    GraphMaker(Plan plan, Subjects subjects, IntPredicate isOverruled) {
        this.isOverruled = isOverruled;
        this.plan = plan;
        this.subjects = subjects;
        for (int number = 0; number < plan.mappings.size(); number++) {
            Mapping mapping = plan.mappings.get(number);
            for (Atom atom : leavesLaptop(plan, mapping) ? List.<Atom>of() : mapping.body()) {
                int table = plan.id(mapping.source(), atom.table());
                List<Way> ways = new ArrayList<>();
                for (Head head : plan.heads(number)) {
                    ways.add(new Way(head, keepsKey(table, atom, head), new Passage(atom, head), new HashMap<>()));
                }
                readersOfTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(new Reader(atom, ways));
            }
        }
    }

    /** A laptop is no part of any wave, so nobody waits for what it would give back. */
    static boolean leavesLaptop(Plan plan, Mapping mapping) {
        return plan.atlas.numbers.isLaptop(mapping.source())
                && !mapping.source().equals(mapping.target());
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
    EffectGraph finish(Set<Integer> echoing) {
        List<int[]> edges = new ArrayList<>();
        while (edges.size() < nodes.size()) {
            edges.add(edgesOf(nodes.get(edges.size())));
        }
        return new EffectGraph(
                nodes.stream().mapToInt(Node::table).toArray(),
                nodes.stream().mapToInt(Node::effect).toArray(),
                edges.toArray(int[][]::new),
                places,
                echoing);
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
                        .allMatch(
                                column -> Atoms.term(atom, column) != null && !plan.atlas.mayBeUnknown(table, column));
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
        if (plan.peer(head.mapping.target()) != plan.self
                || effect == Effect.GATHERS
                || (effect == Effect.REPEATS && head.repeatsParent())) {
            edges.add(next).add(EffectGraph.ELSEWHERE);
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
        Node node = new Node(
                head.table,
                constantsOfHead.computeIfAbsent(head, this::constants),
                keepsSubject ? subjects.column(head) : -1,
                keyed,
                effect);
        return numbers.computeIfAbsent(node, _ -> {
            nodes.add(node);
            return nodes.size() - 1;
        });
    }

    /** Outside the key, a row may have another value from somebody else. */
    private List<Term> constants(Head head) {
        List<Term> constants = new ArrayList<>();
        for (Term term : head.atom.terms()) {
            if (term.value() instanceof Literal(Value value)
                    && !(head.isCell(term.column()) && isOverruled.test(head.table))) {
                Value stored =
                        head.atom.table().columns().get(term.column()).type().fitOrKeep(value);
                constants.add(new Term(term.column(), new Literal(stored)));
            }
        }
        return constants;
    }

    private int place(Head head, int effect, boolean isGuarded, boolean isRepeatedParent, int rivalHead) {
        Place place =
                new Place(plan.rel(head.atom.table().name()).index, effect, isGuarded, isRepeatedParent, rivalHead);
        if (!places.contains(place)) {
            places.add(place);
        }
        return places.indexOf(place);
    }
}
