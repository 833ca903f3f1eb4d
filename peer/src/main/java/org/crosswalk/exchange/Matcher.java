package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Finds the rows that match a body, with each value that their joined cells have had. Conditions are left to the firing. */
final class Matcher {
    interface Sink {
        /** The slots of keys and joins are bound. Both arrays are used again afterwards. */
        void match(Row[] rows, Value[] slots);
    }

    private final Program program;
    private final Rows store;
    private final Index index;
    private final Row[] rows;
    private final Sink sink;
    private List<Join.Lookup> lookups = List.of();
    private Stamp since = Stamp.FIRST;

    Matcher(Program program, Rows store, Index index, Sink sink) {
        this.program = program;
        this.store = store;
        this.index = index;
        this.sink = sink;
        rows = new Row[program.body.atoms().size()];
    }

    /** The matches that have this row at this atom, with what had not ended before a transaction. */
    void from(Row row, int atom, Stamp from) {
        lookups = program.joins[atom].lookups();
        since = from;
        visit(0, atom, row, program.constants);
    }

    private void visit(int step, int at, Row row, Value[] before) {
        List<Integer> key = program.body.atoms().get(at).key();
        Value[] slots = before.clone();
        for (int i = 0; i < key.size(); i++) {
            if (!program.bind(slots, key.get(i), row.id.key().get(i))) {
                return;
            }
        }
        store.thaw(row, since);
        if (!row.derivations.isEmpty()) {
            rows[at] = row;
            bindCells(step, at, 0, slots);
        }
    }

    private void bindCells(int step, int at, int first, Value[] slots) {
        List<Body.Use> cells = program.body.atoms().get(at).cells();
        int next = first;
        while (next < cells.size() && program.joinedTypes[cells.get(next).slot()] == null) {
            next++;
        }
        if (next == cells.size()) {
            lookUp(step, slots);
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

    private void lookUp(int step, Value[] slots) {
        if (step == lookups.size()) {
            sink.match(rows, slots);
            return;
        }
        Join.Lookup lookup = lookups.get(step);
        Body.Atom atom = program.body.atoms().get(lookup.atom());
        Relation table = atom.relation();
        if (lookup.column() >= 0) {
            Value value = Program.exactly(table.type(lookup.column()), slots[lookup.slot()]);
            if (value != null) {
                index.find(table, lookup.column(), value, id -> goOn(step, lookup, id, slots));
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
            goOn(step, lookup, RowId.of(table, List.of(key)), slots);
        } else {
            store.scanKeys(table, List.of(key), id -> goOn(step, lookup, id, slots));
        }
    }

    private boolean goOn(int step, Join.Lookup lookup, RowId id, Value[] slots) {
        visit(step + 1, lookup.atom(), store.get(id), slots);
        return true;
    }
}
