package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** Finds the rows that match the body of one rule, with each value that their deciding cells have passed. */
final class Matcher {
    interface Sink {
        void match(Row[] rows, Value[] slots);
    }

    private record Search(Join join, Row[] rows, Derivation round, Sink sink) {}

    private final Rule rule;
    private final Rows store;
    private final Indexes indexes;
    private final Value[] constants;
    private final Type[] types;
    private final boolean[] isJoined;
    private final List<List<Integer>> conditionSlots;

    Matcher(Rule rule, Rows store, Indexes indexes) {
        this.rule = rule;
        this.store = store;
        this.indexes = indexes;
        Body body = rule.body();
        constants = body.constants().toArray(new Value[0]);
        types = new Type[constants.length];
        isJoined = new boolean[constants.length];
        for (int slot = 0; slot < constants.length; slot++) {
            Type type = body.type(slot);
            types[slot] = type == null ? Type.of(Type.Kind.TEXT) : type;
            isJoined[slot] = body.isJoined(slot);
        }
        conditionSlots = body.conditions().stream().map(Expression::slots).toList();
    }

    /** The matches that have this row at this atom. */
    void from(Row row, int atom, Join join, Derivation round, Sink sink) {
        visit(new Search(join, new Row[rule.body().atoms().size()], round, sink), 0, atom, row, constants);
    }

    /** The matches that have the given values in the slots of the rule's group. */
    void within(Value[] group, Join join, Derivation round, Sink sink) {
        lookUp(new Search(join, new Row[rule.body().atoms().size()], round, sink), 0, group);
    }

    Value[] slots(List<Integer> bound, List<Value> values) {
        Value[] slots = constants.clone();
        for (int i = 0; i < bound.size(); i++) {
            slots[bound.get(i)] = values.get(i);
        }
        return slots;
    }

    /** Binds a slot, or compares with what it is bound to. */
    boolean bind(Value[] slots, int slot, Value value) {
        Value typed = isJoined[slot] ? exactly(types[slot], value) : value;
        if (typed == null || (isJoined[slot] && typed instanceof Value.Null)) {
            return false;
        }
        if (slots[slot] == null) {
            slots[slot] = typed;
        }
        return slots[slot].equals(typed);
    }

    /** The value as that type has it, or as it is if it fits no such column; null if fitting would change it. */
    private static @Nullable Value exactly(Type type, Value value) {
        if (!type.kind().isNumeric()) {
            return value;
        }
        try {
            Value fitted = type.fit(value);
            return fitted.equals(value) || Values.compare(fitted, value) == 0 ? fitted : null;
        } catch (ValueException e) {
            return value;
        }
    }

    private void visit(Search search, int step, int index, Row row, Value[] before) {
        store.thaw(row, search.round().since(), Stamp.LAST);
        if (row.passes.isEmpty()) {
            return;
        }
        Body.Atom atom = rule.body().atoms().get(index);
        Value[] slots = before.clone();
        for (int i = 0; i < atom.key().size(); i++) {
            if (!bind(slots, atom.key().get(i), row.id.key().get(i))) {
                return;
            }
        }
        search.rows()[index] = row;
        bindCells(search, step, index, 0, slots);
    }

    private void bindCells(Search search, int step, int index, int next, Value[] slots) {
        List<Body.Use> cells = rule.body().atoms().get(index).cells();
        if (next == cells.size()) {
            lookUp(search, step, slots);
            return;
        }
        Body.Use use = cells.get(next);
        if (!rule.structural().get(use.slot())) {
            bindCells(search, step, index, next + 1, slots);
            return;
        }
        Row row = search.rows()[index];
        List<Value> tried = new ArrayList<>(2);
        for (Pass pass : row.passes) {
            Entry entry = pass.entry();
            if (entry.column() == use.column()
                    && entry.kind() != Entry.Kind.FAILED
                    && !tried.contains(entry.value())
                    && search.round().concerns(row, pass)) {
                tried.add(entry.value());
                Value[] bound = slots.clone();
                if (bind(bound, use.slot(), entry.value())) {
                    bindCells(search, step, index, next + 1, bound);
                }
            }
        }
    }

    private void lookUp(Search search, int step, Value[] slots) {
        if (!mayHold(slots)) {
            return;
        }
        if (step == search.join().lookups().size()) {
            search.sink().match(search.rows(), slots);
            return;
        }
        Join.Lookup lookup = search.join().lookups().get(step);
        Body.Atom atom = rule.body().atoms().get(lookup.atom());
        Relation relation = atom.relation();
        if (lookup.column() >= 0) {
            Value value = exactly(relation.type(lookup.column()), slots[lookup.slot()]);
            if (value != null) {
                indexes.find(
                        relation,
                        lookup.column(),
                        value,
                        key -> visit(search, step + 1, lookup.atom(), store.get(RowId.of(relation, key)), slots));
            }
            return;
        }
        List<Value> key = new ArrayList<>(lookup.keyColumns());
        for (int i = 0; i < lookup.keyColumns(); i++) {
            Value value = exactly(
                    relation.type(relation.table().key().get(i)),
                    slots[atom.key().get(i)]);
            if (value == null) {
                return;
            }
            key.add(value);
        }
        if (key.size() == atom.key().size()) {
            visit(search, step + 1, lookup.atom(), store.get(RowId.of(relation, key)), slots);
        } else {
            store.scan(relation, key, key, row -> {
                visit(search, step + 1, lookup.atom(), row, slots);
                return true;
            });
        }
    }

    /** Whether every condition whose slots are all bound is true. */
    private boolean mayHold(Value[] slots) {
        for (int i = 0; i < conditionSlots.size(); i++) {
            boolean isBound = true;
            for (int slot : conditionSlots.get(i)) {
                isBound &= slots[slot] != null;
            }
            try {
                if (isBound && !rule.body().conditions().get(i).evaluate(slots).equals(Entry.TRUE)) {
                    return false;
                }
            } catch (ValueException e) {
                return false;
            }
        }
        return true;
    }
}
