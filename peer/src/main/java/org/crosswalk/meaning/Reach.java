package org.crosswalk.meaning;

import java.util.*;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/**
 * Which places of this peer a stuck claim can affect, by the definition alone. The graph of the whole network is made once, in arrays.
 * A place is a table's rows, or an effect on one of its columns. In a set it has two bits: whatever the subject, and only if a guard is open for it.
 */
public final class Reach {
    /** What a claim does: its row comes; rows end; any row of its subject comes or goes; or it repeats a parent. Others are about a column. */
    public static final int APPEARS = -1, ENDS = -2, ANYTHING = -3, REPEATS = -5;
    /** Its row comes, and its own transaction has entered its subject's parent row. It is taken to let no older row through. */
    public static final int FRESH = -4;

    private interface Onward {
        void add(int effect, boolean isAnchored);
    }

    private record Spot(int table, List<Term> constants, int subjectColumn, int effect) {}

    private record Reader(int mapping, Atom atom) {}

    /** The constants of the guards on the mappings to this peer. */
    public final Set<Value> guardConstants = new HashSet<>();
    private final Plan plan;
    /** By mapping, head atom and effect: spots. */
    private final int[][][][] starts;
    /** By spot. An edge is the next spot times four, plus 2 if it needs an open guard, plus 1 if the anchor carries it. */
    private final int[][] edges;
    private final int[] tables;
    /** The first bit of its place, or -1 at another peer. */
    private final int[] places;
    private final BitSet[] byAnyRoute;
    private final Set<Integer> overruled;
    private final Map<Integer, Set<Integer>> constantColumns = new HashMap<>();
    private final int[] seen;
    private final int[] queue;
    private final Map<Route, Map<int[], BitSet>> answers = new HashMap<>();
    private int searches;
    private List<Spot> spots = new ArrayList<>();
    private Map<Long, Integer> numbers = new HashMap<>();
    private Map<List<Term>, Integer> constantNumbers = new HashMap<>();
    private Map<Head, List<Term>> constants = new HashMap<>();

    public Reach(Plan plan, Set<Integer> overruled) {
        this.overruled = overruled;
        this.plan = plan;
        Map<Integer, List<Reader>> readers = new HashMap<>();
        starts = new int[plan.network.mappings().size()][][][];
        for (int m = 0; m < starts.length; m++) {
            Mapping mapping = plan.network.mappings().get(m);
            for (Atom atom : mapping.body()) {
                readers.computeIfAbsent(plan.id(mapping.source(), atom.table()), _ -> new ArrayList<>()).add(new Reader(m, atom));
            }
            if (isHere(mapping) && plan.heads(m)[0].guard != null) {
                guardConstants.add(plan.heads(m)[0].guard.constant().value());
            }
            starts[m] = new int[mapping.head().size()][][];
            for (Head head : plan.heads(m)) {
                int[][] ofHead = starts[m][head.id % Plan.HEADS] = new int[written(head.atom.table().columns().size()) - REPEATS][];
                for (int effect = REPEATS; effect - REPEATS < ofHead.length; effect++) {
                    IntStream cells = effect < 0 && effect != REPEATS ? cells(head).map(Reach::carried) : IntStream.empty();
                    ofHead[effect - REPEATS] = effect >= 0 && !isCell(head, effect / 2) ? ofHead[ANYTHING - REPEATS]
                            : IntStream.concat(IntStream.of(effect), cells).map(each -> spot(head, true, each)).toArray();
                }
            }
        }
        List<int[]> found = new ArrayList<>();
        while (found.size() < spots.size()) {
            found.add(edges(spots.get(found.size()), readers.getOrDefault(spots.get(found.size()).table, List.of())));
        }
        edges = found.toArray(int[][]::new);
        tables = spots.stream().mapToInt(Spot::table).toArray();
        Set<Integer> here = new HashSet<>(plan.rels.stream().map(Reach::id).toList());
        Map<List<Integer>, Integer> bits = new HashMap<>();
        places = spots.stream().mapToInt(spot -> !here.contains(spot.table) || spot.effect == REPEATS ? -1
                : bits.computeIfAbsent(List.of(spot.table, Math.max(spot.effect, -1)), _ -> 2 * bits.size())).toArray();
        byAnyRoute = spots.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
        seen = new int[tables.length];
        queue = new int[tables.length];
        while (spread()) {}
        Map<BitSet, BitSet> shared = new HashMap<>();
        Arrays.setAll(byAnyRoute, spot -> shared.computeIfAbsent(byAnyRoute[spot], set -> set));
        spots = null;
        numbers = null;
        constantNumbers = null;
        constants = null;
        plan.forgetOthersHeads();
    }

    private boolean spread() {
        boolean hasGrown = false;
        for (int spot = 0; spot < edges.length; spot++) {
            int before = byAnyRoute[spot].cardinality();
            for (int edge : edges[spot]) {
                arrive(edge, byAnyRoute[spot]).or(byAnyRoute[edge >> 2]);
            }
            hasGrown |= byAnyRoute[spot].cardinality() != before;
        }
        return hasGrown;
    }

    private BitSet arrive(int edge, BitSet found) {
        if (places[edge >> 2] >= 0) {
            found.set(places[edge >> 2] + (edge >> 1 & 1));
        }
        return found;
    }

    /** The effect of writing this column. */
    public static int written(int column) {
        return 2 * column;
    }

    /** The effect of a statement that gives this column coming or going. */
    private static int carried(int column) {
        return 2 * column + 1;
    }

    public static int id(Rel rel) {
        return rel.id;
    }

    public Set<Integer> constantColumns(Rel rel) {
        return constantColumns.getOrDefault(rel.id, Set.of());
    }

    public static IntStream headsTo(Plan plan, int peer) {
        List<Mapping> all = plan.network.mappings();
        return IntStream.range(0, all.size()).filter(m -> plan.peer(all.get(m).source()) == plan.self && plan.peer(all.get(m).target()) == peer)
                .flatMap(m -> Arrays.stream(plan.heads(m)).mapToInt(head -> head.id));
    }

    public static int subjectPlace(Plan plan, int head) {
        return plan.head(head).subjectPlace();
    }

    /** Whether the head only repeats a parent beside the mapping's main row. */
    public static boolean isBeside(Plan plan, int head) {
        return plan.head(head).gathered && plan.head(head).main != null;
    }

    /** Without a route it is an upper bound, which costs nothing. */
    public BitSet of(int head, int effect, Route route) {
        int[][] ofHead = starts[head / Plan.HEADS - 1][head % Plan.HEADS];
        if (answers.size() > 5_000) {
            answers.clear();
        }
        return answers.computeIfAbsent(route, _ -> new HashMap<>(4))
                .computeIfAbsent(ofHead[(effect - REPEATS < ofHead.length ? effect : ANYTHING) - REPEATS], from -> search(from, route));
    }

    /** Adds the places that a claim has reached, which came here by this head and wrote these columns. */
    public void arrived(int head, long cells, BitSet arrived) {
        int[][] ofHead = starts[head / Plan.HEADS - 1][head % Plan.HEADS];
        for (int spot : ofHead[ANYTHING - REPEATS]) {
            arrive(spot << 2, arrived);
        }
        for (int c = 0; written(c) - REPEATS < ofHead.length; c++) {
            if ((cells >> c & 1) != 0) {
                arrive(ofHead[written(c) - REPEATS][0] << 2, arrived);
            }
        }
    }

    public static boolean lacks(BitSet reached, boolean isOpen, BitSet arrived) {
        for (int bit = reached.nextSetBit(0); bit >= 0; bit = reached.nextSetBit(bit + 1)) {
            if ((isOpen || bit % 2 == 0) && !arrived.get(bit & ~1)) {
                return true;
            }
        }
        return false;
    }

    private boolean isHere(Mapping mapping) {
        return mapping.target().equals(plan.peers.get(plan.self));
    }

    /** The route blocks only what anchors alone have carried. After any other step the upper bound is the answer. */
    private BitSet search(int[] from, Route route) {
        BitSet found = new BitSet();
        int size = 0;
        searches++;
        for (int start : from) {
            seen[queue[size++] = start] = searches;
            arrive(start << 2, found);
        }
        for (int next = 0; next < size; next++) {
            for (int edge : edges[queue[next]]) {
                int spot = edge >> 2;
                if ((edge & 1) == 0 || route == null) {
                    arrive(edge, found).or(byAnyRoute[spot]);
                } else if ((seen[spot] != searches || places[spot] >= 0) && !route.has(tables[spot])) {
                    arrive(edge, found);
                    if (seen[spot] != searches) {
                        seen[queue[size++] = spot] = searches;
                    }
                }
            }
        }
        return found;
    }

    private int[] edges(Spot at, List<Reader> readers) {
        IntStream.Builder found = IntStream.builder();
        for (Reader reader : readers) {
            for (Head head : contradicts(at.constants, reader.atom) ? new Head[0] : plan.heads(reader.mapping)) {
                boolean drives = head.body.get(head.driver) == reader.atom;
                boolean keeps = head.guard != null && Head.term(reader.atom, at.subjectColumn) instanceof Variable(int slot)
                        && (slot == head.guard.subject() || slot == head.guard.surrogate());
                // A row that another has let through may open the guard itself.
                boolean mayOpen = at.effect == ANYTHING && keeps && reader.atom.table() == head.guard.atoms().getFirst().table();
                int scouted = keeps && !mayOpen && !head.mapping.source().equals(head.mapping.target()) ? 2 : 0;
                Onward onward = (effect, isAnchored) -> found.add(spot(head, keeps, effect) * 4 + scouted + (isAnchored ? 1 : 0));
                if (at.effect < 0) {
                    ofRow(at.effect, reader.atom, head, drives, onward);
                } else {
                    ofColumn(at, reader.atom, head, drives, onward);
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
        List<Term> given = constants.computeIfAbsent(head, _ -> head.atom.terms().stream().filter(t -> t.value() instanceof Literal && stands(head, t.column()))
                .map(t -> new Term(t.column(), new Literal(head.atom.table().columns().get(t.column()).type().fitOrKeep(((Literal) t.value()).value()))))
                .toList());
        int column = keepsSubject ? head.subjectColumn : -1;
        long kind = given.isEmpty() ? 0 : constantNumbers.computeIfAbsent(given, _ -> constantNumbers.size() + 1);
        Integer number = numbers.putIfAbsent((((kind << 20) + head.table << 11) + column + 1 << 11) + effect - REPEATS, spots.size());
        if (number == null) {
            spots.add(new Spot(head.table, given, column, effect));
        }
        return number != null ? number : spots.size() - 1;
    }

    /** Whether a constant that this head gives is sure to be its row's value. */
    private boolean stands(Head head, int column) {
        if (!isCell(head, column)) {
            return true;
        }
        var trust = plan.network.peer(head.mapping.target()).trust();
        if (overruled.contains(head.table) || plan.peers.stream().anyMatch(peer -> trust.rank(head.atom.table().name(), peer) != 0)) {
            return false;
        }
        constantColumns.computeIfAbsent(head.table, _ -> new TreeSet<>()).add(column);
        return true;
    }

    private static boolean isCell(Head head, int column) {
        return column < head.atom.table().columns().size() && head.terms.get(column) != null && !head.key.contains(column);
    }

    private static IntStream cells(Head head) {
        return IntStream.range(0, head.terms.size()).filter(c -> isCell(head, c));
    }

    /** Whether this column of the head is made from a column of the atom outside its key. */
    private static boolean feeds(Atom atom, Head head, int column) {
        return atom.terms().stream().anyMatch(term -> !atom.table().key().contains(term.column())
                && term.value() instanceof Variable(int slot) && head.termSlots.get(column).contains(slot));
    }

    private static boolean refers(Atom child, Term term, Atom parent) {
        return child.table().foreignKeys().stream().anyMatch(key -> key.parent().equals(parent.table().name()) && key.columns().contains(term.column()));
    }

    /** Whether a match can fail for this term. A join along a foreign key cannot. */
    private static boolean filters(Mapping mapping, Atom atom, Term term) {
        return !(term.value() instanceof Variable(int slot)) || mapping.conditions().stream().anyMatch(condition -> condition.slots().contains(slot))
                || mapping.body().stream().anyMatch(other -> other != atom && other.terms().stream()
                        .anyMatch(same -> same.value().equals(term.value()) && !refers(atom, term, other) && !refers(other, same, atom)));
    }

    private static void ofRow(int effect, Atom atom, Head head, boolean drives, Onward onward) {
        boolean repeats = effect == REPEATS;
        if (head.gathered && head.main != null) {
            if (repeats) {
                onward.add(REPEATS, false);
            }
        } else if (effect == FRESH ? drives || head.guard == null : !repeats || drives || atom.terms().stream().anyMatch(term -> filters(head.mapping, atom, term))) {
            onward.add(effect == ENDS || drives && !repeats ? effect : ANYTHING, drives);
            cells(head).filter(c -> repeats || !drives || !feeds(atom, head, c)).forEach(c -> onward.add(carried(c), drives));
        }
    }

    private static void ofColumn(Spot at, Atom atom, Head head, boolean drives, Onward onward) {
        int column = at.effect / 2;
        boolean isBeside = head.gathered && head.main != null;
        Expression read = Head.term(atom, column);
        if (read == null || isBeside && at.effect == carried(column)) {
            return;
        }
        int slot = read instanceof Variable v ? v.slot() : -1;
        boolean filters = filters(head.mapping, atom, new Term(column, read));
        boolean isJoined = head.mapping.body().stream().anyMatch(other -> other != atom && Head.slots(other).contains(slot));
        boolean moves = (filters || isJoined) && !isBeside && at.constants.stream().noneMatch(constant -> constant.column() == column);
        for (int c = 0; c < head.terms.size(); c++) {
            if (head.termSlots.get(c).contains(slot) && isCell(head, c)) {
                onward.add(written(c) + at.effect % 2, drives);
            } else {
                moves |= head.termSlots.get(c).contains(slot);
            }
        }
        // A filter also takes away values that came by other routes than this one.
        if (moves) {
            onward.add(ANYTHING, drives);
            cells(head).filter(c -> !head.termSlots.get(c).contains(slot)).forEach(c -> onward.add(carried(c), drives && !(filters && feeds(atom, head, c))));
        }
    }
}
