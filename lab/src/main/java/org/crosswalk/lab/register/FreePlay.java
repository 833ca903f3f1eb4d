package org.crosswalk.lab.register;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;

/** Plays turns with no model: a peer makes each edit that fits what it shows, whoever has entered the row. */
final class FreePlay {
    private record Undoable(String peer, List<String> transactions) {}

    private final Consortium consortium;
    private final Campuses campuses;
    private final List<Undoable> undoable = new ArrayList<>();
    private int ids = 100;

    FreePlay(Consortium consortium, long seed) {
        this.consortium = consortium;
        campuses = new Campuses(consortium, seed);
    }

    Register shownAt(String peer) {
        Map<Name, Register.Row> rows = new LinkedHashMap<>();
        campuses.desk(peer)
                .cells()
                .forEach((name, cells) -> rows.put(name, new Register.Row(0, peer, cells, false, false)));
        return new Register(rows);
    }

    boolean hasHolds() {
        return consortium.shapes().keySet().stream()
                .anyMatch(peer -> !campuses.holds(peer).isEmpty());
    }

    /** The edits of a turn that SQL would take, of those that pass a test. */
    List<Act> fitting(Turn turn, Predicate<Act> test) {
        Register shown = shownAt(turn.peer());
        List<Act> acts = new ArrayList<>();
        for (Act act : turn.acts()) {
            if (shown.takes(act)
                    && (act.verb() != Act.Verb.ID
                            || consortium.shape(turn.peer()).hasId(act.row().kind()))
                    && test.test(act)) {
                acts.add(act);
                shown = shown.after(act, turn.peer(), 0);
            }
        }
        return acts;
    }

    /** They are undone together. Returns false if one is refused. */
    boolean commit(String peer, List<List<Act>> transactions) {
        undoable.add(new Undoable(peer, new ArrayList<>()));
        for (List<Act> acts : Iterables.filter(transactions, acts -> !acts.isEmpty())) {
            Desk desk = campuses.desk(peer);
            Register shown = shownAt(peer);
            List<Edit> edits = new ArrayList<>();
            for (Act act : acts) {
                edits.add(desk.spell(act, shown, new Value.Int(ids++)));
                shown = shown.after(act, peer, 0);
            }
            if (!(campuses.commit(peer, edits) instanceof Outcome.Committed answer)) {
                return false;
            }
            undoable.getLast().transactions.addFirst(answer.transaction());
        }
        return true;
    }

    /** Takes back the last commit, if it is this peer's. Returns false if that is refused. */
    boolean undo(String peer) {
        return undoable.isEmpty()
                || !undoable.getLast().peer.equals(peer)
                || undoable.removeLast().transactions.stream()
                        .allMatch(transaction -> campuses.undo(peer, transaction) instanceof Outcome.Committed);
    }
}
