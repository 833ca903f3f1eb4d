package org.crosswalk.log;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Tables;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.RowId;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Carries out the edits of one local transaction, with their ON DELETE and ON UPDATE actions, on drafts of the visible rows. */
final class Editor {
    /** {@code isFill} if the row gets its new key by a binding. */
    private record Change(
            Relation relation,
            Ties.Identity row,
            @Nullable List<Value> before,
            @Nullable List<Value> after,
            boolean isFill) {}

    /** The children that a parent has left behind, although their foreign key says RESTRICT. */
    private record Restriction(Reference reference, List<Value> parent, Set<Ties.Identity> children) {}

    final Map<RowId, Draft> drafts = new LinkedHashMap<>();
    final Fills fills;
    final Overlay overlay;
    private final Tables tables;
    private final Admission admission;
    /** A row whose key is bound moves only once the transaction is logged, but later edits know it by its new key. */
    private final BiMap<RowId, RowId> rekeyed = HashBiMap.create();

    private final Queue<Change> unfollowed = new ArrayDeque<>();
    private boolean isFollowing;
    private final Ties ties;
    private final List<Restriction> restrictions = new ArrayList<>(0);

    /** The rows that an action has deleted, and no edit has named since. */
    private final Set<RowId> cascaded = new HashSet<>();

    @SuppressWarnings("NullAway") // The overlay calls back only once the editor is complete.
    Editor(Tables tables, Admission admission, Fills fills) {
        this.admission = admission;
        this.fills = fills;
        this.tables = tables;
        overlay = new Overlay(tables, this::get);
        ties = new Ties(overlay);
    }

    void apply(Relation relation, Edit.OfRow edit) {
        isFollowing = false;
        switch (edit) {
            case Edit.Insert insert -> insert(relation, insert.cells());
            case Edit.Upsert upsert -> upsert(relation, upsert.cells());
            case Edit.Update update -> update(named(relation, update.key()), update.cells());
            case Edit.Delete delete -> {
                RowId row = named(relation, delete.key());
                if (!cascaded.contains(row)) {
                    delete(row);
                }
                cascaded.remove(row);
            }
        }
        isFollowing = true;
        while (!unfollowed.isEmpty()) {
            Change change = unfollowed.remove();
            tables.toChildren(change.relation()).forEach(reference -> act(reference, change));
        }
    }

    /** The row as the edits so far have left it. */
    @Nullable
    List<Value> get(Relation relation, List<Value> key) {
        return get(owner(row(relation, key)));
    }

    /** Under RESTRICT a child may go after its parent, but cannot pass to another. If there is none, that is for {@link Checks}. */
    void checkRestrictions() {
        for (Restriction left : restrictions) {
            Reference reference = left.reference();
            Slot parent =
                    requireNonNull(Slot.of(reference.parent(), reference.key().parentColumns(), left.parent()));
            if (!overlay.find(parent).isEmpty()
                    && overlay.find(requireNonNull(reference.childrenOf(left.parent()))).stream()
                            .anyMatch(child -> left.children().contains(ties.of(child)))) {
                throw new RefusedException(
                        "foreign_key",
                        Violation.describe(parent.relation(), parent.columns(), parent.values()) + " has rows in "
                                + reference.child().table().name()
                                + ", which RESTRICT does not let pass to another row with that value");
            }
        }
    }

    /** Whether a row will have this primary key once its id is bound. */
    boolean isFilledIn(Slot slot) {
        RowId old = slot.isKey() ? rekeyed.get(RowId.of(slot.relation(), slot.values())) : null;
        return old != null && get(old) != null;
    }

    /** The keys that rows are to have once their ids are bound, but for those that a further id may change. */
    List<RowId> filled() {
        return rekeyed.entrySet().stream()
                .filter(row -> get(row.getValue()) != null)
                .map(Map.Entry::getKey)
                .filter(row -> row.key().stream().noneMatch(fills::mayReplace))
                .toList();
    }

    private void insert(Relation relation, Map<Integer, Value> cells) {
        RowId row = place(relation, cells);
        if (!relation.table().uniques().isEmpty()) {
            unfollowed.add(new Change(relation, ties.of(row), null, get(row), false));
        }
    }

    private RowId place(Relation relation, Map<Integer, Value> cells) {
        List<Value> values = withDefaults(relation, cells);
        RowId row = claim(relation, relation.keyOf(values));
        Draft draft = set(row, values);
        draft.isInserted = true;
        draft.written.clear();
        cells.keySet().forEach(draft.written::set);
        cascaded.remove(row);
        return row;
    }

    private RowId claim(Relation relation, List<Value> key) {
        RowId row = RowId.of(relation, key);
        if (get(relation, key) != null) {
            throw new RefusedException("duplicate_key", describe(owner(row)) + " already exists");
        }
        fills.free(relation, row);
        return row;
    }

    private void upsert(Relation relation, Map<Integer, Value> given) {
        Map<Integer, Value> cells = withParentsOfToday(relation, given);
        RowId row = named(relation, relation.keyOf(withDefaults(relation, cells)));
        RowId owner = owner(row);
        List<Value> old = get(owner);
        if (old == null) {
            // An own row that is held shows elsewhere, and the columns that are not named stay as they are.
            Map<Integer, Value> all =
                    new HashMap<>(drafts.containsKey(owner) ? Map.of() : admission.heldEntries(owner));
            all.putAll(cells);
            for (int column : relation.table().key()) {
                all.computeIfPresent(column, (_, _) -> owner.key().get(relation.keyPosition(column)));
            }
            insert(relation, all);
        } else {
            update(
                    owner,
                    Maps.filterEntries(
                            cells,
                            cell -> relation.keyPosition(cell.getKey()) < 0
                                    ? !isAsOnceRead(
                                            relation,
                                            cell.getKey(),
                                            requireNonNull(given.get(cell.getKey())),
                                            cell.getValue(),
                                            old)
                                    : owner.equals(row)));
        }
    }

    /** A row that is sent back as it was once read may refer to a parent by a placeholder that has been replaced since. */
    private Map<Integer, Value> withParentsOfToday(Relation relation, Map<Integer, Value> given) {
        Map<Integer, Value> cells = new LinkedHashMap<>(given);
        for (Reference reference : tables.toParents(relation)) {
            Slot parent = reference.parentOf(withDefaults(relation, given));
            if (parent != null && parent.isKey() && !parent.values().stream().allMatch(Value::isReal)) {
                List<Value> today =
                        owner(RowId.of(parent.relation(), parent.values())).key();
                cells.replaceAll((column, value) -> {
                    int position =
                            value instanceof Value.Placeholder ? parent.values().indexOf(value) : -1;
                    return position < 0 || relation.keyPosition(column) >= 0 || !Homes.refers(relation, column)
                            ? value
                            : relation.type(column).fitOrKeep(today.get(position));
                });
            }
        }
        return cells;
    }

    /** A row that is sent back as it was once read may not know a value that has come since. In a foreign key a placeholder names a row, which may be another. */
    private static boolean isAsOnceRead(Relation relation, int column, Value given, Value today, List<Value> old) {
        return given instanceof Value.Placeholder
                && old.get(column).isReal()
                && (!Homes.refers(relation, column) || today.equals(old.get(column)));
    }

    /** The row that has this key, or has taken it over from a placeholder. What is entered under it would go there. */
    private RowId owner(RowId row) {
        return get(row) == null && !row.key().stream().allMatch(Value::isReal) ? fills.resolve(row) : row;
    }

    private void update(RowId row, Map<Integer, Value> cells) {
        Relation relation = tables.relation(row);
        List<Value> old = existing(row);
        Ties.Identity identity = ties.of(row);
        List<Value> values = new ArrayList<>(old);
        cells.forEach(values::set);
        List<Integer> moved = relation.table().key().stream()
                .filter(column -> !values.get(column).equals(old.get(column)))
                .toList();
        List<Value> after = List.copyOf(values);
        boolean stays = moved.stream()
                .allMatch(column ->
                        values.get(column).isReal() && tables.get(row) != null && fills.isOpen(relation, row, column));
        if (stays) {
            // Giving a placeholder key its real value binds it, so that every row that holds it follows.
            if (!moved.isEmpty()) {
                Checks.row(relation, values);
                rekeyed.values().remove(row);
                RowId claimed = claim(relation, relation.keyOf(values));
                rekeyed.put(claimed, row);
                cascaded.remove(claimed);
            }
            moved.forEach(column -> fills.fill(relation, row, column, values.set(column, old.get(column))));
            Draft draft = set(row, values);
            cells.keySet().stream()
                    .filter(column -> !(values.get(column) instanceof Value.Placeholder)
                            || !values.get(column).equals(old.get(column)))
                    .forEach(draft.written::set);
        } else {
            Map<Integer, Value> all = new HashMap<>();
            values.forEach(value -> all.put(all.size(), value));
            all.keySet().removeIf(column -> !cells.containsKey(column) && hasDefault(row, column, values.get(column)));
            set(row, null);
            ties.move(row, place(relation, all));
        }
        unfollowed.add(new Change(relation, identity, old, after, stays && !moved.isEmpty()));
    }

    /** A default that moves to another key with its row is still no entered value. */
    private boolean hasDefault(RowId row, int column, Value value) {
        Relation relation = tables.relation(row);
        if (relation.keyPosition(column) >= 0
                || !value.isReal()
                || !value.equals(relation.table().columns().get(column).defaultValue())) {
            return false;
        }
        Draft draft = drafts.get(row);
        return draft != null && (draft.isInserted || draft.written.get(column))
                ? !draft.written.get(column)
                : admission.inspect(row).showsDefault(column);
    }

    private void delete(RowId row) {
        unfollowed.add(new Change(tables.relation(row), ties.of(row), existing(row), null, false));
        set(row, null);
        ties.move(row, null);
        if (isFollowing) {
            cascaded.add(row);
        }
    }

    /** NO ACTION is left to the check at the end of the transaction. */
    private void act(Reference reference, Change change) {
        Table.ForeignKey key = reference.key();
        List<Value> before = change.before();
        List<Value> after = change.after();
        Slot from = reference.childrenOf(before);
        Slot to = reference.childrenOf(after);
        if (change.isFill()
                && from != null
                && key.parentColumns().equals(change.relation().table().key())) {
            follow(reference, from, requireNonNull(to));
            return;
        }
        if (Objects.equals(from, to)
                || (key.onDelete() == Table.Action.NO_ACTION && key.onUpdate() == Table.Action.NO_ACTION)) {
            return;
        }
        Table.Action action = after == null ? key.onDelete() : key.onUpdate();
        List<RowId> children = before == null || action == Table.Action.NO_ACTION
                ? List.of()
                : ties.children(reference, change.row(), before);
        if (after != null) {
            ties.arrive(reference, change.row(), after, action == Table.Action.CASCADE ? children : List.of());
        }
        if (children.isEmpty()) {
            return;
        }
        if (after == null
                && action != Table.Action.RESTRICT
                && children.stream().anyMatch(child -> isBound(reference, child))) {
            RowId parent = owner(row(change.relation(), change.relation().keyOf(requireNonNull(before))));
            Optional.ofNullable(drafts.get(parent)).ifPresent(draft -> draft.takesPlaceholder = true);
        }
        if (action == Table.Action.RESTRICT) {
            restrictions.add(new Restriction(
                    reference,
                    requireNonNull(before),
                    children.stream().map(ties::of).collect(toSet())));
        } else if (action == Table.Action.CASCADE && after == null) {
            children.forEach(this::delete);
        } else {
            Map<Integer, Value> cells = key.cellsOfChild(reference.child().table(), after);
            children.forEach(child -> update(child, cells));
        }
    }

    private boolean isBound(Reference reference, RowId child) {
        return tables.get(child) != null
                && reference.key().columns().stream().anyMatch(column -> fills.isBound(child, column));
    }

    /** Children that have the placeholder follow a fill by themselves. Those that were entered with a wrong id are moved. */
    private void follow(Reference reference, Slot from, Slot to) {
        Map<Integer, Value> cells = new HashMap<>();
        for (int i = 0; i < from.columns().size(); i++) {
            if (from.values().get(i).isReal()
                    && !from.values().get(i).equals(to.values().get(i))) {
                cells.put(from.columns().get(i), to.values().get(i));
            }
        }
        for (RowId child : cells.isEmpty() ? List.<RowId>of() : overlay.find(from)) {
            boolean isVisible = from.holds(tables.get(child));
            if (isVisible && cells.keySet().stream().allMatch(column -> fills.isBound(child, column))) {
                continue;
            }
            if (isVisible && reference.key().onUpdate() != Table.Action.CASCADE && !fills.isEnteredHere(child)) {
                throw new RefusedException(Violation.orphan(reference, from.values()));
            }
            update(child, cells);
        }
    }

    /** A placeholder still names its row once that has an id. A wrong id does not, and is free only after the transaction. */
    private RowId named(Relation relation, List<Value> key) {
        RowId row = RowId.of(relation, key);
        if (!row.equals(rekeyed.inverse().getOrDefault(row, row))
                && key.stream().allMatch(Value::isReal)) {
            throw new RefusedException(
                    "missing_row", describe(row) + " has been given another id by the same transaction");
        }
        return row(relation, key);
    }

    private RowId row(Relation relation, List<Value> key) {
        RowId row = RowId.of(relation, key);
        RowId old = rekeyed.get(row);
        return old != null && get(row) == null && get(old) != null ? old : row;
    }

    private Draft set(RowId row, @Nullable List<Value> values) {
        Draft draft = drafts.computeIfAbsent(row, _ -> new Draft(tables.relation(row), tables.get(row)));
        draft.after = values;
        draft.isNamed |= !isFollowing;
        overlay.note(row, values);
        return draft;
    }

    @Nullable
    List<Value> get(RowId row) {
        Draft draft = drafts.get(row);
        return draft == null ? tables.get(row) : draft.after;
    }

    private List<Value> existing(RowId row) {
        List<Value> values = get(row);
        if (values == null) {
            throw new RefusedException("missing_row", describe(row) + " does not exist");
        }
        return values;
    }

    private String describe(RowId row) {
        Relation relation = tables.relation(row);
        return Violation.describe(relation, relation.table().key(), row.key());
    }

    private static List<Value> withDefaults(Relation relation, Map<Integer, Value> cells) {
        List<Value> values = new ArrayList<>(relation.table().columns().size());
        relation.table()
                .columns()
                .forEach(column -> values.add(cells.getOrDefault(values.size(), column.defaultValue())));
        return values;
    }
}
