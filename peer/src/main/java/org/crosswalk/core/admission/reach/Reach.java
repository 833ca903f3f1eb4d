package org.crosswalk.core.admission.reach;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Which {@linkplain Place places} of this peer a change of some head can affect.  */
public final class Reach {
    private static final int MOST_ANSWERS = 5_000;

    private static final int MOST_BOUNDS = 20_000;

    private record Bound(int head, int effect, boolean isGuardOpen) {}

    private record Question(int head, int effect, Route route) {}

    private final Plan plan;
    private final IntPredicate isOverruled;
    private final EffectGraph graph;
    /** By number. */
    private final List<Place> places;

    private final Set<Integer> ownGuards;
    /** These grow with the network, and only an outage needs them. */
    private final Supplier<Set<Integer>> allGuards;

    private final Supplier<Landings> landings;
    private final BitSet guarded = new BitSet();
    private final Map<Question, BitSet> answers = new HashMap<>();
    private final Map<Bound, List<Place>> bounds = new HashMap<>();
    private final Map<BitSet, List<Place>> placesOfSets = new HashMap<>();
    /** By node. */
    private final Map<Integer, Boolean> decidesRows = new HashMap<>();

    public Reach(Plan plan, IntPredicate isOverruled) {
        this.plan = plan;
        this.isOverruled = isOverruled;
        graph = EffectGraph.of(plan.network);
        Map<Integer, Rel> rels = Maps.uniqueIndex(plan.tables, rel -> rel.id);
        places = graph.places().get(plan.self).stream()
                .map(place -> place.in(requireNonNull(rels.get(place.table())).index))
                .toList();
        IntStream.range(0, places.size())
                .filter(at -> places.get(at).isGuarded())
                .forEach(guarded::set);
        ownGuards = tags(Subjects.constantsOf(headsToHere(plan)));
        allGuards = Suppliers.memoize(() -> tags(graph.subjects().constants().stream()));
        landings = Suppliers.memoize(() -> new Landings(graph, plan.self, isOverruled));
    }

    private Set<Integer> tags(Stream<Value> constants) {
        return constants.map(plan::tag).collect(Collectors.toSet());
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
        return plan.atlas
                .numbers
                .mappingsOf(plan.self)
                .filter(number -> plan.peer(plan.mappings.get(number).target()) == plan.self)
                .mapToObj(plan::heads)
                .flatMap(Arrays::stream)
                .toList();
    }

    /** A peer need not have the edition that brought a head. */
    public boolean knows(int head) {
        return graph.knows(head);
    }

    /** The places that the effect can reach by any route. That takes no search. */
    public Stream<Place> atMost(int head, int effect) {
        return places(landings.get().reachedBy(graph.entry(head, effect)));
    }

    /** The same, with or without those behind guards. */
    public List<Place> atMost(int head, int effect, boolean isGuardOpen) {
        if (bounds.size() > MOST_BOUNDS) {
            bounds.clear();
        }
        return bounds.computeIfAbsent(new Bound(head, effect, isGuardOpen), this::atMost);
    }

    private List<Place> atMost(Bound bound) {
        BitSet found = landings.get().reachedBy(graph.entry(bound.head, bound.effect));
        if (!bound.isGuardOpen) {
            found.andNot(guarded);
        }
        return placesOfSets.computeIfAbsent(found, _ -> places(found).toList());
    }

    /** The places that the effect can reach if its row or value has come by this route. */
    public Stream<Place> of(int head, int effect, Route route) {
        if (answers.size() > MOST_ANSWERS) {
            answers.clear();
        }
        return places(answers.computeIfAbsent(
                new Question(head, effect, route), _ -> landings.get().search(graph.entry(head, effect), route)));
    }

    /** The places at which other rows can come or go when a placeholder is bound at this peer. */
    public Stream<Place> ofBindingAt(int peer) {
        return peer >= 0 && peer < graph.bindings().length()
                ? places(landings.get().reachedFrom(graph.bindings().get(peer)))
                : Stream.of();
    }

    private Stream<Place> places(BitSet numbers) {
        return numbers.stream().mapToObj(places::get);
    }

    /** The heads by which {@linkplain Place#rivalHead rivals} come here. */
    public BitSet rivalHeads() {
        BitSet heads = new BitSet();
        places.stream().mapToInt(Place::rivalHead).filter(head -> head != 0).forEach(heads::set);
        return heads;
    }

    /** Whether the statements of this head have this column. */
    public boolean gives(int head, int column) {
        return knows(head) && graph.hasEffect(graph.entry(head, Effect.ENDS), Effect.carried(column));
    }

    /** The network's number of a head's table; -1 for a head that this peer does not know. */
    public int tableOf(int head) {
        return knows(head) ? graph.table(firstNode(head, Effect.ENDS)) : -1;
    }

    /** Whether the addressee's mappings let rows through by what this changes: by a column, or by the existence of another row. */
    public boolean isTested(int head, int effect) {
        return decidesRows.computeIfAbsent(firstNode(head, effect), node -> graph.decidesRows(node, isOverruled));
    }

    private int firstNode(int head, int effect) {
        return EffectGraph.node(graph.entry(head, effect)[0]);
    }

    /** The subject of one of this peer's claims, or null. */
    public @Nullable Value subject(int head, Value[] named, List<Value> address) {
        return graph.subjects().of(plan.head(head), named, address);
    }

    /** Whether some guard in the network has the constant with this tag. */
    public boolean isGuardConstant(int tag) {
        return allGuards.get().contains(tag);
    }

    /** Whether a guard on a mapping to this peer has one of these constants. */
    public boolean opensGuardHere(Set<Integer> tags) {
        return !Collections.disjoint(tags, ownGuards);
    }
}
