package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the rows that match a body, with each value that their joined cells have had. Conditions are left to the firing. */
final class Matcher {
    interface Sink {
        /** The slots of keys and joins are bound. Both arrays are used again afterwards. */
        void match(Row[] rows, Value[] slots);
    }

    /**
     * A search that has run out of its quota.
     *
     * @param trigger the atom of the changed row
     * @param since what had ended before this transaction is left out
     * @param matched the rows that were chosen before this step, by atom
     * @param next the first row that it has not visited, unless the match is complete
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Rest(
            Program program,
            int trigger,
            Stamp since,
            int step,
            Map<Integer, RowId> matched,
            Value[] slots,
            RowId next) {}

    private final Program program;
    private final Rows store;
    private final Index index;
    private final Row[] rows;
    private final Sink sink;
    private List<Join.Lookup> lookups = List.of();
    private Stamp since = Stamp.FIRST;
    private Quota quota = new Quota(0);
    private int trigger;
    private long matches;

    Matcher(Program program, Rows store, Index index, Sink sink) {
        this.program = program;
        this.store = store;
        this.index = index;
        this.sink = sink;
        rows = new Row[program.body.atoms().size()];
    }

    /** The matches that have this row at this atom, with what had not ended before a transaction. */
    void from(Row row, int atom, Stamp from) {
        from(row, atom, from, new Quota(0));
    }

    void from(Row row, int atom, Stamp from, Quota allowed) {
        begin(atom, from, allowed);
        visit(0, atom, row, program.constants);
    }

    void goOn(Rest rest, Quota allowed) {
        begin(rest.trigger(), rest.since(), allowed);
        rest.matched().forEach((atom, id) -> {
            rows[atom] = store.get(id);
            thaw(rows[atom]);
        });
        lookUp(rest.step(), rest.slots(), rest.next());
    }

    private void begin(int atom, Stamp from, Quota allowed) {
        lookups = program.joins[atom].lookups();
        trigger = atom;
        since = from;
        quota = allowed;
    }

    private void visit(int step, int at, Row row, Value[] before) {
        List<Integer> key = program.body.atoms().get(at).key();
        Value[] slots = before.clone();
        for (int i = 0; i < key.size(); i++) {
            if (!program.bind(slots, key.get(i), row.id.key().get(i))) {
                return;
            }
        }
        quota.spendOnReading(row);
        thaw(row);
        if (!row.derivations.isEmpty()) {
            rows[at] = row;
            bindCells(step, at, 0, slots);
        }
    }

    /** A fact that is placed in a row has its passes where it is spelt. */
    private void thaw(Row row) {
        store.thaw(row, since);
        for (int i = 0; i < row.members.size(); i++) {
            store.thaw(store.get(row.members.get(i)), since);
        }
    }

    private void bindCells(int step, int at, int first, Value[] slots) {
        List<Body.Use> cells = program.body.atoms().get(at).cells();
        int next = first;
        while (next < cells.size() && program.joinedTypes[cells.get(next).slot()] == null) {
            next++;
        }
        if (next == cells.size()) {
            lookUp(step, slots, null);
            return;
        }
        Body.Use use = cells.get(next);
        List<Value> tried = new ArrayList<>(2);
        for (Derivation derivation : rows[at].derivations) {
            if (derivation.isPickedFor(use.column())
                    && !derivation.fact.is(Fact.FAILED)
                    && !tried.contains(derivation.value)) {
                tried.add(derivation.value);
            }
        }
        for (Value value : tried) {
            Value[] bound = slots.clone();
            if (program.bind(bound, use.slot(), value)) {
                bindCells(step, at, next + 1, bound);
            }
        }
    }

    private void lookUp(int step, Value[] slots, @Nullable RowId first) {
        if (step == lookups.size() && quota.isOutOfText()) {
            leave(step, rows[trigger].id, slots);
            return;
        }
        if (step == lookups.size()) {
            for (Row row : rows) {
                quota.spendOn(row);
            }
            matches++;
            sink.match(rows, slots);
            return;
        }
        Join.Lookup lookup = lookups.get(step);
        Body.Atom atom = program.body.atoms().get(lookup.atom());
        Relation table = atom.relation();
        if (lookup.column() >= 0) {
            Value value = Program.exactly(table.type(lookup.column()), slots[lookup.slot()]);
            if (value != null) {
                index.find(table, lookup.column(), value, first, id -> visitOrLeave(step, id, slots));
            }
            return;
        }
        Value[] key = new Value[lookup.keyColumns()];
        for (int i = 0; i < key.length; i++) {
            Value value = Program.exactly(
                    table.type(table.table().key().get(i)), slots[atom.key().get(i)]);
            if (value == null) {
                return;
            }
            key[i] = value;
        }
        if (key.length == atom.key().size()) {
            visit(step + 1, lookup.atom(), store.get(RowId.of(table, List.of(key))), slots);
        } else {
            store.scanKeys(table, List.of(key), first, id -> visitOrLeave(step, id, slots));
        }
    }

    private boolean visitOrLeave(int step, RowId id, Value[] slots) {
        if (quota.take()) {
            long before = matches;
            visit(step + 1, lookups.get(step).atom(), store.get(id), slots);
            if (matches > before) {
                quota.spendOnMatch();
            }
            return true;
        }
        leave(step, id, slots);
        return false;
    }

    private void leave(int step, RowId id, Value[] slots) {
        Map<Integer, RowId> matched = new TreeMap<>(Map.of(trigger, rows[trigger].id));
        lookups.subList(0, step).forEach(done -> matched.put(done.atom(), rows[done.atom()].id));
        quota.rests.add(new Rest(program, trigger, since, step, matched, slots.clone(), id));
    }
}
