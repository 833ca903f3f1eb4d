package org.crosswalk.core.admission.holds;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Which items' visible rows may change with an item. It goes by all that has ever been bound, so it does not depend on what shows. */
public final class RelatedRows {
    private final Plan plan;
    private final Rows rows;
    private final Visibility visibility;
    /** One index for each column that can hold a placeholder. */
    private final List<Access> mentions;

    private Map<Value, List<Value>> same = new HashMap<>();

    public RelatedRows(Plan plan, Rows rows, Visibility visibility) {
        this.plan = plan;
        this.rows = rows;
        this.visibility = visibility;
        mentions = Visibility.placeholderIndexes(plan);
    }

    /** {@code seen} are the values whose rows were given before. */
    public void forEach(Row row, Set<Value> seen, Consumer<Row> visitor) {
        mentioning(row, seen).forEach(id -> visitor.accept(rows.get(id)));
        forEachMerged(row, visitor);
    }

    /** The same for a visitor that says whether it keeps an item. Most of the others do not stay in the heap. */
    public void glanceAtEach(Row row, Predicate<Row> keeps) {
        mentioning(row, new HashSet<>()).forEach(id -> rows.glance(() -> keeps.test(rows.get(id))));
        forEachMerged(row, other -> {
            var _ = keeps.test(other);
        });
    }

    /** The items that have a placeholder whose value depends on this one. They can be any number. */
    List<Key> mentioning(Row row, Set<Value> seen) {
        if (!(row.rel.isBindings() || mayVoidAFill(row)) || seen.contains(row.key.getFirst())) {
            return List.of();
        }
        List<Key> ids = new ArrayList<>();
        for (Value value : everSame(row.key.getFirst())) {
            seen.add(value);
            mentions.forEach(access -> ids.addAll(rows.ids(access, List.of(value))));
        }
        return ids;
    }

    /** The item itself, and those that it merges or moves with. */
    void forEachMerged(Row row, Consumer<Row> visitor) {
        if (!row.rel.isBindings()) {
            spellings(row).forEach(visitor);
            movedWith(row).forEach(moved -> spellings(moved).forEach(visitor));
        }
    }

    /** Tries the items that its own row may depend on: those that it merges or moves with, and the bindings of its placeholders. */
    public boolean anyGround(Row row, Predicate<Row> test) {
        if (Iterables.any(spellings(row), test::test) || Iterables.any(movedWith(row), test::test)) {
            return true;
        }
        if (!rows.isEmpty(plan.byBoundValue) && Iterables.any(row.events, visibility::shows)) {
            Set<Value> values = new LinkedHashSet<>(row.key);
            row.events.forEach(event -> values.addAll(Plan.valuesOf(event.body)));
            for (Value value : values) {
                for (Value other : Unknown.canBeBound(value) ? everSame(value) : List.<Value>of()) {
                    if (Unknown.canBeBound(other) && test.test(rows.get(plan.bindings, List.of(other)))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Whether a fill counts depends on the rows that have, or are given, its id. */
    private boolean mayVoidAFill(Row row) {
        if (!plan.owners.contains(row.rel) || rows.isEmpty(plan.byBoundValue)) {
            return false;
        }
        List<Value> same = everSame(row.key.getFirst());
        long fills = same.stream()
                .filter(value -> Unknown.canBeBound(value) && !Unknown.CODE.is(value))
                .map(value -> rows.get(plan.bindings, List.of(value)))
                .filter(item -> item.events.stream()
                        .anyMatch(event ->
                                event.body.cells().length > Binding.OFFER && event.body.cell(Binding.OFFER) != null))
                .count();
        return fills > 1 || (fills == 1 && row.key.getFirst().isReal());
    }

    List<Row> spellings(Row row) {
        List<List<Value>> keys = everSpelled(row.rel, row.rel.key, row.key);
        if (keys.size() == 1) {
            return List.of(row);
        }
        List<Row> items = new ArrayList<>(keys.size());
        for (List<Value> key : keys) {
            if (rows.mayHave(row.rel, key)) {
                items.add(rows.get(row.rel, key));
            }
        }
        return items;
    }

    List<List<Value>> everSpelled(Rel rel, int[] columns, List<Value> values) {
        return Tables.product(rel, columns, values, this::everSame);
    }

    private List<Row> movedWith(Row row) {
        if (!rows.hasMoves(row.rel)) {
            return List.of();
        }
        Set<Value> births = new HashSet<>();
        row.events.forEach(event -> births.add(event.body.identity()));
        row.state().lives(row.rel).forEach(life -> births.add(life.identity()));
        return births.stream()
                .flatMap(birth -> rows.find(row.rel.byBirth, List.of(birth), null, Integer.MAX_VALUE).stream())
                .toList();
    }

    /** The items whose timelines have these values. The index also has those that got them by events which were taken back, and that depends on arrival. */
    List<Row> everListed(Access access, List<Value> values) {
        List<Row> all = rows.find(access, values, null, Integer.MAX_VALUE);
        return all.isEmpty()
                ? all
                : all.stream()
                        .filter(item -> values.stream()
                                .allMatch(value -> (!item.rel.isBindings() && item.key.contains(value))
                                        || everGiven(item).contains(value)))
                        .toList();
    }

    private List<Value> everGiven(Row item) {
        List<Value> values = new ArrayList<>();
        rows.reach(item, Tau.NONE);
        for (Event event : item.events) {
            if (!event.isAnti() && visibility.mayShow(event)) {
                values.addAll(Plan.valuesOf(event.body));
            }
        }
        return values;
    }

    /** All values that may at some time, for some reader, stand for the same as this one. */
    List<Value> everSame(Value value) {
        return same.computeIfAbsent(value, this::findSame);
    }

    /** After events have come, or retractions have been uncovered. Holds change nothing here. */
    void forget() {
        same = new HashMap<>();
    }

    private List<Value> findSame(Value value) {
        List<Value> found = new ArrayList<>(List.of(value));
        for (int i = 0; i < found.size(); i++) {
            Value next = found.get(i);
            List<Value> more = Binding.everBoundTo(
                    Unknown.usual(next),
                    bound -> everListed(plan.byBoundValue, bound).stream()
                            .map(item -> item.key)
                            .toList());
            if (Unknown.canBeBound(next) && !Unknown.CODE.is(next) && !rows.isEmpty(plan.byBoundValue)) {
                more.addAll(everGiven(rows.get(plan.bindings, List.of(next))));
            }
            for (Value other : more) {
                if (!(other instanceof Value.Null) && !found.contains(other)) {
                    found.add(other);
                }
            }
        }
        return found;
    }
}
