package org.crosswalk.log;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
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
