package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Makes moves on real engines, lets the network come to rest after each, and has it judged. */
final class Play {
    private record Undoable(Move move, String transaction, Reading before, Ledger ledger) {}

    private final Network network;
    private final Cluster cluster;
    private final Transcript transcript = new Transcript();
    private Reading reading;
    private Ledger ledger = new Ledger();
    private @Nullable Undoable last;
    private int made;
    private int judgedInFull;

    Play(Network network, long seed) {
        this.network = network;
        cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        reading = Reading.of(cluster, network);
    }

    Reading reading() {
        return reading;
    }

    int made() {
        return made;
    }

    int judgedInFull() {
        return judgedInFull;
    }

    String story(Broken broken) {
        return transcript.endingWith(String.valueOf(broken.getMessage()), reading);
    }

    /** Leaves out a move that does not fit, as happens when earlier ones were dropped. */
    void make(Move move) {
        if (move.kind() == Move.Kind.UNDO) {
            if (last != null) {
                undo(last);
            }
        } else if (move.fits(reading)) {
            Reading before = reading;
            Ledger old = ledger;
            last = new Undoable(move, commit(move.row().peer(), edit(move)), before, old);
            Turn turn = new Turn(network, move, before, reading);
            ledger = old.after(turn);
            Judge judge = new Judge(network, turn, old, ledger);
            judgedInFull += judge.isJudgedInFull() ? 1 : 0;
            judge.judge();
        }
    }

    private void undo(Undoable edit) {
        last = null;
        String peer = edit.move().row().peer();
        // The contract lets an undo be refused once the origin has accepted a delete.
        boolean mayBeAccepted = network.peers().values().stream()
                .anyMatch(other -> other.trust().general().acceptDeletes().contains(peer));
        if (edit.before().hasHolds() || (mayBeAccepted && edit.move().takesAway())) {
            return;
        }
        commit(peer, new Edit.Undo(edit.transaction(), null, List.of()));
        ledger = edit.ledger();
        judgedInFull++;
        if (!reading.rows().equals(edit.before().rows())) {
            throw new Broken("an undo brings back the tables", "they differ from those before the edit");
        }
    }

    private String commit(String peer, Edit edit) {
        transcript.add(peer, edit, reading);
        Outcome outcome = cluster.commit(peer, null, List.of(edit));
        if (!(outcome instanceof Outcome.Committed answer)) {
            throw new Broken("a valid edit is taken", outcome.toString());
        }
        cluster.runUntilQuiet();
        reading = Reading.of(cluster, network);
        made++;
        return answer.transaction();
    }

    private Edit edit(Move move) {
        Table table = move.row().table();
        Map<Integer, Value> cells = new TreeMap<>();
        new TreeMap<>(move.cells())
                .forEach((column, value) -> cells.put(column % table.columns().size(), value));
        for (Table.ForeignKey key : table.foreignKeys()) {
            cells.computeIfPresent(
                    key.columns().getFirst(),
                    (_, value) -> key(requireNonNull(reading.parent(move.row().peer(), key, value)))
                            .getFirst());
        }
        return switch (move.kind()) {
            case INSERT -> new Edit.Insert(table, cells);
            case UPDATE -> new Edit.Update(table, key(move.row()), cells);
            default -> new Edit.Delete(table, key(move.row()));
        };
    }

    private List<Value> key(RowName row) {
        return row.table().key().stream()
                .map(requireNonNull(reading.actual().get(row))::get)
                .toList();
    }
}
