package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Setback;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain Setback setbacks} of one arrival. An edit that has come by one route counts as arrived, but only for as long as
 * that route gives it. When a visit ends there, the row falls back on the other routes, which may still lack the edit.
 */
final class SetbackFinder {
    /** What a statement had said of a row, before a change or a later event took some of that away. */
    private record Suspect(PendingWrite write, Row row, Change change, Claim said) {}

    private final Gate gate;
    private final Rows rows;
    private final List<Suspect> suspects = new ArrayList<>(0);

    private final List<Map.Entry<PendingWrite, Setback>> ofDeletes = new ArrayList<>(0);
    /** The rows that are deleted at their origin, or go on under another key. */
    private final Set<Tau> accountedFor = new HashSet<>(0);

    SetbackFinder(Gate gate, Rows rows) {
        this.gate = gate;
        this.rows = rows;
    }

    /** Before a change is stored. */
    void note(PendingWrite write, Row row, Change change) {
        if (change.kind == Change.COUNT || change.head == Plan.SCOUT || change.isAdopted() || row.rel.isBindings()) {
            return;
        }
        deletesBefore(row, change)
                .filter(delete -> delete.origin() != gate.plan().self && gate.isUnsettled(delete))
                .forEach(delete -> ofDeletes.add(Map.entry(write, setback(delete, row, change, change.body.birth()))));
        if (change.count < 0) {
            suspect(write, row, change, change.body);
        } else if (isDeleteOrMove(change.kind, change.body)) {
            accountedFor.add(change.body.birth());
        } else if (takesAway(change.kind, change.body, change.txn)) {
            row.stateAt(change.tau.previous()).inputs().stream()
                    .filter(input -> isOfSameStatement(input.source(), change))
                    .map(Statement::claim)
                    .forEach(said -> suspect(write, row, change, said));
        } else if (isOvertaken(row, change)) {
            suspect(write, row, change, change.body);
        }
    }

    /** Of the row that a change starts. A relay that has yet to hear of a delete can pass the row on for a later enrolment. An undo at its origin is no such copy. */
    static Stream<Tau> deletesBefore(Row row, Change start) {
        Claim body = start.body;
        if (start.count <= 0
                || start.kind != State.START
                || !body.exists()
                || body.is(Claim.MOVED)
                || row.events.isEmpty()) {
            return Stream.empty();
        }
        return row.events.stream()
                .filter(end -> end.kind == State.END
                        && end.stands()
                        && end.body.birth().isSome()
                        && end.body.birth().equals(body.birth())
                        && end.txn.isBefore(start.txn)
                        && end.txn.origin() != start.txn.origin())
                .map(end -> end.txn);
    }

    private Setback setback(Tau txn, Row row, Change change, Tau birth) {
        Value subject = gate.constants().reach().subject(change.head, change.key, change.row);
        return new Setback(
                txn, row.rel.index, birth, subject == null ? 0 : gate.plan().tag(subject));
    }

    private static boolean isDeleteOrMove(int kind, Claim body) {
        return kind == State.END ? body.root().isSome() : kind == State.START && body.is(Claim.MOVED);
    }

    private static boolean takesAway(int kind, Claim body, Tau txn) {
        return kind == State.END
                ? !body.is(Claim.MOVED) && body.root().isNone()
                : kind == State.CHANGE && RemovalChecks.isRemoval(kind, body, txn);
    }

    private static boolean isOvertaken(Row row, Change change) {
        for (Event event : row.events.reversed()) {
            if (!event.tau.isAfter(change.tau)) {
                return false;
            } else if (event.stands()
                    && isOfSameStatement(event.source, change)
                    && takesAway(event.kind, event.body, event.txn)) {
                return true;
            }
        }
        return false;
    }

    static boolean isOfSameStatement(long source, Change change) {
        return (int) (source >> 32) == change.feed && (int) source == change.source;
    }

    private void suspect(PendingWrite write, Row row, Change change, Claim said) {
        if (!lost(said, null).isEmpty()) {
            suspects.add(new Suspect(write, row, change, said));
        }
    }

    /** Once all changes are stored. */
    void forEach(BiConsumer<PendingWrite, Setback> visitor) {
        Plan plan = gate.plan();
        ofDeletes.forEach(ofWrite -> visitor.accept(ofWrite.getKey(), ofWrite.getValue()));
        for (Suspect each : suspects) {
            Tau birth = each.said.birth();
            if (accountedFor.contains(birth) || isDeleted(each.row, birth)) {
                continue;
            }
            Image left = new Tables(plan, rows.present()).row(each.row.rel, each.row.key);
            for (Tau txn : left == null && !each.said.exists() ? Set.<Tau>of() : lost(each.said, left)) {
                visitor.accept(each.write, setback(txn, each.row, each.change, birth));
            }
        }
    }

    /** An end within this peer says nothing of that: a child follows its parent here until its source has done so. */
    private static boolean isDeleted(Row row, Tau birth) {
        return birth.isSome()
                && row.events.stream()
                        .anyMatch(event -> event.kind == State.END
                                && event.stands()
                                && event.isFromNeighbour()
                                && event.body.birth().equals(birth));
    }

    /** The unsettled transactions of which a claim has more than is left in its row. */
    private Set<Tau> lost(Claim said, @Nullable Image left) {
        Set<Tau> lost = new HashSet<>(0);
        if (left == null && said.exists()) {
            lost.add(said.root());
        }
        for (int column = 0; column < said.cells().length; column++) {
            if (said.cell(column) instanceof Cell cell && isEdit(cell) && (left == null || !has(left, column, cell))) {
                lost.add(cell.author());
            }
        }
        lost.removeIf(txn -> !txn.isDated() || txn.origin() == gate.plan().self || !gate.isUnsettled(txn));
        return lost;
    }

    private static boolean isEdit(Cell cell) {
        return cell.value().isReal()
                ? cell.kind() == Cell.Kind.ENTERED
                : cell.kind() == Cell.Kind.NULL && !cell.isInsert();
    }

    /** Whether a column has this edit, or a later one. An older value that has come the same way is its undo. */
    private static boolean has(Image row, int column, Cell edit) {
        return (!edit.value().isReal() && !row.winner(column).value().isReal())
                || row.cells().get(column).stream()
                        .anyMatch(cell ->
                                cell.age().isAtLeast(edit.age()) || cell.route().equals(edit.route()));
    }
}
