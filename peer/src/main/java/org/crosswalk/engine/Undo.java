package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Constraints;
import org.crosswalk.admission.View;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Edit;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** Takes back an own transaction, by own events that put back what each of its cells had before. The meaning needs no rule for it. */
final class Undo {
    private final Core core;
    private final View view;
    private final Edit.Undo edit;
    private final long stamp;
    private final long target;
    private final List<Change> changes = new ArrayList<>();

    Undo(Core core, Edit.Undo edit, long stamp) {
        this.core = core;
        this.edit = edit;
        this.stamp = stamp;
        view = core.admission.view;
        String clock = edit.transaction().substring(edit.transaction().indexOf(':') + 1);
        target = clock.matches("\\d{1,13}") ? Tau.stamp(Long.parseLong(clock), core.plan.self) : 0;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Refusal("cannot_undo", edit.transaction() + " cannot be undone: " + otherwise);
        }
    }

    List<Change> changes() {
        byte[] logged = core.batch.get(Space.LOG.key().fixed64(target));
        require(logged != null && core.plan.name(target).equals(edit.transaction()), "it is no transaction of this peer");
        Decoder in = new Decoder(logged);
        in.number();
        List<Change> done = in.list(() -> Change.read(in, target)).stream()
                .map(change -> change.at(core.plan.rels.get(change.head), 0, change.edit)).toList();
        Set<Integer> meant = new HashSet<>();
        done.stream().filter(this::isMeant).forEach(change -> meant.add(change.edit));
        Set<Long> ids = new HashSet<>();
        done.stream().filter(change -> meant.contains(change.edit)).forEach(change -> ids.add(change.body.id()));
        for (int i = 0; i < done.size(); i++) {
            if (meant.contains(done.get(i).edit) && done.get(i).kind != State.END) {
                takeBack(done.get(i), ids, i > 0 && done.get(i - 1).edit == done.get(i).edit);
            }
        }
        require(!changes.isEmpty(), "nothing is left of it");
        return changes;
    }

    private boolean isMeant(Change change) {
        Register register = change.rel.register;
        if (edit.table() == null || !edit.table().name().equals(register.table.name())) {
            return edit.table() == null;
        }
        Value[] key = new Value[edit.key().size()];
        Arrays.setAll(key, i -> view.resolve(register, register.rows.key[i], edit.key().get(i)));
        Claim placed = view.placed(view.entry(register, change.body.id()));
        return Arrays.equals(key, change.key) || placed != null && Arrays.equals(key, register.keyOf(placed));
    }

    private void takeBack(Change change, Set<Long> ids, boolean isRename) {
        Register register = change.rel.register;
        Row entry = view.entry(register, change.body.id());
        Claim own = ((Entry) entry.state()).own();
        if (own == null) {
            return;
        }
        Claim before = ownBefore(entry);
        Cell[] cells = new Cell[register.width + 1];
        for (int c = 0; c < cells.length; c++) {
            long by = own.cells()[c] == null ? 0 : own.cells()[c].stamp();
            require(by <= target || change.kind == State.CHANGE && change.body.cells()[c] == null && c < register.width, "its row has been edited since");
            cells[c] = by != target ? null : before == null || before.cells()[c] == null ? Cell.GONE : before.cells()[c];
        }
        boolean isFill = register.idColumn >= 0 && change.body.cells()[register.idColumn] instanceof Cell id && id.isCorrection();
        if (isFill || change.kind == State.START && isRename) {
            forEachChild(register, view.placed(entry), (child, reference) ->
                    require(reference.stamp() <= target || isFill && !reference.isOwn(), "a row has referred to its new key since"));
        }
        if (change.kind == State.START) {
            log(change, register, State.END, Claim.about(own.id(), 0));
            deleteEchoes(change, register, view.placed(entry));
        } else if (Arrays.stream(cells).anyMatch(Objects::nonNull)) {
            if (cells[register.width] != null && view.placed(entry) instanceof Claim ghost) {
                Claim row = view.image(core.rows.get(register.rows, register.keyOf(ghost)));
                require(row == null || row.supports().stream().anyMatch(support -> ids.contains(support.id())), "its key is in use again");
                require(!own.deletes().isCorrection() || ghost.root() == 0 || !core.plan.atlas.acceptsDeletes(ghost.route().firstTable(), core.plan.self),
                        "the origin accepts this peer's deletes");
            }
            log(change, register, State.CHANGE, new Claim(own.id(), 0, List.of(), cells));
        }
    }

    private Claim ownBefore(Row entry) {
        core.rows.reach(entry, target);
        State state = entry.base;
        for (Event event : entry.events) {
            state = event.tau < target && event.stoodAt(Long.MAX_VALUE) ? state.next(entry.rel, event.tau, event.source, event.kind, event.body) : state;
        }
        return ((Entry) state).own();
    }

    /** The parts that have come back of an insert would go only after a round trip, and until then lack their parent. */
    private void deleteEchoes(Change insert, Register register, Claim placed) {
        forEachChild(register, placed, (child, _) -> {
            Claim part = view.image(child);
            if (child.rel.register != register && part.supports().stream().allMatch(support -> support.firstId() == placed.id())) {
                require(part.lastCorrection(false) == 0, "what has come back of it has been edited since");
                log(insert, child.rel.register, State.CHANGE, Editor.deletion(child.rel.register, part.id(), Author.of(stamp, Author.Verb.UPDATE, 0, 0)));
            }
        });
    }

    /** Visits each visible child of an entry, which may be null, with the cell by which it refers. */
    private void forEachChild(Register register, Claim placed, java.util.function.BiConsumer<Row, Cell> visitor) {
        for (Constraints.Reference reference : placed == null ? List.<Constraints.Reference>of() : core.admission.constraints.of(register.rows).children()) {
            Value[] values = reference.parent().of(register.valuesOf(placed));
            for (Row child : values == null ? List.<Row>of() : core.admission.constraints.having(reference.child(), values, Integer.MAX_VALUE)) {
                visitor.accept(child, view.image(child).cells()[reference.child().columns()[0]]);
            }
        }
    }

    private void log(Change undone, Register register, int kind, Claim body) {
        changes.add(new Change(register.entries.index, undone.key, stamp, 0, kind, body, 1).at(register.entries, 0, undone.edit));
    }
}
