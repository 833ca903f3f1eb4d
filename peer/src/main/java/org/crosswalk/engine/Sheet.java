package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Constraints;
import org.crosswalk.admission.Constraints.Columns;
import org.crosswalk.admission.Constraints.Reference;
import org.crosswalk.admission.View;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.replay.*;
import org.crosswalk.request.VisibleRows;
import org.crosswalk.value.Value;

/** Plain SQL on what this peer shows: runs the edits of one transaction with their actions, and keeps a draft of each row. It changes nothing. */
final class Sheet implements VisibleRows {
    private record Slot(long columns, List<Value> values) {}

    final List<Draft> drafts = new ArrayList<>();
    /** The pointers by which children were spelled that this transaction has deleted or taken from their parent. */
    final Set<Value> released = new HashSet<>();
    private final Plan plan;
    private final Rows rows;
    private final View view;
    private final Constraints constraints;
    private final Set<Key> drafted = new HashSet<>();
    private final Map<Slot, Set<Draft>> index = new HashMap<>();
    private final Set<Slot> deletedByActions = new HashSet<>();
    private final List<Runnable> restrictions = new ArrayList<>();
    /** The pointers of entries that lose their id, since the own row that gave it is renamed. */
    private final Set<Value> unbound = new HashSet<>();
    private final Map<Value, Value> fills = new HashMap<>();

    Sheet(Plan plan, Rows rows, View view, Constraints constraints) {
        this.plan = plan;
        this.rows = rows;
        this.view = view;
        this.constraints = constraints;
    }

    @Override
    public List<Value> get(Table table, List<Value> key) {
        return find(register(table), key) instanceof Draft draft ? List.of(draft.values) : null;
    }

    private Register register(Table table) {
        return plan.rel(table.name()).register;
    }

    private Value resolve(Register register, int column, Value typed) {
        return typed instanceof Value.Placeholder ? fills.getOrDefault(typed, view.resolve(register, column, typed)) : typed;
    }

    private Value[] resolve(Register register, List<Value> key) {
        Value[] resolved = new Value[key.size()];
        Arrays.setAll(resolved, i -> resolve(register, register.rows.key[i], key.get(i)));
        return resolved;
    }

    private Draft find(Register register, List<Value> key) {
        List<Draft> found = find(constraints.of(register.rows).key(), resolve(register, key));
        return found.isEmpty() ? null : found.getFirst();
    }

    private List<Draft> find(Columns by, Value[] values) {
        if (values == null) {
            return List.of();
        }
        for (Row row : constraints.having(by, values, Integer.MAX_VALUE)) {
            if (drafted.add(row.id)) {
                add(new Draft(row.rel.register, view.image(row), view.values(row)));
            }
        }
        return List.copyOf(index.getOrDefault(new Slot(by.id(), List.of(values)), Set.of()));
    }

    private void add(Draft draft) {
        drafts.add(draft);
        file(draft, null);
    }

    private void file(Draft draft, Value[] before) {
        for (Columns columns : constraints.of(draft.register.rows).all()) {
            if (columns.differ(before, draft.values)) {
                if (columns.of(before) instanceof Value[] old) {
                    index.get(new Slot(columns.id(), List.of(old))).remove(draft);
                }
                if (columns.of(draft.values) instanceof Value[] now) {
                    index.computeIfAbsent(new Slot(columns.id(), List.of(now)), _ -> new LinkedHashSet<>(2)).add(draft);
                }
            }
        }
    }

    void run(Edit edit) {
        switch (edit) {
            case Edit.Insert(Table table, Map<Integer, Value> cells) -> insert(register(table), cells, false);
            case Edit.Upsert(Table table, Map<Integer, Value> cells) -> insert(register(table), cells, true);
            case Edit.Update(Table table, List<Value> key, Map<Integer, Value> cells) -> update(existing(table, key), cells);
            case Edit.Delete(Table table, List<Value> key, boolean _) -> {
                if (find(register(table), key) != null || !deletedByActions.remove(new Slot(register(table).number, key))) {
                    change(existing(table, key), null);
                }
            }
            default -> throw new Refusal("cannot_undo", "an undo must be the only edit of its transaction");
        }
    }

    private Draft existing(Table table, List<Value> key) {
        if (find(register(table), key) instanceof Draft draft) {
            return draft;
        }
        throw new Refusal("missing_row", table.describe(table.key(), key) + " does not exist");
    }

    private static Refusal duplicate(Register register, List<Value> key) {
        return new Refusal("duplicate_key", register.table.describe(register.table.key(), key) + " already exists");
    }

    private void insert(Register register, Map<Integer, Value> cells, boolean mayUpdate) {
        Value[] values = new Value[register.width];
        Arrays.setAll(values, c -> resolve(register, c, cells.getOrDefault(c, register.table.columns().get(c).defaultValue())));
        Draft draft = new Draft(register, null, values);
        Draft other = find(register, List.of(draft.key()));
        if (other == null && mayUpdate && heldOwnRow(draft) instanceof Claim held && drafted.add(rows.get(register.rows, draft.key()).id)) {
            add(other = new Draft(register, held, register.valuesOf(held)));
        }
        if (other == null) {
            cells.keySet().forEach(draft.typed::set);
            pinChildren(register, null, values);
            add(draft);
            requireOneParent(draft);
        } else if (mayUpdate) {
            update(other, cells);
        } else {
            throw duplicate(register, List.of(draft.key()));
        }
    }

    /** The row under a draft's key as mappings see it, if it was inserted here by a transaction that is held. */
    Claim heldOwnRow(Draft draft) {
        Claim row = rows.get(draft.register.rows, draft.key()).line(Long.MAX_VALUE).image();
        return Claim.isLive(row) && row.supports().stream()
                .anyMatch(support -> support.isOwn() && view.placed(view.entry(draft.register, support.id())) == null) ? row : null;
    }

    private void requireOneParent(Draft child) {
        for (Reference reference : constraints.of(child.register.rows).parents()) {
            if (!reference.parent().access().isKey() && find(reference.parent(), reference.child().of(child.values)).size() > 1) {
                throw new Refusal("foreign_key", child.register.table.name() + " refers to two rows of " + reference.declared().parent());
            }
        }
    }

    /** A real value in place of an invented id is a fill. A placeholder that stands for no row is never entered. */
    private void update(Draft draft, Map<Integer, Value> cells) {
        Register register = draft.register;
        Value[] values = draft.values.clone();
        if (!unbound.isEmpty() && Arrays.stream(draft.spelled).anyMatch(unbound::contains)) {
            throw new Refusal("missing_row", "this transaction has renamed the parent by whose id it names a row of " + register.table.name());
        }
        cells.forEach((column, typed) -> {
            Value value = resolve(register, column, typed);
            boolean identifies = register.isKey(column) || register.resolvers[column] != null || register.isReference(column) || register.isNaming(column);
            if (value instanceof Value.Placeholder && Ids.isBlank(value) || identifies && value.equals(values[column])) {
                return;
            } else if (column == register.idColumn && value.isReal() && draft.base != null && draft.spelled[column] instanceof Value.Placeholder) {
                draft.isFilled = true;
                fills.put(draft.spelled[column], value);
                fills.put(values[column], value);
            } else {
                released.add(draft.spelled[column]);
                draft.typed.set(column);
                if (register.isNaming(column) && draft.base != null && draft.base.supports().stream().anyMatch(Support::isOwn)) {
                    draft.base.supports().stream().filter(support -> !support.isOwn()).forEach(support -> unbound.add(register.pointerTo(support.id())));
                }
                draft.spelled[column] = value;
            }
            values[column] = value;
            draft.parents.keySet().removeIf(reference -> reference.declared().columns().contains(column));
        });
        Columns key = constraints.of(register.rows).key();
        if (key.differ(draft.values, values) && !find(key, key.of(values)).isEmpty()) {
            throw duplicate(register, List.of(key.of(values)));
        }
        pinChildren(register, draft.values, values);
        change(draft, values);
    }

    /** Before a second row gets these values, the children of the first are told whose they are. */
    private void pinChildren(Register register, Value[] before, Value[] values) {
        for (Reference reference : constraints.of(register.rows).children()) {
            Value[] wanted = reference.parent().access().isKey() || !reference.parent().differ(before, values) ? null : reference.parent().of(values);
            for (Draft parent : find(reference.parent(), wanted)) {
                find(reference.child(), wanted).forEach(child -> child.parents.putIfAbsent(reference, parent));
            }
        }
    }

    /** Gives a row these values, or with null deletes it, and acts on its children. */
    private void change(Draft draft, Value[] values) {
        Value[] before = draft.values;
        draft.values = values;
        file(draft, before);
        for (int c = 0; values == null && c < before.length; c++) {
            if (c != draft.register.idColumn && draft.spelled[c] instanceof Value.Placeholder) {
                released.add(draft.spelled[c]);
            }
        }
        for (Reference reference : constraints.of(draft.register.rows).children()) {
            for (Draft child : reference.parent().differ(before, values) ? find(reference.child(), reference.parent().of(before)) : List.<Draft>of()) {
                if (child.values != null && child.parents.getOrDefault(reference, draft) == draft) {
                    act(draft, reference, child);
                }
            }
        }
    }

    /** SQL's ON DELETE and ON UPDATE. A child that refers by a pointer follows its parent by itself. */
    private void act(Draft parent, Reference reference, Draft child) {
        Table.Action action = parent.values == null ? reference.declared().onDelete() : reference.declared().onUpdate();
        Value[] old = reference.child().of(child.values);
        Value[] followed = child.values.clone();
        boolean follows = parent.values != null;
        for (int i = 0; follows && i < old.length; i++) {
            int column = reference.child().columns()[i];
            int from = reference.parent().columns()[i];
            followed[column] = parent.values[from];
            follows = followed[column].equals(old[i])
                    || child.spelled[column] instanceof Value.Placeholder && (from == parent.register.idColumn || !parent.typed.get(from));
        }
        if (follows) {
            change(child, followed);
        } else if (action == Table.Action.RESTRICT) {
            restrictions.add(() -> {
                if (Arrays.equals(old, reference.child().of(child.values))) {
                    throw new Refusal("foreign_key", "a row of " + child.register.table.name() + " still refers to " + reference.parent().describe(old));
                }
            });
        } else if (parent.values == null && action == Table.Action.CASCADE) {
            deletedByActions.add(new Slot(child.register.number, List.of(child.key())));
            change(child, null);
        } else if (action != Table.Action.NO_ACTION) {
            update(child, reference.declared().cellsOfChild(child.register.table, parent.values == null ? null : List.of(parent.values)));
            child.parents.compute(reference, (_, _) -> action == Table.Action.CASCADE ? parent : null);
        }
    }

    /** Tests what RESTRICT forbids, and spells each typed reference as its parent is spelled. */
    void close() {
        restrictions.forEach(Runnable::run);
        for (int d = 0, size = drafts.size(); d < size; d++) {
            Draft child = drafts.get(d);
            for (Reference reference : constraints.of(child.register.rows).parents()) {
                for (int i = 0; i < reference.child().columns().length; i++) {
                    int column = reference.child().columns()[i];
                    if (child.typed.get(column) && child.register.resolvers[column] != null) {
                        for (Draft parent : find(reference.parent(), reference.child().of(child.values))) {
                            child.spelled[column] = parent.spelled[reference.parent().columns()[i]];
                        }
                    }
                }
            }
        }
    }
}
