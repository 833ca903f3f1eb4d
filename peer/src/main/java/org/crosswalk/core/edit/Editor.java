package org.crosswalk.core.edit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.VisibleRows;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Turns one transaction's edits into own events, each of which names the birth that its author saw. It changes nothing itself. */
public final class Editor implements VisibleRows {
    public static final class Refusal extends RuntimeException {
        public final transient Outcome.Refused outcome;

        Refusal(String code, String message) {
            super(message, null, false, false);
            outcome = new Outcome.Refused(code, message);
        }
    }

    private final Plan plan;
    private final Rows rows;
    private final Constraints constraints;
    private final Visibility visibility;
    private final Tables shown;
    private final Tables all;
    private final Sheet sheet;
    private final List<Change> changes = new ArrayList<>();
    private final List<List<Value>> typedKeys = new ArrayList<>();
    private Edit.@Nullable Undo undo;
    private Tau stamp = Tau.NONE;
    private int edit;

    public Editor(Plan plan, Rows rows, Visibility visibility, Constraints constraints) {
        this.plan = plan;
        this.rows = rows;
        this.visibility = visibility;
        this.constraints = constraints;
        shown = visibility.tables();
        all = new Tables(plan, rows.present());
        sheet = new Sheet(plan, constraints, shown, all);
    }

    static void require(boolean holds, String code, Supplier<String> message) {
        if (!holds) {
            throw new Refusal(code, message.get());
        }
    }

    @Override
    public @Nullable List<Value> get(Table table, List<Value> key) {
        return sheet.find(plan.rel(table.name()), key) instanceof Sheet.Draft draft ? List.of(draft.values) : null;
    }

    public void run(Edit typed) {
        if (typed instanceof Edit.OfRow ofRow) {
            sheet.run(ofRow);
        } else {
            undo = (Edit.Undo) typed;
        }
    }

    public List<Change> changes(Tau at) {
        stamp = at;
        if (undo != null) {
            return new Undoing(plan, rows, constraints, shown, undo).changes(stamp);
        }
        sheet.finish();
        for (Sheet.Draft draft : sheet.drafts) {
            int before = changes.size();
            log(draft);
            if (changes.size() > before) {
                typedKeys.add(Sheet.pick(draft.values, draft.rel.key));
                edit++;
            }
        }
        return changes;
    }

    /** After the changes have been applied: an own mapping must not have beaten a typed value, or taken its row away. */
    public Outcome.@Nullable Refused checkThatAllShows() {
        Tables now = new Tables(plan, rows.present());
        for (Change change :
                undo != null || (!plan.hasLocalMappings && changes.stream().allMatch(one -> one.rel.naming == null))
                        ? List.<Change>of()
                        : changes) {
            Image row = change.rel.isBindings || change.kind == State.ERASE ? null : now.row(change.rel, change.row);
            for (int c = 0; !change.rel.isBindings && c < change.body.cells().length; c++) {
                if (change.body.cell(c) instanceof Cell typed
                        && typed.kind() == Cell.Kind.ENTERED
                        && (row == null
                                ? wasThere(change)
                                : isElsewhere(change, row)
                                        || row.cells().get(c).stream()
                                                .anyMatch(cell -> cell.age().equals(stamp)
                                                        && cell.route().size() == 1
                                                        && cell.kind() == typed.kind()
                                                        && !cell.value().equals(typed.value())))) {
                    return new Outcome.Refused(
                            "would_not_show",
                            change.rel.table.describe(change.rel.table.key(), change.row)
                                    + " would not show this edit");
                }
            }
        }
        return null;
    }

    /** An earlier edit of the transaction has taken away the binding by which its author found the row. */
    private boolean isElsewhere(Change change, Image row) {
        List<Value> typed = typedKeys.get(change.edit);
        return change.kind == State.EDIT
                && IntStream.range(0, typed.size())
                        .anyMatch(i -> typed.get(i).isReal() && !row.values()[row.rel().key[i]].isReal())
                && changes.stream().anyMatch(other -> other.edit < change.edit && other.rel.naming != null);
    }

    /** An edit of a row whose end is held shows, although mappings no longer see that row. */
    private boolean wasThere(Change change) {
        return change.kind == State.START
                || rows.get(change.rel, change.row).stateAt(stamp.previous()).live(change.rel) != null;
    }

    private void add(Rel rel, List<Value> key, int kind, Claim body) {
        changes.add(Change.own(rel, key, stamp, kind, body, edit));
    }

    private void log(Sheet.Draft draft) {
        Rel rel = draft.rel;
        boolean isMoved = draft.base != null
                && draft.hasTyped(rel.key)
                && !Sheet.pick(draft.values, rel.key).equals(draft.base.at(rel.key));
        if (draft.base != null && (draft.isDeleted || isMoved)) {
            delete(draft, draft.base);
        }
        if (draft.isDeleted) {
            return;
        }
        for (int c = 0; c < rel.width; c++) {
            Table.Column column = rel.table.columns().get(c);
            require(
                    !column.notNull() || !(draft.values[c] instanceof Value.Null),
                    "not_null",
                    () -> rel.table.name() + "." + column.name() + " must not be NULL");
            if (draft.isFilled && rel.keyPlace[c] >= 0 && !rel.isReference[c] && Unknown.canBeBound(draft.spelled[c])) {
                Cell fill = cell(
                        draft.values[c],
                        Cell.Verb.CORRECTION,
                        stamp,
                        plan.bindings.place(Binding.OFFER),
                        saw(shown.binding.offers(draft.spelled[c])));
                add(
                        plan.bindings,
                        Binding.keyOf(
                                draft.base != null
                                                && Unknown.SHARED.is(draft.base.values()[c])
                                        ? draft.base.values()[c]
                                        : draft.spelled[c]),
                        State.EDIT,
                        new Mark(Binding.BIRTH, Binding.OFFER, fill).asClaim(Binding.WIDTH, Tau.NONE));
            }
        }
        if (draft.base == null || isMoved) {
            insert(draft);
        } else if (draft.typed.stream().anyMatch(column -> rel.keyPlace[column] < 0)) {
            update(draft, draft.base);
        }
    }

    private Cell cell(Value value, Cell.Verb verb, Tau age, int place, Tau saw) {
        Cell.Kind kind = value instanceof Value.Null
                ? Cell.Kind.NULL
                : Unknown.BLANK.is(value) ? Cell.Kind.PLACEHOLDER : Cell.Kind.ENTERED;
        return new Cell(
                value,
                kind,
                verb,
                age,
                age,
                Stamps.of(stamp),
                Stamps.of(stamp),
                Taint.NONE,
                Route.of(place),
                saw,
                null);
    }

    /** The age of the latest value that has come into a cell from elsewhere. */
    private static Tau saw(List<Cell> cells) {
        Tau latest = Tau.NONE;
        for (Cell cell : cells) {
            latest = cell.route().size() > 1 ? Tau.max(latest, cell.age()) : latest;
        }
        return latest;
    }

    private void update(Sheet.Draft draft, Image base) {
        Cell[] cells = new Cell[draft.rel.width];
        draft.typed.stream()
                .filter(column -> draft.rel.keyPlace[column] < 0)
                .forEach(column -> cells[column] = cell(
                        draft.spelled[column],
                        base.own() != null ? Cell.Verb.UPDATE : Cell.Verb.CORRECTION,
                        stamp,
                        draft.rel.place(column),
                        Tau.max(
                                saw(base.cells().get(column)),
                                draft.spelled[column] instanceof Value.Null
                                        ? base.winner(column).age()
                                        : Tau.NONE)));
        for (Image.Piece part : base.own() != null ? List.of(base.own()) : base.parts()) {
            if (part.life().isLive()) {
                add(
                        draft.rel,
                        part.key(),
                        State.EDIT,
                        new Claim(part.life().birth, null, List.of(), part.life().since, 0, 0, Tau.NONE, cells));
            }
        }
    }

    /** A moved own row keeps its birth, and its values their ages. */
    private void insert(Sheet.Draft draft) {
        Rel rel = draft.rel;
        Image.Piece moved = draft.base == null ? null : draft.base.own();
        List<Value> key = Sheet.pick(draft.spelled, rel.key);
        if (all.row(rel, key) instanceof Image held && held.own() != null && shown.row(rel, key) == null) {
            erase(rel, held.own(), Tau.NONE);
        }
        List<Image> merging = rel.naming == null
                ? List.of()
                : shown.find(rel.byName(), Sheet.pick(draft.values, rel.naming)).stream()
                        .filter(row -> row.at(rel.naming).equals(Sheet.pick(draft.values, rel.naming)))
                        .toList();
        Cell[] cells = new Cell[rel.width];
        Cell[] cleared = new Cell[rel.width];
        for (int c = 0; c < cells.length; c++) {
            Cell old = draft.typed.get(c) || draft.base == null ? null : draft.base.winner(c);
            Value value = draft.spelled[c];
            if (old != null
                    && moved != null
                    && draft.base != null
                    && rel.naming != null
                    && !draft.hasTyped(rel.naming)
                    && old.route().size() > 1
                    && !rel.isName(c)) {
                // It keeps its name, and so the values of others.
                old = draft.base.cells().get(c).stream()
                        .filter(cell -> cell.route().size() == 1)
                        .findFirst()
                        .orElse(null);
                value = old == null ? value : old.value();
            }
            if (rel.keyPlace[c] < 0 && (old == null ? draft.typed.get(c) : old.kind() != Cell.Kind.DEFAULT)) {
                Tau saw = merging.isEmpty() || merging.getFirst().values()[c].equals(draft.values[c])
                        ? Tau.NONE
                        : saw(merging.getFirst().cells().get(c));
                cells[c] = cell(
                        value,
                        Cell.Verb.INSERT,
                        old != null && moved != null ? old.age() : stamp,
                        rel.place(c),
                        old == null ? saw : Tau.max(saw, old.saw()));
            }
            if (draft.base != null && old != null && old.kind() == Cell.Kind.NULL && !old.isInsert()) {
                cleared[c] = cell(
                        Value.NULL,
                        Cell.Verb.UPDATE,
                        old.age(),
                        rel.place(c),
                        Tau.max(old.saw(), saw(draft.base.cells().get(c))));
            }
        }
        Cell exists = cell(new Value.Bool(true), Cell.Verb.INSERT, stamp, rel.place(rel.key[0]), Tau.NONE);
        add(
                rel,
                key,
                State.START,
                new Claim(
                        moved != null ? moved.life().birth : stamp.inRound(edit),
                        exists,
                        List.of(),
                        stamp,
                        0,
                        moved != null ? Claim.MOVED : 0,
                        Tau.NONE,
                        cells));
        if (moved != null && Arrays.stream(cleared).anyMatch(Objects::nonNull)) {
            add(rel, key, State.EDIT, Claim.patch(moved.life().birth, 0, cleared));
        }
    }

    /** Deleting a row with an own id only withdraws that id, unless the children that know it by a placeholder are gone. */
    private void delete(Sheet.Draft draft, Image row) {
        boolean travels = draft.isDeleted || row.own() == null;
        Tau latest = row.witnesses().stream()
                .map(witness -> witness.claim().support().age())
                .max(Tau::compareTo)
                .orElseThrow();
        if (row.own() instanceof Image.Piece own && !row.parts().contains(own)) {
            erase(draft.rel, own, Tau.NONE);
        }
        for (Image.Piece part : row.parts()) {
            Value id = shown.binding.local(part.key().getFirst());
            boolean staysNamed = draft.rel.naming != null
                    && row.own() != null
                    && !id.isReal()
                    && part != row.own()
                    && !draft.released.contains(id)
                    && !(travels && hasHiddenChild(draft.rel, part.key()));
            if (part.life().isLive() && !staysNamed) {
                erase(draft.rel, part, travels ? Tau.max(latest, part.life().since) : Tau.NONE);
            }
        }
    }

    private boolean hasHiddenChild(Rel rel, List<Value> key) {
        return constraints.of(rel).children().stream()
                .filter(reference ->
                        reference.parent().id() == constraints.of(rel).key().id())
                .flatMap(reference -> rows.find(reference.child().access(), key, null, Integer.MAX_VALUE).stream())
                .anyMatch(child ->
                        visibility.state(child).lives(child.rel).stream().anyMatch(life -> life.isHidden));
    }

    /** With 0 for what it saw, nothing is deleted elsewhere. */
    private void erase(Rel rel, Image.Piece part, Tau saw) {
        add(
                rel,
                part.key(),
                State.ERASE,
                new Claim(
                        part.life().birth,
                        null,
                        List.of(),
                        saw,
                        0,
                        saw.isNone() ? Claim.STAYS_HERE : 0,
                        Tau.NONE,
                        new Cell[0]));
    }
}
