package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Constraints;
import org.crosswalk.admission.View;
import org.crosswalk.meaning.*;
import org.crosswalk.meaning.Author.Verb;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.replay.*;
import org.crosswalk.value.Value;

/** Turns the drafts of one transaction into what is logged: own events, addressed to the entries that their author saw. */
final class Editor {
    private final Plan plan;
    private final Rows rows;
    private final View view;
    private final Constraints constraints;
    private final Sheet sheet;
    private final long stamp;
    private final long taint;
    private final List<Change> changes = new ArrayList<>();
    private int edit;

    Editor(Core core, Sheet sheet, long stamp) {
        plan = core.plan;
        rows = core.rows;
        view = core.admission.view;
        constraints = core.admission.constraints;
        this.sheet = sheet;
        this.stamp = stamp;
        taint = plan.atlas.taint(plan.self);
    }

    List<Change> changes() {
        sheet.close();
        for (Draft draft : sheet.drafts) {
            int before = changes.size();
            if (draft.values == null) {
                delete(draft, draft.base == null ? List.of() : draft.base.supports(), true);
            } else if (draft.base == null) {
                insert(draft);
            } else if (!draft.hasMoved()) {
                update(draft);
            } else if (draft.base.supports().stream().anyMatch(Support::isOwn)) {
                delete(draft, draft.base.supports().stream().filter(support -> !isOwn(draft, support.id())).toList(), false);
                update(draft);
            } else {
                // Another's row cannot be given a new key. It is deleted, and entered anew as this peer's.
                delete(draft, draft.base.supports(), true);
                insert(draft);
            }
            edit += changes.size() > before ? 1 : 0;
        }
        return changes;
    }

    private static boolean isOwn(Draft draft, long id) {
        return draft.base.supports().stream().anyMatch(support -> support.isOwn() && support.id() == id);
    }

    private void log(Register register, Value[] key, int kind, Claim body) {
        changes.add(new Change(register.entries.index, key, stamp, 0, kind, body, 1).at(register.entries, 0, edit));
    }

    private void insert(Draft draft) {
        Register register = draft.register;
        if (sheet.heldOwnRow(draft) instanceof Claim held) {
            held.supports().stream().filter(Support::isOwn).forEach(own -> logDelete(register, draft.key(), own.id(), false));
        }
        Claim namesake = namesake(draft);
        Cell[] cells = new Cell[register.width + 1];
        for (int c = 0; c < register.width; c++) {
            Table.Column column = requireValue(draft, c);
            Cell old = draft.typed.get(c) || draft.base == null ? null : draft.base.cells()[c];
            Value value = draft.spelled[c];
            if (value instanceof Value.Null ? !column.defaultValue().isReal() : !draft.typed.get(c) && (old == null || old.kind() == Cell.Kind.DEFAULT)) {
                continue;
            }
            long saw = namesake == null || !value.isReal() || value.equals(Cell.valueOf(namesake.cells()[c])) ? 0 : saw(namesake.cells()[c]);
            Cell.Kind kind = value instanceof Value.Null ? Cell.Kind.NULL : Ids.isBlank(value) ? Cell.Kind.PLACEHOLDER : Cell.Kind.ENTERED;
            cells[c] = new Cell(value, kind, Author.of(stamp, Verb.INSERT, taint, saw), Route.EMPTY);
        }
        long id = Ids.mix(stamp, changes.size());
        log(register, draft.key(), State.START, new Claim(id, 0, List.of(new Support(id, stamp, 0, 0, Route.EMPTY, List.of(), 0, taint)), cells));
    }

    private static Table.Column requireValue(Draft draft, int c) {
        Table.Column column = draft.register.table.columns().get(c);
        if (column.notNull() && draft.values[c] instanceof Value.Null) {
            throw new Refusal("not_null", draft.register.table.name() + "." + column.name() + " must not be NULL");
        }
        return column;
    }

    /** The row without an id that an insert will merge with, or null. */
    private Claim namesake(Draft draft) {
        for (Constraints.Columns unique : draft.register.namings.isEmpty() ? List.<Constraints.Columns>of() : constraints.of(draft.register.rows).uniques()) {
            if (draft.register.isNaming(unique.columns()[0]) && unique.of(draft.values) instanceof Value[] name) {
                return constraints.having(unique, name, 1).stream().findFirst().map(view::image).orElse(null);
            }
        }
        return null;
    }

    /** The stamp of the latest value that has come into a cell from elsewhere. */
    private static long saw(Cell winner) {
        long saw = 0;
        for (Cell cell = winner; cell != null; cell = cell.next()) {
            saw = Math.max(saw, cell.isOwn() ? cell.by().saw() : cell.stamp());
        }
        return saw;
    }

    /**
     * An update goes to this peer's own entries. Without one it is a correction, of the entry whose value it replaces and of one from each
     * other origin. An id is filled in all, but like any value not in a gathered one beside an inserted one. A name is corrected even there.
     */
    private void update(Draft draft) {
        Register register = draft.register;
        BitSet columns = (BitSet) draft.typed.clone();
        if (draft.isFilled) {
            columns.set(register.idColumn);
        }
        List<Support> own = draft.base.supports().stream().filter(Support::isOwn).toList();
        for (int c = 0; c < register.width && draft.hasMoved(); c++) {
            Cell winner = draft.base.cells()[c];
            if (winner != null && winner.of() != 0 && !isOwn(draft, winner.of()) && winner.kind().compareTo(Cell.Kind.DEFAULT) > 0) {
                columns.set(c);
            }
        }
        Map<Long, Cell[]> byEntry = new LinkedHashMap<>(2);
        for (int c = columns.nextSetBit(0); c >= 0; c = columns.nextSetBit(c + 1)) {
            requireValue(draft, c);
            Cell winner = draft.base.cells()[c];
            boolean isFill = draft.isFilled && c == register.idColumn;
            Value value = isFill ? draft.values[c] : draft.spelled[c];
            if (register.isLookedUp && winner != null && winner.isOwn() && winner.next() == null && winner.value().equals(value)) {
                continue; // Saving a parent as it is would only send all its children again.
            }
            boolean clears = value instanceof Value.Null;
            long saw = clears && winner != null ? Math.max(saw(winner), winner.stamp()) : saw(winner);
            Author by = Author.of(stamp, own.isEmpty() || isFill ? Verb.CORRECTION : Verb.UPDATE, taint, saw);
            for (long id : own.isEmpty() || isFill ? corrected(draft.base, winner, register.isNaming(c), isFill) : own.stream().map(Support::id).toList()) {
                byEntry.computeIfAbsent(id, _ -> new Cell[register.width + 1])[c] = new Cell(value, clears ? Cell.Kind.CLEARED : Cell.Kind.ENTERED, by, Route.EMPTY);
            }
        }
        byEntry.forEach((id, cells) -> log(register, draft.key(), State.CHANGE, new Claim(id, 0, List.of(), cells)));
    }

    private static Collection<Long> corrected(Claim row, Cell winner, boolean isName, boolean isFill) {
        Map<Long, Long> byOrigin = new LinkedHashMap<>(2);
        List<Support> entered = row.supports().stream().filter(support -> support.root() != 0).toList();
        for (Support support : isName || entered.isEmpty() ? row.supports() : entered) {
            byOrigin.merge(isName || isFill ? support.id() : support.route().firstTable(), support.id(),
                    (first, next) -> winner != null && next == winner.of() ? next : first);
        }
        return byOrigin.values();
    }

    /** A new key or a delete of an own real id only withdraws that id from the entries that have it by name, unless their children go too. */
    private void delete(Draft draft, List<Support> supports, boolean mayTravel) {
        Register register = draft.register;
        for (long id : supports.stream().mapToLong(Support::id).distinct().toArray()) {
            boolean isOwn = isOwn(draft, id);
            boolean onlyLosesItsId = !isOwn && !register.namings.isEmpty() && (draft.values != null || draft.base.supports().stream().anyMatch(Support::isOwn))
                    && view.placed(view.entry(register, id)).cells()[register.idColumn].next() != null
                    && supports.stream().noneMatch(any -> !any.isOwn() && hasLostChildren(register, any.id()));
            if (!onlyLosesItsId) {
                logDelete(register, register.keyOf(draft.base), id, mayTravel && !isOwn && plan.atlas.isAccepted(plan.self));
            }
        }
    }

    private boolean hasLostChildren(Register register, long id) {
        List<Claim> children = constraints.pointersTo(register.directory).stream().filter(access -> !access.isKey())
                .flatMap(access -> rows.find(access, Ids.key(id), null, Integer.MAX_VALUE).stream()).map(view::placed).filter(Objects::nonNull).toList();
        return sheet.released.contains(register.pointerTo(id))
                || children.stream().noneMatch(Claim::isLive) && children.stream().anyMatch(child -> child.is(Claim.DELETED) && !child.is(Claim.DEAD));
    }

    /** A delete is a cell of its own. It travels if it is a correction. */
    private void logDelete(Register register, Value[] key, long id, boolean travels) {
        log(register, key, State.CHANGE, deletion(register, id, Author.of(stamp, travels ? Verb.CORRECTION : Verb.UPDATE, 0, 0)));
    }

    static Claim deletion(Register register, long id, Author by) {
        Cell[] cells = new Cell[register.width + 1];
        cells[register.width] = new Cell(Value.NULL, Cell.Kind.CLEARED, by, Route.EMPTY);
        return new Claim(id, 0, List.of(), cells);
    }

    /** Once the changes are applied: a refusal if a typed value has lost its row, or has met another of this transaction in its cell. */
    Outcome.Refused objection() {
        for (Change change : changes) {
            Register register = change.rel.register;
            Claim placed = change.body.deletes() != null ? null : view.placed(view.entry(register, change.body.id()));
            Claim row = Claim.isLive(placed) ? view.image(rows.get(register.rows, register.keyOf(placed))) : null;
            if (placed != null && row == null) {
                return new Outcome.Refused("missing_row", register.table.describe(register.table.key(), List.of(change.key)) + " would be gone");
            }
            for (int c = 0; row != placed && c < register.width; c++) {
                for (Cell cell = row.cells()[c]; cell != null && change.body.cells()[c] != null; cell = cell.next()) {
                    if (cell.stamp() == stamp && cell.isOwn() && cell.value().isReal() && !cell.value().equals(row.cells()[c].value())) {
                        return new Outcome.Refused("duplicate_key", "it gives " + register.table.name() + "." + register.table.columns().get(c).name() + " two values");
                    }
                }
            }
        }
        return null;
    }
}
