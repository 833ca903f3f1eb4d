package org.crosswalk.core.edit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.model.value.Value;

/** Finds the rows that show, and that a transaction makes one with its own: by a name that it gives, or by the names of their parents. Only the names at its end count. */
final class Mergers {
    private record Id(Rel table, Value value) {}

    private final Plan plan;
    private final Tables shown;

    /** The rows whose names the transaction has typed. */
    private final Map<Id, Draft> named = new HashMap<>();

    /** Those that were there before, by the index of their names and their new name. */
    private final ListMultimap<Object, Image> renamed = ArrayListMultimap.create();

    private final Set<Id> deleted = new HashSet<>();

    /** The rows that it leaves without the name or key that they show, each as its table and that key. */
    private final Set<Object> outdated = new HashSet<>();

    /** For an id: itself, and those that it becomes one with. */
    private final Map<Id, List<Value>> alike = new HashMap<>();

    Mergers(Plan plan, Tables shown, List<Draft> drafts) {
        this.plan = plan;
        this.shown = shown;
        for (Draft draft : drafts) {
            if (draft.base != null
                    && (draft.rel.naming() instanceof int[] naming
                            ? draft.isDeleted || !draft.base.at(naming).equals(EditRunner.pick(draft.values, naming))
                            : draft.isMoved())) {
                outdated.add(List.of(draft.rel, draft.base.at(draft.rel.key)));
            }
            if (draft.isDeleted && draft.rel.naming() != null) {
                deleted.add(new Id(draft.rel, draft.key().getFirst()));
            } else if (draft.rel.naming() != null && draft.hasTyped(draft.rel.naming())) {
                named.put(new Id(draft.rel, draft.key().getFirst()), draft);
                if (draft.base != null) {
                    renamed.put(
                            List.of(draft.rel.byName(), EditRunner.pick(draft.values, draft.rel.naming())), draft.base);
                }
            }
        }
    }

    /** The row that it was made from is not among them. */
    List<Image> of(Draft draft) {
        if (named.isEmpty()) {
            return List.of();
        }
        Rel rel = draft.rel;
        return rowsLike(rel.naming() == null ? rel.byKey : rel.byName(), draft.values)
                .filter(row -> draft.base == null
                        || draft.isMoved()
                        || !row.at(rel.key).equals(draft.base.at(rel.key)))
                .toList();
    }

    /** The rows that the transaction enters, and then deletes under a key that turns out to be theirs. */
    List<Draft> deletedUnderAnotherKey(List<Draft> drafts) {
        Map<Object, Integer> deletes = new HashMap<>();
        for (Draft gone : named.isEmpty() ? List.<Draft>of() : drafts) {
            if (gone.isDeleted && gone.rel.naming() == null) {
                keysLike(gone).forEach(key -> deletes.merge(key, gone.deletedAfter, Math::max));
            }
        }
        return IntStream.range(0, deletes.isEmpty() ? 0 : drafts.size())
                .filter(i -> drafts.get(i).base == null
                        && keysLike(drafts.get(i)).anyMatch(key -> i < deletes.getOrDefault(key, 0)))
                .mapToObj(drafts::get)
                .toList();
    }

    private Stream<Object> keysLike(Draft draft) {
        return valuesLike(draft.rel.byKey, draft.values).stream().map(key -> List.of(draft.rel, key));
    }

    private List<List<Value>> valuesLike(Access access, Value[] row) {
        List<List<Value>> choices = Arrays.stream(access.columns())
                .mapToObj(column -> plan.parentWithId(access.rel(), column) instanceof Rel parent
                        ? idsLike(new Id(parent, row[column]))
                        : List.of(row[column]))
                .toList();
        return Lists.cartesianProduct(choices);
    }

    private Stream<Image> rowsLike(Access access, Value[] row) {
        return valuesLike(access, row).stream()
                .flatMap(values -> Stream.concat(
                        shown.find(access, values).stream()
                                .filter(found -> found.at(access.columns()).equals(values))
                                .filter(found -> !outdated.contains(List.of(found.rel(), found.at(found.rel().key)))),
                        renamed.get(List.of(access, values)).stream()));
    }

    private List<Value> idsLike(Id id) {
        // It is entered at once, since a row may be named by itself.
        if (alike.putIfAbsent(id, List.of(id.value)) == null && id.table.naming() != null && !deleted.contains(id)) {
            Value[] row = named.get(id) instanceof Draft draft
                    ? draft.values
                    : shown.row(id.table, List.of(id.value)) instanceof Image other ? other.values() : null;
            if (row != null) {
                alike.put(
                        id,
                        Stream.concat(
                                        Stream.of(id.value),
                                        rowsLike(id.table.byName(), row).map(other -> other.values()[id.table.key[0]]))
                                .distinct()
                                .toList());
            }
        }
        return requireNonNull(alike.get(id));
    }
}
