package org.crosswalk.plan;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.plan.Rule.Read;
import org.crosswalk.value.Expression;
import org.jspecify.annotations.Nullable;

/** Finds the body row that one head row stands for, and the cells of the body that each of its values comes from. */
final class Inputs {
    final Body body;

    /** The atom that the head row stands for, and whose source its existence inherits. */
    final int driver;

    private final List<Integer> keySlots;
    private final BitSet determined;
    private final List<Integer> carried;
    private final Set<Integer> identifying;

    Inputs(Body body, Head head) {
        this.body = body;
        keySlots = Term.slotsOf(head.key());
        determined = body.closure(keySlots);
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

    /**
     * The cells that a term is computed from, the driver's first. The cell that asks a look-up table stands for the answer. A key
     * column is no cell, so there may be none. A constant says what the filters have found, so it comes from the cells that those test.
     */
    List<Read> operands(Term term) {
        return (term.slots().isEmpty() && term instanceof Term.Computed ? filtered() : sources(term.slots()).stream())
                .map(this::askerOrItself)
                .filter(read -> read.column() != EXISTS)
                .distinct()
                .toList();
    }

    /** The cells of look-up tables that a term is computed from, for which their askers stand among its operands. */
    List<Read> answers(Term term) {
        return sources(term.slots()).stream()
                .filter(read -> read.column() != EXISTS && !askerOrItself(read).equals(read))
                .toList();
    }

    /** For a term without operands, the row whose existence it comes with. */
    Read row(Term term) {
        return sources(term.slots()).stream().findFirst().orElse(new Read(driver, EXISTS, -1));
    }

    /** The cells that choose the parents which these operands are in, as a student's faculty does the faculty. */
    List<Read> choosers(List<Read> operands) {
        BitSet reached = body.closure(atom(driver).key());
        Set<Read> found = new LinkedHashSet<>();
        Set<Integer> seen = new HashSet<>(List.of(driver));
        Queue<Integer> open = new ArrayDeque<>();
        operands.stream().map(Read::atom).filter(seen::add).forEach(open::add);
        while (!open.isEmpty()) {
            int parent = open.remove();
            for (int child = 0; child < body.atoms().size(); child++) {
                for (Body.Use use : atom(child).cells()) {
                    if (child != parent
                            && Body.determines(reached, atom(child))
                            && chooses(use.slot(), atom(parent))
                            && found.add(new Read(child, use.column(), use.slot()))
                            && seen.add(child)) {
                        open.add(child);
                    }
                }
            }
        }
        operands.forEach(found::remove);
        return List.copyOf(found);
    }

    /** Whether the head's key leaves one row for this atom. */
    boolean isDetermined(int atom) {
        return Body.determines(determined, atom(atom));
    }

    Flows.Column columnOf(Read read) {
        return new Flows.Column(atom(read.atom()).relation(), read.column());
    }

    /** A new value in a slot of either key makes another row, and does not change this one. */
    private boolean chooses(int slot, Body.Atom parent) {
        int column = parent.columnOf(slot);
        return column >= 0
                && !keySlots.contains(slot)
                && !atom(driver).key().contains(slot)
                && (parent.key().contains(slot)
                        || parent.relation().table().uniques().stream().anyMatch(unique -> unique.contains(column)));
    }

    private int driver(Head head) {
        Comparator<Integer> fitness = Comparator.<Integer>comparingLong(i -> keySlots.stream()
                        .filter(body.closure(atom(i).key())::get)
                        .count())
                .thenComparing(this::isDetermined)
                .thenComparing(i -> !isPart(atom(i), head))
                .thenComparingLong(
                        i -> atom(i).slots().filter(carried::contains).count())
                .thenComparing(i -> atom(i).relation()
                        .table()
                        .name()
                        .equals(head.relation().table().name()))
                .thenComparingInt(i -> -i);
        return IntStream.range(0, body.atoms().size()).boxed().max(fitness).orElseThrow();
    }

    /** Whether the head takes values both from this row and from the one that it belongs to, as from an address and its student. */
    private boolean isPart(Body.Atom part, Head head) {
        return !part.relation().table().name().equals(head.relation().table().name())
                && body.atoms().stream()
                        .filter(whole -> !whole.equals(part) && part.refersTo(whole))
                        .filter(whole -> keySlots.stream().allMatch(body.closure(whole.key())::get))
                        .flatMap(whole -> whole.cells().stream())
                        .anyMatch(use -> carried.contains(use.slot()) && !keySlots.contains(use.slot()));
    }

    private Stream<Read> filtered() {
        return sources(body.atoms().stream()
                        .flatMap(atom -> atom.cells().stream())
                        .map(Body.Use::slot)
                        .filter(body::isFiltered)
                        .toList())
                .stream();
    }

    private List<Read> sources(List<Integer> slots) {
        return slots.stream()
                .map(this::source)
                .sorted(Comparator.comparing((Read read) -> read.column() == EXISTS)
                        .thenComparing(read -> read.atom() != driver))
                .toList();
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

    private Read askerOrItself(Read direct) {
        Read asker = isEntity(direct.atom()) ? null : asker(direct.atom());
        return asker == null ? direct : asker;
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

    private Body.Atom atom(int index) {
        return body.atoms().get(index);
    }
}
