package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/**
 * Which tables of this peer a stuck claim can affect, by the definition alone. The graph of the whole network is made once, in arrays.
 * A set of tables is a mask of {@link #bit}s: the lower half whatever the subject, the upper half only if a guard is open for it.
 */
public final class Reach {
    /** What a claim does, unless it is the number of a column that it changes. */
    public static final int APPEARS = -1;
    public static final int ANYTHING = -2;

    private record Spot(int table, List<Term> constants, int subjectColumn, int effect) {}

    private record Reader(int mapping, Atom atom) {}

    private final Plan plan;
    /** By mapping, head atom and effect: a spot. */
    private final int[][][] starts;
    /** By spot. An edge is the next spot, twice, and 1 if it is carried by the anchor; then the mask that it adds. */
    private final long[][] edges;
    private final int[] tables;
    private final long[] byAnyRoute;
    private final int[] seen;
    private final int[] queue;
    private final Map<Route, Map<Integer, Long>> answers = new HashMap<>();
    private int searches;
    private List<Spot> spots = new ArrayList<>();
    private Map<Long, Integer> numbers = new HashMap<>();
    private Map<List<Term>, Integer> constantNumbers = new HashMap<>();
    private Map<Head, List<Term>> constants = new HashMap<>();

    public Reach(Plan plan) {
        this.plan = plan;
        Map<Integer, List<Reader>> readers = new HashMap<>();
        starts = new int[plan.network.mappings().size()][][];
        for (int m = 0; m < starts.length; m++) {
            Mapping mapping = plan.network.mappings().get(m);
            for (Atom atom : mapping.body()) {
                readers.computeIfAbsent(plan.id(mapping.source(), atom.table()), _ -> new ArrayList<>()).add(new Reader(m, atom));
            }
            starts[m] = new int[mapping.head().size()][];
            for (Head head : plan.heads(m)) {
                int[] ofHead = starts[m][head.id % Plan.HEADS] = new int[head.atom.table().columns().size() - ANYTHING];
                for (int i = 0; i < ofHead.length; i++) {
                    boolean canBe = i + ANYTHING < 0 || head.terms.get(i + ANYTHING) != null && !head.key.contains(i + ANYTHING);
                    ofHead[i] = spot(head, true, canBe ? i + ANYTHING : ANYTHING);
                }
            }
        }
        List<long[]> found = new ArrayList<>();
        while (found.size() < spots.size()) {
            found.add(edges(spots.get(found.size()), readers.getOrDefault(spots.get(found.size()).table, List.of())));
        }
        edges = found.toArray(long[][]::new);
        tables = spots.stream().mapToInt(Spot::table).toArray();
        byAnyRoute = new long[tables.length];
        seen = new int[tables.length];
        queue = new int[tables.length];
        while (spread()) {}
        spots = null;
        numbers = null;
        constantNumbers = null;
        constants = null;
        plan.forgetOthersHeads();
    }

    /** The constants of the guards on the mappings to this peer. */
    public static Set<Value> guardConstants(Plan plan) {
        Set<Value> constants = new HashSet<>();
        for (int m = 0; m < plan.network.mappings().size(); m++) {
            if (plan.network.mappings().get(m).target().equals(plan.peers.get(plan.self)) && plan.heads(m)[0].guard != null) {
                constants.add(plan.heads(m)[0].guard.constant().value());
            }
        }
        return constants;
    }

    private boolean spread() {
        boolean hasGrown = false;
        for (int spot = 0; spot < edges.length; spot++) {
            long mask = byAnyRoute[spot];
            for (int e = 0; e < edges[spot].length; e += 2) {
                mask |= byAnyRoute[(int) edges[spot][e] >> 1] | edges[spot][e + 1];
            }
            hasGrown |= mask != byAnyRoute[spot];
            byAnyRoute[spot] = mask;
        }
        return hasGrown;
    }

    /** Tables from the 32nd on share a bit, which nothing excuses. */
    public static long bit(int table) {
        return 1L << Math.min(table, 31);
    }

    public static int subjectPlace(Plan plan, int head) {
        return plan.head(head).subjectPlace();
    }

    /** Whether the head only repeats a parent beside the mapping's main row. */
    public static boolean isBeside(Plan plan, int head) {
        return plan.head(head).gathered && plan.head(head).main != null;
    }

    /** Without a route it is an upper bound, which costs nothing. */
    public long of(int head, int effect, Route route) {
        Mapping mapping = plan.network.mappings().get(head / Plan.HEADS - 1);
        int[] ofHead = starts[head / Plan.HEADS - 1][head % Plan.HEADS];
        int start = ofHead[effect - ANYTHING < ofHead.length ? effect - ANYTHING : 0];
        long own = isHere(mapping) ? bit(plan.rel(mapping.head().get(head % Plan.HEADS).table().name()).index) : 0;
        if (answers.size() > 5_000) {
            answers.clear();
        }
        return own | (route == null ? byAnyRoute[start] : answers.computeIfAbsent(route, _ -> new HashMap<>(4)).computeIfAbsent(start, _ -> search(start, route)));
    }

    private boolean isHere(Mapping mapping) {
        return mapping.target().equals(plan.peers.get(plan.self));
    }

    /** The route blocks only what anchors alone have carried. After any other step the upper bound is the answer. */
    private long search(int start, Route route) {
        long found = 0;
        int size = 0;
        seen[queue[size++] = start] = ++searches;
        for (int next = 0; next < size; next++) {
            long[] onward = edges[queue[next]];
            for (int e = 0; e < onward.length; e += 2) {
                int spot = (int) onward[e] >> 1;
                if ((onward[e] & 1) == 0) {
                    found |= onward[e + 1] | byAnyRoute[spot];
                } else if ((seen[spot] != searches || onward[e + 1] != 0) && !route.has(tables[spot])) {
                    found |= onward[e + 1];
                    if (seen[spot] != searches) {
                        seen[queue[size++] = spot] = searches;
                    }
                }
            }
        }
        return found;
    }

    private long[] edges(Spot at, List<Reader> readers) {
        java.util.stream.LongStream.Builder found = java.util.stream.LongStream.builder();
        for (Reader reader : readers) {
            for (Head head : contradicts(at.constants, reader.atom) ? new Head[0] : plan.heads(reader.mapping)) {
                boolean drives = head.body.get(head.driver) == reader.atom;
                boolean keeps = head.guard != null && Head.term(reader.atom, at.subjectColumn) instanceof Variable(int slot)
                        && (slot == head.guard.subject() || slot == head.guard.surrogate());
                boolean isScouted = keeps && !head.mapping.source().equals(head.mapping.target());
                for (int effect : effects(at.effect, reader.atom, head, drives)) {
                    found.add(spot(head, keeps, effect) * 2L + (drives ? 1 : 0));
                    found.add(isHere(head.mapping) ? bit(plan.rel(head.atom.table().name()).index) << (isScouted ? 32 : 0) : 0);
                }
            }
        }
        return found.build().toArray();
    }

    private static boolean contradicts(List<Term> constants, Atom atom) {
        for (Term constant : constants) {
            if (Head.term(atom, constant.column()) instanceof Literal other && !other.equals(constant.value())) {
                return true;
            }
        }
        return false;
    }

    private int spot(Head head, boolean keepsSubject, int effect) {
        List<Term> given = constants.computeIfAbsent(head, _ -> head.atom.terms().stream().filter(t -> t.value() instanceof Literal)
                .map(t -> new Term(t.column(), new Literal(head.atom.table().columns().get(t.column()).type().fitOrKeep(((Literal) t.value()).value()))))
                .toList());
        int column = keepsSubject ? head.subjectColumn : -1;
        long kind = given.isEmpty() ? 0 : constantNumbers.computeIfAbsent(given, _ -> constantNumbers.size() + 1);
        Integer number = numbers.putIfAbsent((((kind << 20) + head.table << 11) + column + 1 << 11) + effect - ANYTHING, spots.size());
        if (number == null) {
            spots.add(new Spot(head.table, given, column, effect));
        }
        return number != null ? number : spots.size() - 1;
    }

    /** A new row that only lets another through a guarded mapping does nothing: that row belongs to whichever comes here later. */
    private static List<Integer> effects(int effect, Atom atom, Head head, boolean drives) {
        boolean isBeside = head.gathered && head.main != null;
        if (effect < 0) {
            return isBeside || effect == APPEARS && !drives && head.guard != null ? List.of() : List.of(effect);
        }
        Expression read = Head.term(atom, effect);
        if (read == null) {
            return List.of();
        }
        List<Integer> effects = new ArrayList<>();
        int slot = read instanceof Variable v ? v.slot() : -1;
        boolean isTested = slot < 0;
        for (Atom other : head.mapping.body()) {
            for (Term term : other.terms()) {
                isTested |= other != atom && term.value() instanceof Variable v && v.slot() == slot;
            }
        }
        for (Expression condition : head.mapping.conditions()) {
            isTested |= condition.slots().contains(slot);
        }
        if (isTested && !isBeside) {
            effects.add(ANYTHING);
        }
        for (int c = 0; c < head.terms.size(); c++) {
            if (head.termSlots.get(c).contains(slot)) {
                effects.add(head.key.contains(c) || c >= head.atom.table().columns().size() ? ANYTHING : c);
            }
        }
        return effects;
    }
}
