package org.crosswalk.core.admission.reach;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Value;

/** Makes the {@link EffectGraph}, from each head of the network outwards. */
final class GraphMaker {
    /**
     * An effect on a table.
     *
     * @param constants what the row is known to have
     * @param subjectColumn the column that still has the stuck change's subject, or -1
     */
    private record Node(int table, List<Term> constants, int subjectColumn, int effect) {}

    private record Reader(Atom atom, Head[] heads) {}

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
                readersOfTable
                        .computeIfAbsent(plan.id(mapping.source(), atom.table()), _ -> new ArrayList<>())
                        .add(new Reader(atom, plan.heads(number)));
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
        addEdges(head, true, effect, isOfValue ? Passage.BY_VALUE : Passage.BY_ROW, false, edges);
        if (effect == Effect.ENDS || effect == Effect.ANYTHING) {
            head.cells().forEach(column -> addEdges(head, true, Effect.carried(column), Passage.BY_ROW, false, edges));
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
            for (Head head : contradicts(node.constants, reader.atom) ? new Head[0] : reader.heads) {
                boolean keepsSubject = subjects.isSubject(Atoms.term(reader.atom, node.subjectColumn), head);
                boolean isGuarded = keepsSubject
                        && head.guard != null
                        && !head.mapping.source().equals(head.mapping.target());
                new Passage(reader.atom, head)
                        .pass(
                                node.effect,
                                isConstant,
                                (effect, how) -> addEdges(head, keepsSubject, effect, how, isGuarded, edges));
            }
        }
        return edges.build().toArray();
    }

    private static boolean contradicts(List<Term> constants, Atom atom) {
        return constants.stream()
                .anyMatch(constant -> Atoms.term(atom, constant.column()) instanceof Literal other
                        && !other.equals(constant.value()));
    }

    /** A repeated parent lands only with its child, and so the child's edges stand for the parent's cells too. */
    private void addEdges(
            Head head, boolean keepsSubject, int effect, int how, boolean isGuarded, IntStream.Builder edges) {
        int next = EffectGraph.step(node(head, keepsSubject, effect), how);
        if (plan.peer(head.mapping.target()) != plan.self || (effect == Effect.REPEATS && head.repeatsParent())) {
            edges.add(next).add(EffectGraph.ELSEWHERE);
            return;
        }
        edges.add(next).add(place(head, Math.max(effect, Effect.APPEARS), isGuarded, false));
        for (Head parent : Effect.isOfColumn(effect) ? List.<Head>of() : head.repeatedParents()) {
            parent.cells()
                    .forEach(column -> edges.add(next).add(place(parent, Effect.carried(column), isGuarded, true)));
        }
    }

    private int node(Head head, boolean keepsSubject, int effect) {
        Node node = new Node(
                head.table,
                constantsOfHead.computeIfAbsent(head, this::constants),
                keepsSubject ? subjects.column(head) : -1,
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

    private int place(Head head, int effect, boolean isGuarded, boolean isRepeatedParent) {
        Place place = new Place(plan.rel(head.atom.table().name()).index, effect, isGuarded, isRepeatedParent);
        if (!places.contains(place)) {
            places.add(place);
        }
        return places.indexOf(place);
    }
}
