package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** A cell of a rule that reads what was recalled with an edit. */
record RecallingCell(Rule rule, Rule.Cell cell) {
    /** By the table of the edited row. */
    static ListMultimap<Relation, RecallingCell> in(List<Rule> rules, Predicate<Rule.Carries> isWanted) {
        ListMultimap<Relation, RecallingCell> found = ArrayListMultimap.create();
        for (Rule rule : rules) {
            rule.cells().stream()
                    .filter(cell -> isWanted.test(rule.carries())
                            && rule.carries() != Rule.Carries.STRAY_PATCHES
                            && !rule.recallsOwnRow()
                            && !cell.recalled().isEmpty()
                            && !cell.recalled().contains(cell.carrier()))
                    .forEach(cell -> found.put(
                            rule.body().atoms().get(cell.carrier().atom()).relation(), new RecallingCell(rule, cell)));
        }
        return found;
    }

    /** The atom of the edited row. */
    int edited() {
        return cell.carrier().atom();
    }

    Relation target() {
        return requireNonNull(rule.target());
    }

    Relation relation(int atom) {
        return rule.body().atoms().get(atom).relation();
    }

    /** Where a parent's patch travels with its children, their atom. */
    int child() {
        return cell.recalled().getFirst().atom();
    }

    /** Whether a parent's patch goes home in each child. One that is a row of its own at home gets there with any one. */
    boolean standsForChild() {
        return rule.carries() == Rule.Carries.PATCHES_WITH_CHILDREN && child() == rule.driver();
    }

    /** The rows of {@link #child} that foreign keys lead from to an edited row, with at most so many under each parent. */
    Stream<RowId> children(RowId edited, Function<RowId, @Nullable List<Value>> rows, Overlay overlay, int most) {
        Stream<RowId> found = Stream.of(edited);
        List<Integer> way = wayUp().reversed();
        for (int i = 1; i < way.size(); i++) {
            Reference reference = reference(way.get(i), way.get(i - 1));
            found = found.map(row -> reference.childrenOf(rows.apply(row)))
                    .filter(Objects::nonNull)
                    .flatMap(slot -> overlay.findAtMost(slot, most).stream());
        }
        return found;
    }

    /** The row of the edited atom that they lead to from a child, if any. */
    @Nullable
    RowId editedRow(@Nullable List<Value> child, Function<RowId, @Nullable List<Value>> rows) {
        Map<Integer, Value> slots = new HashMap<>();
        List<Integer> way = wayUp();
        List<Value> row = child;
        RowId id = null;
        for (int i = 1; i < way.size() && row != null; i++) {
            bind(rule.body().atoms().get(way.get(i - 1)), row, slots);
            id = rowOf(rule.body().atoms().get(way.get(i)), slots);
            row = id == null ? null : rows.apply(id);
        }
        return row == null ? null : id;
    }

    /** The atoms from the child's to the edited one. */
    private List<Integer> wayUp() {
        List<Body.Atom> atoms = rule.body().atoms();
        List<Integer> ancestors = rule.body().withParents(child(), _ -> true);
        List<Integer> way = new ArrayList<>(List.of(edited()));
        while (way.getFirst() != child()) {
            int parent = way.getFirst();
            way.addFirst(ancestors.stream()
                    .filter(atom -> atom != parent
                            && atoms.get(atom)
                                    .keysTo(atoms.get(parent))
                                    .findAny()
                                    .isPresent())
                    .findFirst()
                    .orElseThrow());
        }
        return way;
    }

    private Reference reference(int child, int parent) {
        List<Body.Atom> atoms = rule.body().atoms();
        return new Reference(
                relation(child),
                atoms.get(child).keysTo(atoms.get(parent)).findFirst().orElseThrow(),
                relation(parent));
    }

    /** Visits the cells that it recalls of the parents of a row of one atom, and of theirs. */
    void forEachOfParents(
            int first, List<Value> child, Function<RowId, @Nullable List<Value>> rows, ObjIntConsumer<RowId> visitor) {
        List<Body.Atom> atoms = rule.body().atoms();
        Map<Integer, Value> slots = new HashMap<>();
        bind(atoms.get(first), child, slots);
        // Each parent comes after the row that refers to it.
        for (Rule.Read read : cell.recalled()) {
            Body.Atom atom = atoms.get(read.atom());
            RowId id = read.atom() == first ? null : rowOf(atom, slots);
            List<Value> parent = id == null ? null : rows.apply(id);
            if (id != null && parent != null) {
                bind(atom, parent, slots);
                visitor.accept(id, read.column());
            }
        }
    }

    private static void bind(Body.Atom atom, List<Value> row, Map<Integer, Value> slots) {
        atom.slots().forEach(slot -> slots.putIfAbsent(slot, row.get(atom.columnOf(slot))));
    }

    private static @Nullable RowId rowOf(Body.Atom atom, Map<Integer, Value> slots) {
        List<Value> key = new ArrayList<>();
        for (int slot : atom.key()) {
            Value value = slots.getOrDefault(slot, Value.NULL);
            if (value instanceof Value.Null) {
                return null;
            }
            key.add(atom.relation().type(atom.columnOf(slot)).fitOrKeep(value));
        }
        return RowId.of(atom.relation(), key);
    }
}
