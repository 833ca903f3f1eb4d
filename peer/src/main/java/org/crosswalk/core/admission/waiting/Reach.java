package org.crosswalk.core.admission.waiting;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.Seal;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/** Which places of this peer a stuck claim can affect, by the definition alone. The graph of the whole network is made once, in arrays. */
public final class Reach {
    /** What a claim does: its row comes; it ends; any row of its subject comes or goes; or it repeats a parent. Others are about a column. */
    public static final int APPEARS = -1, ENDS = -2, ANYTHING = -3, REPEATS = -5;
    /** Its row comes, and there is no older row of its subject that it could let through. */
    public static final int FRESH = -4;

    /** A table's rows (effect -1) or an effect on one of its columns, and whether a guard must be open for the subject. */
    public record Place(int table, int effect, boolean isGuarded) {}

    /** How an edge is passed: with the anchor's row, or with the very value too. Otherwise the stuck claim's route says nothing. */
    private static final int BY_ROW = 1, BY_VALUE = 3;

    private interface Onward {
        void add(int effect, int how);
    }

    private record Spot(int table, List<Term> constants, int subjectColumn, int effect) {}

    private record Reader(int mapping, Atom atom) {}

    private record Question(int[] from, Route route) {}

    /** The tags of the constants of all guards, and of those on the mappings to this peer. */
    public final Set<Integer> allGuards = new HashSet<>(), ownGuards = new HashSet<>();
    /** What the bits of an answer stand for. */
    public final List<Place> places = new ArrayList<>();

    private final Plan plan;
    private final IntPredicate isOverruled;
    /** By head and effect: spots. */
    private final Map<Integer, int[][]> starts = new HashMap<>();
    /** By spot, two numbers an edge: the next spot times four, plus how it is passed; and its place or -1. */
    private final int[][] edges;

    private final int[] tables, effects;
    private final BitSet[] byAnyRoute;
    /** By table: the column that guards further on take for the subject. */
    private final Map<Integer, Integer> subjectColumns = new HashMap<>();
    /** The tables in which that is an id, of which scouts know nothing. */
    private final Set<Integer> byId = new HashSet<>();
    /** The places of the columns that are sent where their row can come back from. */
    private final Set<Integer> circling = new HashSet<>();

    private final Map<Question, BitSet> answers = new HashMap<>();

    private List<Spot> spots = new ArrayList<>();
    private Map<Long, Integer> numbers = new HashMap<>();
    private Map<List<Term>, Integer> constantNumbers = new HashMap<>();
    private Map<Head, List<Term>> constants = new HashMap<>();

    public Reach(Plan plan, IntPredicate isOverruled) {
        this.plan = plan;
        this.isOverruled = isOverruled;
        Map<Integer, List<Reader>> readers = new HashMap<>();
        List<Head> heads = new ArrayList<>();
        for (int m = 0; m < plan.mappings.size(); m++) {
            Mapping mapping = plan.mappings.get(m);
            for (Atom atom : isFromLaptop(mapping) ? List.<Atom>of() : mapping.body()) {
                readers.computeIfAbsent(plan.id(mapping.source(), atom.table()), _ -> new ArrayList<>())
                        .add(new Reader(m, atom));
            }
            heads.addAll(List.of(plan.heads(m)));
        }
        for (int known = -1; known < subjectColumns.size() + byId.size(); ) {
            known = subjectColumns.size() + byId.size();
            heads.forEach(this::survey);
        }
        heads.forEach(this::addStarts);
        List<int[]> found = new ArrayList<>();
        while (found.size() < spots.size()) {
            found.add(edges(spots.get(found.size()), readers.getOrDefault(spots.get(found.size()).table, List.of())));
        }
        edges = found.toArray(int[][]::new);
        tables = spots.stream().mapToInt(Spot::table).toArray();
        effects = spots.stream().mapToInt(Spot::effect).toArray();
        byAnyRoute = spots.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
        while (spread()) {}
        Map<BitSet, BitSet> shared = new HashMap<>();
        Arrays.setAll(byAnyRoute, spot -> shared.computeIfAbsent(byAnyRoute[spot], set -> set));
        spots = null;
        numbers = null;
        constantNumbers = null;
        constants = null;
        plan.forgetOthersHeads();
    }

    /** A laptop is no part of any wave, so nobody waits for what it would give back. */
    private boolean isFromLaptop(Mapping mapping) {
        return plan.atlas.numbers.isLaptop(mapping.source())
                && !mapping.source().equals(mapping.target());
    }

    private void survey(Head head) {
        if (head.guard != null) {
            allGuards.add(plan.tag(head.guard.constant().value()));
            if (isHere(head.mapping)) {
                ownGuards.add(plan.tag(head.guard.constant().value()));
            }
        }
        for (Atom atom : head.mapping.body()) {
            int table = plan.id(head.mapping.source(), atom.table());
            for (Term term : atom.terms()) {
                if (isSubject(term.value(), head)) {
                    subjectColumns.putIfAbsent(table, term.column());
                    if (head.guard != null
                            ? !term.value().equals(new Variable(head.guard.subject()))
                            : byId.contains(head.table)) {
                        byId.add(table);
                    }
                }
                if (plan.atlas.leads(head.table, table)) {
                    circling.add(Route.place(table, term.column()));
                }
            }
        }
    }

    private int subjectColumn(Head head) {
        return head.guard != null
                ? head.subjectColumn
                : subjectColumns.get(head.table) instanceof Integer column && head.key.contains(column) ? column : -1;
    }

    private boolean isSubject(Expression term, Head head) {
        return term instanceof Variable(int slot)
                && (head.guard != null
                        ? slot == head.guard.subject() || slot == head.guard.surrogate()
                        : subjectColumn(head) >= 0 && term.equals(head.terms.get(subjectColumn(head))));
    }

    /** A row that ends takes all its cells along. One that comes lists them itself, each with its route. */
    private void addStarts(Head head) {
        int[][] ofHead = new int[written(head.atom.table().columns().size()) - REPEATS][];
        for (int effect = REPEATS; effect - REPEATS < ofHead.length; effect++) {
            IntStream cells =
                    effect == ENDS || effect == ANYTHING ? cells(head).map(Reach::carried) : IntStream.empty();
            ofHead[effect - REPEATS] = effect >= 0 && !isCell(head, effect / 2)
                    ? effect % 2 == 0 ? ofHead[ANYTHING - REPEATS] : new int[0]
                    : IntStream.concat(IntStream.of(effect), cells)
                            .map(each -> spot(head, true, each))
                            .toArray();
        }
        starts.put(head.id, ofHead);
    }

    private boolean spread() {
        boolean hasGrown = false;
        for (int spot = 0; spot < edges.length; spot++) {
            int before = byAnyRoute[spot].cardinality();
            for (int e = 0; e < edges[spot].length; e += 2) {
                arrive(edges[spot][e + 1], byAnyRoute[spot]).or(byAnyRoute[edges[spot][e] >> 2]);
            }
            hasGrown |= byAnyRoute[spot].cardinality() != before;
        }
        return hasGrown;
    }

    private static BitSet arrive(int place, BitSet found) {
        if (place >= 0) {
            found.set(place);
        }
        return found;
    }

    /** The effect of writing this column. */
    public static int written(int column) {
        return 2 * column;
    }

    /** The effect of a statement that gives this column coming or going. */
    public static int carried(int column) {
        return 2 * column + 1;
    }

    /** For each kind of item at this peer, the columns outside the key whose constants are relied on. It needs no graph. */
    public static List<Set<Integer>> constantColumns(Plan plan) {
        List<Set<Integer>> columns =
                plan.rels.stream().<Set<Integer>>map(_ -> new TreeSet<>()).toList();
        for (int m = 0; m < plan.mappings.size(); m++) {
            for (Head head :
                    plan.mappings.get(m).target().equals(plan.peers.get(plan.self)) ? plan.heads(m) : new Head[0]) {
                head.atom.terms().stream()
                        .filter(term -> term.value() instanceof Literal && isCell(head, term.column()))
                        .forEach(term -> columns.get(plan.rel(head.atom.table().name()).index)
                                .add(term.column()));
            }
        }
        return columns;
    }

    /** The subject of a claim with this {@link Given#subject} and address, or null. */
    public Value subject(int id, Value[] named, List<Value> row) {
        Head head = plan.head(id);
        if (head.guard != null) {
            return head.subjectPlace() < 0 || head.subjectPlace() >= named.length ? null : named[head.subjectPlace()];
        }
        int place = head.atom.table().key().indexOf(subjectColumn(head));
        return place < 0
                        || byId.contains(head.table)
                        || Seal.isSealed(row)
                        || !row.get(place).isReal()
                ? null
                : row.get(place);
    }

    /** Whether the head only repeats a parent beside the mapping's main row. */
    public boolean isBeside(int head) {
        return isBeside(plan.head(head));
    }

    private static boolean isBeside(Head head) {
        return head.gathered && head.main != null;
    }

    /** Whether the statements of this head have this column. */
    public boolean gives(int head, int column) {
        return starts.containsKey(head)
                && Arrays.stream(start(head, ENDS)).anyMatch(spot -> effects[spot] == carried(column));
    }

    /** A peer need not have the edition that brought a head. */
    public boolean knows(int head) {
        return starts.containsKey(head);
    }

    /** -1 for a head that this peer does not know. */
    public int tableOf(int head) {
        return !knows(head) ? -1 : tables[start(head, ENDS)[0]];
    }

    /** Whether the addressee's mappings let rows through by what this changes: by a column, or by the existence of another row. */
    public boolean isTested(int head, int effect) {
        int[] onward = edges[start(head, effect)[0]];
        for (int e = 0; e < onward.length; e += 2) {
            if (effects[onward[e] >> 2] < 0 && (effect >= 0 || (onward[e] & 1) == 0)) {
                return true;
            }
        }
        return false;
    }

    private int[] start(int head, int effect) {
        int[][] ofHead = starts.get(head);
        return ofHead[(effect - REPEATS < ofHead.length ? effect : ANYTHING) - REPEATS];
    }

    /** Without a route it is an upper bound, which costs nothing. */
    public BitSet of(int head, int effect, Route route) {
        if (answers.size() > 5_000) {
            answers.clear();
        }
        return answers.computeIfAbsent(new Question(start(head, effect), route), question -> search(head, question));
    }

    private boolean isHere(Mapping mapping) {
        return mapping.target().equals(plan.peers.get(plan.self));
    }

    /** The route blocks only what anchors alone have carried. */
    private BitSet search(int head, Question asked) {
        Mapping mapping = plan.mappings.get(head / Plan.HEADS - 1);
        BitSet found = new BitSet();
        BitSet seen = new BitSet();
        Deque<Integer> queue = new ArrayDeque<>();
        for (int start : asked.from) {
            queue.add(start * 4 + (asked.route == null ? 0 : effects[asked.from[0]] < 0 ? BY_ROW : BY_VALUE));
            arrive(
                    effects[start] == REPEATS
                            ? -1
                            : place(mapping, mapping.head().get(head % Plan.HEADS), effects[start], false),
                    found);
        }
        while (!queue.isEmpty()) {
            int at = queue.remove();
            int[] onward = edges[at >> 2];
            for (int e = 0; e < onward.length; e += 2) {
                int next = onward[e] & (at | ~3);
                if ((next & 1) != 0 && isEcho(next >> 2, asked.route, (next & 3) == BY_VALUE)) {
                    continue;
                }
                arrive(onward[e + 1], found);
                if ((next & 1) == 0) {
                    found.or(byAnyRoute[next >> 2]);
                } else if (!seen.get(next)) {
                    seen.set(next);
                    queue.add(next);
                }
            }
        }
        return found;
    }

    /** A row does not come back to a table, but its values do, into the columns that they have not been in. */
    private boolean isEcho(int spot, Route route, boolean isOfValue) {
        if (effects[spot] < 0) {
            return route.has(tables[spot]);
        }
        int column = Route.place(tables[spot], effects[spot] / 2);
        return isOfValue ? route.visited(column, false) : route.has(tables[spot]) && circling.contains(column);
    }

    private int place(Mapping mapping, Atom atom, int effect, boolean isGuarded) {
        if (!isHere(mapping)) {
            return -1;
        }
        Place place = new Place(plan.rel(atom.table().name()).index, Math.max(effect, -1), isGuarded);
        if (!places.contains(place)) {
            places.add(place);
        }
        return places.indexOf(place);
    }

    private int[] edges(Spot at, List<Reader> readers) {
        IntStream.Builder found = IntStream.builder();
        for (Reader reader : readers) {
            for (Head head : contradicts(at.constants, reader.atom) ? new Head[0] : plan.heads(reader.mapping)) {
                boolean drives = head.body.get(head.driver) == reader.atom;
                boolean keeps = isSubject(Head.term(reader.atom, at.subjectColumn), head);
                boolean isScouted =
                        keeps && head.guard != null && !head.mapping.source().equals(head.mapping.target());
                Onward onward = (effect, how) -> found.add(spot(head, keeps, effect) * 4 + (drives ? how : 0))
                        .add(
                                effect == REPEATS && isBeside(head)
                                        ? -1
                                        : place(head.mapping, head.atom, effect, isScouted));
                if (at.effect < 0) {
                    ofRow(at.effect == FRESH && !keeps ? APPEARS : at.effect, reader.atom, head, drives, onward);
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
        List<Term> given = constants.computeIfAbsent(
                head,
                _ -> head.atom.terms().stream()
                        .filter(t -> t.value() instanceof Literal && stands(head, t.column()))
                        .map(t -> new Term(
                                t.column(),
                                new Literal(head.atom
                                        .table()
                                        .columns()
                                        .get(t.column())
                                        .type()
                                        .fitOrKeep(((Literal) t.value()).value()))))
                        .toList());
        int column = keepsSubject ? subjectColumn(head) : -1;
        long kind = given.isEmpty() ? 0 : constantNumbers.computeIfAbsent(given, _ -> constantNumbers.size() + 1);
        Integer number = numbers.putIfAbsent(
                (((kind << 20) + head.table << 11) + column + 1 << 11) + effect - REPEATS, spots.size());
        if (number == null) {
            spots.add(new Spot(head.table, given, column, effect));
        }
        return number != null ? number : spots.size() - 1;
    }

    /** Whether a constant that this head gives is sure to be its row's value. */
    private boolean stands(Head head, int column) {
        return !isCell(head, column) || !isOverruled.test(head.table);
    }

    private static boolean isCell(Head head, int column) {
        return column < head.atom.table().columns().size()
                && head.terms.get(column) != null
                && !head.key.contains(column);
    }

    private static IntStream cells(Head head) {
        return IntStream.range(0, head.terms.size()).filter(c -> isCell(head, c));
    }

    /** Whether this column of the head is made from a column of the atom outside its key. */
    private static boolean feeds(Atom atom, Head head, int column) {
        return atom.terms().stream()
                .anyMatch(term -> !atom.table().key().contains(term.column())
                        && term.value() instanceof Variable(int slot)
                        && head.termSlots.get(column).contains(slot));
    }

    private static boolean refers(Atom child, Term term, Atom parent) {
        return child.table().foreignKeys().stream()
                .anyMatch(key -> key.parent().equals(parent.table().name())
                        && key.columns().contains(term.column()));
    }

    /** Whether a match can fail for this term. A join along a foreign key cannot. */
    private static boolean filters(Mapping mapping, Atom atom, Term term) {
        return !(term.value() instanceof Variable(int slot))
                || mapping.conditions().stream()
                        .anyMatch(condition -> condition.slots().contains(slot))
                || mapping.body().stream()
                        .anyMatch(other -> other != atom
                                && other.terms().stream()
                                        .anyMatch(same -> same.value().equals(term.value())
                                                && !refers(atom, term, other)
                                                && !refers(other, same, atom)));
    }

    private static void ofRow(int effect, Atom atom, Head head, boolean drives, Onward onward) {
        boolean repeats = effect == REPEATS;
        if (isBeside(head)) {
            if (repeats && !Collections.disjoint(Head.slots(atom), Head.slots(head.atom))) {
                onward.add(REPEATS, 0);
            }
        } else if (effect == FRESH
                ? drives || head.guard == null
                : !repeats || drives || atom.terms().stream().anyMatch(term -> filters(head.mapping, atom, term))) {
            onward.add(effect == ENDS || drives ? effect : ANYTHING, BY_ROW);
            cells(head)
                    .filter(c -> repeats || !drives || !feeds(atom, head, c))
                    .forEach(c -> onward.add(carried(c), BY_ROW));
        }
    }

    private static void ofColumn(Spot at, Atom atom, Head head, boolean drives, Onward onward) {
        int column = at.effect / 2;
        Expression read = Head.term(atom, column);
        if (read == null || isBeside(head) && at.effect == carried(column)) {
            return;
        }
        int slot = read instanceof Variable v ? v.slot() : -1;
        boolean filters = filters(head.mapping, atom, new Term(column, read));
        boolean isJoined = head.mapping.body().stream()
                .anyMatch(other -> other != atom && Head.slots(other).contains(slot));
        boolean moves = (filters || isJoined)
                && !isBeside(head)
                && at.constants.stream().noneMatch(constant -> constant.column() == column);
        for (int c = 0; c < head.terms.size(); c++) {
            if (head.termSlots.get(c).contains(slot) && isCell(head, c)) {
                onward.add(written(c) + at.effect % 2, BY_VALUE);
            } else {
                moves |= head.termSlots.get(c).contains(slot);
            }
        }
        // A filter also takes away values that came by other routes than this one.
        if (moves) {
            onward.add(ANYTHING, BY_ROW);
            cells(head)
                    .filter(c -> !head.termSlots.get(c).contains(slot))
                    .forEach(c -> onward.add(carried(c), filters && feeds(atom, head, c) ? 0 : BY_ROW));
        }
    }
}
