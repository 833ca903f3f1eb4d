package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Makes moves on real engines, lets the network come to rest after each, and has it judged. */
final class Play {
    private record Undoable(Move move, String transaction, Reading before, Ledger ledger) {}

    /** The moves of one peer that one transaction could make, and what they have left when they were made apart. */
    record Run(List<Move> moves, Reading after) {}

    private final List<Run> runs = new ArrayList<>();
    private final Tracers tracers = new Tracers();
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
        } else if (move.fits(reading)
                && (move.kind() != Move.Kind.RENAME || Renaming.of(move).isTheOrigins(reading, ledger))) {
            Reading before = reading;
            last = new Undoable(move, commit(List.of(move)), before, ledger);
            runs.add(new Run(List.of(move), reading));
            if (Tracers.areIn(network)) {
                tracers.note(move, before);
                tracers.judge(reading);
            }
            if (move.kind() == Move.Kind.RENAME) {
                judge(Renaming.of(move), before);
            } else {
                judge(new Turn(network, move, before, reading));
            }
        }
    }

    private void judge(Turn turn) {
        Ledger old = ledger;
        ledger = old.after(turn);
        Judge judge = new Judge(network, turn, old, ledger);
        judgedInFull += judge.isJudgedInFull() ? 1 : 0;
        judge.judge();
    }

    private void judge(Renaming renaming, Reading before) {
        ledger = ledger.renamed(renaming::of);
        judgedInFull++;
        requireRows(renaming.of(before), "a new name changes nothing else");
    }

    /** What has been played, in as few transactions as mean the same. It ends before the first hold, which is for a whole transaction. */
    List<Run> joinedRuns() {
        List<Run> joined = new ArrayList<>();
        for (int i = 0; i < runs.size() && !runs.get(i).after.hasHolds(); i++) {
            List<Move> moves = new ArrayList<>(runs.get(i).moves);
            boolean isUndone =
                    i + 1 < runs.size() && runs.get(i + 1).moves.getFirst().kind() == Move.Kind.UNDO;
            if (i > 0
                    && !isUndone
                    && !bringsOtherRows(i - 1)
                    && joined.getLast().moves.stream().allMatch(moves.getFirst()::mayFollowAtOnce)) {
                moves.addAll(0, joined.removeLast().moves);
            }
            joined.add(new Run(moves, runs.get(i).after));
        }
        return joined;
    }

    /** Its own transaction could not have named those. */
    private boolean bringsOtherRows(int run) {
        Move move = runs.get(run).moves.getFirst();
        Reading before = runs.get(Math.max(0, run - 1)).after;
        Reading known = move.kind() == Move.Kind.DELETE ? before.without(before.withDescendants(move.row())) : before;
        return move.kind() != Move.Kind.RENAME
                && runs.get(run).after.rows().keySet().stream()
                        .anyMatch(row -> row.peer().equals(move.row().peer())
                                && (move.kind() == Move.Kind.DELETE || !row.equals(move.row()))
                                && !known.has(row));
    }

    void repeat(Run run) {
        Move first = run.moves.getFirst();
        if (first.kind() == Move.Kind.UNDO) {
            commit(
                    first.row().peer(),
                    List.of(new Edit.Undo(requireNonNull(last).transaction(), null, List.of())));
        } else {
            Reading before = reading;
            last = new Undoable(first, commit(run.moves), before, ledger);
        }
        requireRows(run.after.rows(), "several edits end as they do apart");
    }

    private void requireRows(Map<RowName, List<Value>> expected, String property) {
        for (RowName row : Sets.union(expected.keySet(), reading.rows().keySet())) {
            if (!Objects.equals(expected.get(row), reading.rows().get(row))) {
                throw new Broken(
                        property,
                        row + " should be "
                                + (expected.get(row) instanceof List<Value> values
                                        ? Constraints.text(values)
                                        : "absent"));
            }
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
        Reading deleted = reading;
        Outcome outcome = attempt(peer, List.of(new Edit.Undo(edit.transaction(), null, List.of())));
        if (outcome instanceof Outcome.Refused refusal && (hasLostItsSupport(edit) || isOfASwap(edit, refusal))) {
            requireRows(deleted.rows(), "a refused undo changes nothing");
            return;
        }
        requireTaken(outcome);
        runs.add(new Run(List.of(new Move(Move.Kind.UNDO, edit.move().row(), Map.of())), reading));
        ledger = edit.ledger();
        judgedInFull++;
        requireRows(edit.before().rows(), "an undo brings back the tables");
    }

    /** A known issue: among three peers or more that undo could lose an exam, so the names are entered again. */
    private boolean isOfASwap(Undoable edit, Outcome.Refused refusal) {
        return edit.move().kind() == Move.Kind.RENAME
                && network.peers().size() > 2
                && refusal.message().contains("has passed from one row to another");
    }

    /** A parent that only its own children's copies have given cannot be back before them. Such an undo may be refused. */
    private boolean hasLostItsSupport(Undoable edit) {
        RowName row = edit.move().row();
        return edit.move().kind() == Move.Kind.DELETE
                && !edit.ledger().own.contains(row)
                && !new Implied(network, edit.before())
                        .reachedFrom(edit.ledger().own)
                        .contains(row);
    }

    private String commit(List<Move> moves) {
        return commit(moves.getFirst().row().peer(), new Speller(network, reading).spell(moves));
    }

    private String commit(String peer, List<Edit> edits) {
        return requireTaken(attempt(peer, edits));
    }

    private static String requireTaken(Outcome outcome) {
        if (!(outcome instanceof Outcome.Committed answer)) {
            throw new Broken("a valid edit is taken", outcome.toString());
        }
        return answer.transaction();
    }

    private Outcome attempt(String peer, List<Edit> edits) {
        transcript.add(peer, edits, reading);
        Outcome outcome = cluster.commit(peer, null, edits);
        cluster.runUntilQuiet();
        reading = Reading.of(cluster, network);
        made += outcome instanceof Outcome.Committed ? 1 : 0;
        return outcome;
    }
}
