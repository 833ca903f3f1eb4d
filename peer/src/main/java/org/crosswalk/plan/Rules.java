package org.crosswalk.plan;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.plan.Rule.Read;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Compiles one head row to a {@link Rule}. Above all it finds, for each head cell, the body cell that is its source. */
final class Rules {
    private static final Term TRUE =
            new Term.Computed(new Expression.Literal(new Value.Bool(true)), Type.of(Type.Kind.BOOLEAN), 0);

    private final Body body;
    private final List<Integer> keySlots;
    private final BitSet structural = new BitSet();
    private final BitSet determined;
    private final int driver;
    private final List<Integer> carried;
    private final Set<Integer> identifying;

    private Rules(Body body, Head head, List<Term> key) {
        this.body = body;
        keySlots = Term.slotsOf(key);
        determined = body.closure(keySlots);
        keySlots.forEach(structural::set);
        Term.slotsOf(head.ifPlaceholder()).forEach(structural::set);
        body.conditions().forEach(condition -> condition.slots().forEach(structural::set));
        body.atoms().forEach(atom -> atom.key().forEach(structural::set));
        IntStream.range(0, body.constants().size()).filter(body::isJoined).forEach(structural::set);
        identifying = new HashSet<>(keySlots);
        head.terms().forEach((column, term) -> {
            if (head.relation().table().foreignKeys().stream()
                    .anyMatch(fk -> fk.columns().contains(column))) {
                identifying.addAll(term.slots());
            }
        });
        carried = Term.slotsOf(List.copyOf(head.terms().values()));
        driver = driver(head);
    }

    static Rule compile(int id, int mapping, Body body, Head head, Toll toll, Set<Integer> echoes) {
        Rules rules = new Rules(body, head, head.key());
        boolean computes = toll.fromRealValues() > 0;
        boolean leavesOut = head.terms().keySet().stream().anyMatch(column -> isStopgap(head, column));
        Rule.Cell existence = rules.cell(EXISTS, TRUE, computes || leavesOut);
        List<Rule.Cell> cells = new ArrayList<>(List.of(existence));
        head.terms().forEach((column, term) -> {
            if (isStopgap(head, column)) {
                boolean isDefault = head.defaults().contains(column);
                cells.add(new Rule.Cell(column, term, existence.reads(), isDefault, true, true, existence.sharing()));
            } else if (head.relation().keyPosition(column) < 0) {
                cells.add(rules.cell(column, term, computes || Subject.copiedBy(body, term) < 0));
            }
        });
        List<Integer> group = rules.isOneToOne() ? null : rules.keySlots;
        boolean erases =
                rules.isDetermined(rules.driver) && head.ifPlaceholder().isEmpty();
        return new Rule(
                id,
                mapping,
                body,
                head.relation(),
                head.key(),
                cells,
                rules.structural,
                head.ifPlaceholder(),
                group,
                erases,
                toll,
                echoes);
    }

    private static boolean isStopgap(Head head, int column) {
        return head.relation().keyPosition(column) < 0
                && (head.defaults().contains(column)
                        || (head.terms().get(column) instanceof Term.Invented term && term.sort() == Names.Sort.LOOSE));
    }

    /** The table of the body row that the head row stands for, and whose source its existence inherits. */
    static Relation driver(Body body, Head head) {
        return body.atoms().get(new Rules(body, head, head.key()).driver).relation();
    }

    /** Each row of the first atom offers the value of its key column {@code id} to the placeholder {@code name}. */
    static Rule offer(Body body, int id, Term name) {
        Relation relation = body.atoms().getFirst().relation();
        Term value = new Term.Computed(new Expression.Variable(id), relation.type(id), 0);
        Rules rules = new Rules(body, new Head(relation, new TreeMap<>(), Set.of(), List.of()), List.of(name));
        Rule.Cell cell = new Rule.Cell(
                0, value, rules.reads(new Read(0, EXISTS, -1), value), false, false, true, Rule.Sharing.NONE);
        return new Rule(
                0,
                0,
                body,
                null,
                List.of(name),
                List.of(cell),
                rules.structural,
                List.of(),
                null,
                false,
                Toll.NONE,
                Set.of());
    }

    /** The body row that the head row stands for. */
    private int driver(Head head) {
        Comparator<Integer> fitness = Comparator.<Integer>comparingLong(i -> keySlots.stream()
                        .filter(body.closure(atom(i).key())::get)
                        .count())
                .thenComparing(this::isDetermined)
                .thenComparingLong(
                        i -> atom(i).slots().filter(carried::contains).count())
                .thenComparing(i -> atom(i).relation()
                        .table()
                        .name()
                        .equals(head.relation().table().name()))
                .thenComparingInt(i -> -i);
        return IntStream.range(0, body.atoms().size()).boxed().max(fitness).orElseThrow();
    }

    private Rule.Cell cell(int column, Term term, boolean converts) {
        Read direct = term.slots().stream()
                .map(this::source)
                .min(Comparator.comparing((Read read) -> read.column() == EXISTS)
                        .thenComparing(read -> read.atom() != driver))
                .orElse(new Read(driver, EXISTS, -1));
        Read asker = isEntity(direct.atom()) ? null : asker(direct.atom());
        Read carrier = asker == null ? direct : asker;
        Rule.Sharing sharing = isOneToOne()
                ? Rule.Sharing.NONE
                : isDetermined(carrier.atom()) ? Rule.Sharing.SAME_SOURCE : Rule.Sharing.ANY_SOURCE;
        boolean changes = converts || asker != null || sharing != Rule.Sharing.NONE;
        return new Rule.Cell(column, term, reads(carrier, term), false, false, changes, sharing);
    }

    private List<Read> reads(Read carrier, Term term) {
        Set<Read> reads = new LinkedHashSet<>(List.of(carrier));
        for (int i = 0; i < body.atoms().size(); i++) {
            reads.add(new Read(i, EXISTS, -1));
            for (Body.Use use : atom(i).cells()) {
                if (structural.get(use.slot()) || term.slots().contains(use.slot())) {
                    reads.add(new Read(i, use.column(), use.slot()));
                }
            }
        }
        return List.copyOf(reads);
    }

    /** The cell that gives a slot its value. The source of a key column is that of its row. */
    private Read source(int slot) {
        int best = IntStream.range(0, body.atoms().size())
                .filter(i -> atom(i).columnOf(slot) >= 0)
                .boxed()
                .min(Comparator.comparing((Integer i) -> i != driver).thenComparing(i -> !isEntity(i)))
                .orElseThrow();
        return atom(best).key().contains(slot)
                ? new Read(best, EXISTS, -1)
                : new Read(best, atom(best).columnOf(slot), slot);
    }

    /** The cell whose value was looked up in this atom, perhaps by way of other look-up tables, or null. */
    private @Nullable Read asker(int lookUp) {
        Set<Integer> seen = new HashSet<>(List.of(lookUp));
        for (Queue<Integer> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            Set<Integer> linked = linked(atom(open.remove()));
            for (int i = 0; i < body.atoms().size(); i++) {
                for (Body.Use use : atom(i).cells()) {
                    if (linked.contains(use.slot()) && isEntity(i)) {
                        return new Read(i, use.column(), use.slot());
                    }
                    if (linked.contains(use.slot()) && seen.add(i)) {
                        open.add(i);
                    }
                }
            }
        }
        return null;
    }

    /** An atom's own variables, and those that a condition compares with them. */
    private Set<Integer> linked(Body.Atom atom) {
        Set<Integer> own = new HashSet<>(atom.slots().toList());
        Set<Integer> linked = new HashSet<>(own);
        body.conditions().stream()
                .map(Expression::slots)
                .filter(slots -> slots.stream().anyMatch(own::contains))
                .forEach(linked::addAll);
        return linked;
    }

    /** Whether the head is about this row, as an exam is about its student. Otherwise it is a filter or a look-up table. */
    private boolean isEntity(int atom) {
        return atom == driver || atom(atom).slots().anyMatch(keySlots::contains) || isParent(atom(atom));
    }

    /** The head keeps the key by which the row was joined, or names the row in some other way beside what it takes from it. */
    private boolean isParent(Body.Atom atom) {
        return atom.key().stream().allMatch(slot -> carried.contains(slot) && body.isJoined(slot))
                || (atom.slots().anyMatch(identifying::contains)
                        && atom.slots().filter(carried::contains).count() > 1);
    }

    private boolean isOneToOne() {
        return IntStream.range(0, body.atoms().size()).allMatch(this::isDetermined);
    }

    private boolean isDetermined(int atom) {
        return Body.determines(determined, atom(atom));
    }

    private Body.Atom atom(int index) {
        return body.atoms().get(index);
    }
}
