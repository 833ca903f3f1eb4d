package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Constraints;
import org.crosswalk.admission.Curtain;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.replay.*;
import org.crosswalk.request.VisibleRows;
import org.crosswalk.value.Value;

/** Turns one transaction's edits into own events, each of which names the root that its author saw. It changes nothing itself. */
final class Editor implements VisibleRows {
    static final class Refusal extends RuntimeException {
        final transient Outcome.Refused outcome;

        Refusal(String code, String message) {
            super(message, null, false, false);
            outcome = new Outcome.Refused(code, message);
        }
    }

    private static final class Draft {
        int edit;
        Value[] now;
        Value[] entered;
        boolean deletes;
        boolean inserts;
    }

    private final Plan plan;
    private final Rows rows;
    private final Curtain curtain;
    private final Constraints constraints;
    private final Map<Row, Draft> drafts = new LinkedHashMap<>();

    Editor(Plan plan, Rows rows, Curtain curtain, Constraints constraints) {
        this.plan = plan;
        this.rows = rows;
        this.curtain = curtain;
        this.constraints = constraints;
    }

    @Override
    public List<Value> get(Table table, List<Value> key) {
        Value[] now = now(row(table, key));
        return now == null ? null : List.of(now);
    }

    private Row row(Table table, List<Value> key) {
        return rows.get(plan.rel(table.name()), key.toArray(new Value[key.size()]));
    }

    private Value[] now(Row row) {
        return drafts.get(row) instanceof Draft draft ? draft.now : curtain.view(row);
    }

    private Draft draft(Row row) {
        Draft draft = drafts.get(row);
        if (draft == null) {
            draft = new Draft();
            draft.edit = drafts.size();
            draft.now = curtain.view(row);
            drafts.put(row, draft);
        }
        return draft;
    }

    void run(Edit edit) {
        if (edit instanceof Edit.Insert(Table table, Map<Integer, Value> cells)) {
            insert(table, cells, false);
        } else if (edit instanceof Edit.Upsert(Table table, Map<Integer, Value> cells)) {
            insert(table, cells, true);
        } else if (edit instanceof Edit.Update(Table table, List<Value> key, Map<Integer, Value> cells)) {
            update(existing(row(table, key)), cells);
        } else if (edit instanceof Edit.Delete delete) {
            delete(existing(row(delete.table(), delete.key())));
        } else {
            throw new Refusal("not_supported", "this prototype has no undo");
        }
    }

    private Row existing(Row row) {
        if (now(row) == null) {
            throw new Refusal("missing_row", describe(row) + " does not exist");
        }
        return row;
    }

    private static String describe(Row row) {
        return row.rel.table.describe(row.rel.table.key(), List.of(row.key));
    }

    private void insert(Table table, Map<Integer, Value> cells, boolean mayUpdate) {
        Rel rel = plan.rel(table.name());
        Value[] entered = new Value[rel.width];
        Value[] values = new Value[rel.width];
        Value[] key = new Value[rel.key.length];
        for (int c = 0; c < values.length; c++) {
            entered[c] = cells.get(c);
            values[c] = entered[c] != null ? entered[c] : table.columns().get(c).defaultValue();
            if (rel.keyPlace[c] >= 0) {
                key[rel.keyPlace[c]] = values[c];
            }
        }
        Row row = rows.get(rel, key);
        if (now(row) != null && mayUpdate) {
            update(row, cells);
            return;
        } else if (now(row) != null) {
            throw new Refusal("duplicate_key", describe(row) + " already exists");
        }
        Draft draft = draft(row);
        draft.inserts = true;
        draft.now = values;
        draft.entered = entered;
    }

    private void update(Row row, Map<Integer, Value> cells) {
        Value[] before = now(row);
        Value[] after = before.clone();
        for (Map.Entry<Integer, Value> cell : cells.entrySet()) {
            after[cell.getKey()] = cell.getValue();
        }
        Draft draft = draft(row);
        if (constraints.of(row.rel).key().differ(before, after)) {
            // Giving a named row a real id is an insert, to which the directory then moves it and its children.
            boolean fills = row.key.length == 1 && !row.key[0].isReal() && !row.rel.table.uniques().isEmpty();
            remove(row, draft);
            draft.deletes &= !fills;
            Map<Integer, Value> all = new HashMap<>();
            for (int c = 0; c < after.length; c++) {
                all.put(c, after[c]);
            }
            insert(row.rel.table, all, false);
            if (fills) {
                return;
            }
        } else {
            draft.now = after;
            draft.entered = draft.entered == null ? new Value[after.length] : draft.entered;
            for (int column : cells.keySet()) {
                draft.entered[column] = after[column];
            }
        }
        act(row, before, after);
    }

    private void delete(Row row) {
        Value[] before = now(row);
        remove(row, draft(row));
        act(row, before, null);
    }

    private void remove(Row row, Draft draft) {
        draft.deletes = curtain.view(row) != null;
        draft.inserts = false;
        draft.now = draft.entered = null;
    }

    /** SQL's ON DELETE and ON UPDATE. */
    private void act(Row parent, Value[] before, Value[] after) {
        for (Constraints.Reference reference : constraints.of(parent.rel).children()) {
            Table.Action action = after == null ? reference.declared().onDelete() : reference.declared().onUpdate();
            Value[] values = reference.parent().differ(before, after) ? reference.parent().of(before) : null;
            if (values == null || action == Table.Action.NO_ACTION || action == Table.Action.RESTRICT) {
                continue;
            }
            Set<Row> children = new LinkedHashSet<>(constraints.having(reference.child(), values, Integer.MAX_VALUE));
            drafts.keySet().stream().filter(row -> row.rel == reference.child().rel()).forEach(children::add);
            for (Row child : children) {
                if (!Arrays.equals(reference.child().of(now(child)), values)) {
                    continue;
                }
                if (after == null && action == Table.Action.CASCADE) {
                    delete(child);
                } else {
                    update(child, reference.declared().cellsOfChild(child.rel.table, after == null ? null : List.of(after)));
                }
            }
        }
    }

    List<Change> changes(long stamp) {
        List<Change> changes = new ArrayList<>();
        for (Map.Entry<Row, Draft> each : drafts.entrySet()) {
            Row row = each.getKey();
            Draft draft = each.getValue();
            if (draft.deletes) {
                changes.add(new Change(row.rel.index, row.key, stamp, 0, State.END, Claim.about(curtain.state(row).latestRoot()), 1).at(row.rel, 0, draft.edit));
            }
            if (draft.entered == null) {
                continue;
            }
            Cell[] cells = new Cell[row.rel.width];
            for (int c = 0; c < cells.length; c++) {
                Table.Column column = row.rel.table.columns().get(c);
                if (column.notNull() && draft.now[c] instanceof Value.Null) {
                    throw new Refusal("not_null", row.rel.table.name() + "." + column.name() + " must not be NULL");
                }
                boolean saysNothing = draft.inserts && draft.entered[c] instanceof Value.Null && !column.defaultValue().isReal();
                cells[c] = draft.entered[c] == null || row.rel.keyPlace[c] >= 0 || saysNothing ? null : new Cell(draft.entered[c], stamp, Route.EMPTY, false);
            }
            Claim body = draft.inserts ? new Claim(stamp, Route.EMPTY, 0, cells) : new Claim(curtain.image(row).root(), null, 0, cells);
            changes.add(new Change(row.rel.index, row.key, stamp, 0, draft.inserts ? State.START : State.CHANGE, body, 1).at(row.rel, 0, draft.edit));
        }
        return changes;
    }
}
