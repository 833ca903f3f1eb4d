package org.crosswalk.core.admission.reach;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Which {@linkplain Place places} of this peer a change of some head can affect. It is made at the start, so that no outage has to pay for it. */
public final class Reach {
    private static final int MOST_ANSWERS = 5_000;

    private record Question(int head, int effect, Route route) {}

    private final Plan plan;
    private final Subjects subjects;
    private final EffectGraph graph;
    /** By head, and by effect from the lowest on: its edges into the graph. */
    private final Map<Integer, int[][]> entries = new HashMap<>();

    private final Map<Integer, BitSet> ofBindings;
    private final Map<Question, BitSet> answers = new HashMap<>();

    public Reach(Plan plan, IntPredicate isOverruled) {
        this.plan = plan;
        List<Head> heads = IntStream.range(0, plan.mappings.size())
                .mapToObj(plan::heads)
                .flatMap(Arrays::stream)
                .toList();
        subjects = new Subjects(plan, heads);
        GraphMaker maker = new GraphMaker(plan, subjects, isOverruled);
        heads.forEach(head -> entries.put(head.id, entries(head, maker)));
        PlaceholderTests tests = new PlaceholderTests(plan, heads, maker);
        graph = maker.finish(ColumnFlow.echoing(plan, heads));
        ofBindings = tests.reachedFromPeers(graph);
        plan.forgetOthersHeads();
    }

    /** For each of this peer's tables, the columns outside the key whose constants others rely on. */
    public static List<Set<Integer>> constantColumns(Plan plan) {
        List<Set<Integer>> columns =
                plan.rels.stream().<Set<Integer>>map(_ -> new TreeSet<>()).toList();
        for (Head head : headsToHere(plan)) {
            head.cells()
                    .filter(column -> head.terms.get(column) instanceof Literal)
                    .forEach(columns.get(plan.rel(head.atom.table().name()).index)::add);
        }
        return columns;
    }

    public static List<Head> headsToHere(Plan plan) {
        return IntStream.range(0, plan.mappings.size())
                .filter(number -> plan.peer(plan.mappings.get(number).target()) == plan.self)
                .mapToObj(plan::heads)
                .flatMap(Arrays::stream)
                .toList();
    }

    /** An update of a column that the head does not give as a cell may do anything. */
    private static int[][] entries(Head head, GraphMaker maker) {
        int[] anything = maker.entry(head, Effect.ANYTHING);
        return IntStream.range(
                        Effect.LOWEST,
                        Effect.written(head.atom.table().columns().size()))
                .mapToObj(effect -> !Effect.isOfColumn(effect) || head.isCell(Effect.column(effect))
                        ? maker.entry(head, effect)
                        : Effect.isCarried(effect) ? new int[0] : anything)
                .toArray(int[][]::new);
    }

    private int[] entry(int head, int effect) {
        int[][] ofHead = requireNonNull(entries.get(head));
        boolean isKnown = effect >= Effect.LOWEST && effect < Effect.LOWEST + ofHead.length;
        return ofHead[(isKnown ? effect : Effect.ANYTHING) - Effect.LOWEST];
    }

    /** A peer need not have the edition that brought a head. */
    public boolean knows(int head) {
        return entries.containsKey(head);
    }

    /** The places that the effect can reach by any route. That takes no search. */
    public Stream<Place> atMost(int head, int effect) {
        BitSet found = new BitSet();
        graph.addAllReached(entry(head, effect), found);
        return places(found);
    }

    /** The places that the effect can reach if its row or value has come by this route. */
    public Stream<Place> of(int head, int effect, Route route) {
        if (answers.size() > MOST_ANSWERS) {
            answers.clear();
        }
        return places(answers.computeIfAbsent(
                new Question(head, effect, route), _ -> graph.search(entry(head, effect), route)));
    }

    /** The places at which other rows can come or go when a placeholder is bound at this peer. */
    public Stream<Place> ofBindingAt(int peer) {
        return places(ofBindings.getOrDefault(peer, new BitSet()));
    }

    private Stream<Place> places(BitSet numbers) {
        return numbers.stream().mapToObj(graph.places()::get);
    }

    /** The heads by which {@linkplain Place#rivalHead rivals} come here. */
    public BitSet rivalHeads() {
        BitSet heads = new BitSet();
        graph.places().stream()
                .mapToInt(Place::rivalHead)
                .filter(head -> head != 0)
                .forEach(heads::set);
        return heads;
    }

    /** Whether the statements of this head have this column. */
    public boolean gives(int head, int column) {
        return knows(head) && graph.hasEffect(entry(head, Effect.ENDS), Effect.carried(column));
    }

    /** The network's number of a head's table; -1 for a head that this peer does not know. */
    public int tableOf(int head) {
        return knows(head) ? graph.table(entry(head, Effect.ENDS)) : -1;
    }

    /** Whether the addressee's mappings let rows through by what this changes: by a column, or by the existence of another row. */
    public boolean isTested(int head, int effect) {
        return graph.decidesRows(entry(head, effect));
    }

    /** The subject of one of this peer's claims, or null. */
    public @Nullable Value subject(int head, Value[] named, List<Value> address) {
        return subjects.of(plan.head(head), named, address);
    }

    /** Whether some guard in the network has the constant with this tag. */
    public boolean isGuardConstant(int tag) {
        return subjects.isGuardConstant(tag);
    }

    /** Whether a guard on a mapping to this peer has one of these constants. */
    public boolean opensGuardHere(Set<Integer> tags) {
        return subjects.opensGuardHere(tags);
    }
}
