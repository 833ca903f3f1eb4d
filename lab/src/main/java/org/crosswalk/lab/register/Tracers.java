package org.crosswalk.lab.register;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/**
 * Each row is entered with a tracer that nobody edits. A typed value may only show beside the tracer of the row that it was typed into, and without a
 * delete or an undo no row leaves the peer that entered it. Two rows that get one name rightly merge, so no edit takes a name that is in use elsewhere.
 */
final class Tracers {
    private final Set<String> peers;
    private final FreePlay play;
    private final Map<Value, Value> typedBeside = new HashMap<>();
    private final Map<Value, String> authors = new HashMap<>();
    /** A new key for another peer's row may enter a second row with its tracer. */
    private final Set<Value> copied = new HashSet<>();

    private Tracers(Consortium consortium, long seed) {
        peers = consortium.shapes().keySet();
        play = new FreePlay(consortium, seed);
    }

    /** It ends at the first hold, behind which a name may be in use unseen. */
    static Optional<Difference> judge(History history, long seed) {
        Tracers tracers = new Tracers(history.consortium(), seed);
        return history.turns().stream()
                .takeWhile(_ -> !tracers.play.hasHolds())
                .map(tracers::take)
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<Difference> take(Turn turn) {
        if (turn.deed() == Turn.Deed.UNDO) {
            play.undo(turn.peer());
            return strayValue();
        }
        Set<Value> before = rowsAtTheirAuthors();
        List<Act> acts = play.fitting(
                turn,
                act -> (act.verb() != Act.Verb.ENTER && act.verb() != Act.Verb.RENAME)
                        || isOnlyUsedBy(turn.peer(), act.to()));
        Register shown = play.shownAt(turn.peer());
        for (Act act : acts) {
            shown = shown.after(act, turn.peer(), 0);
            if (act.verb() == Act.Verb.RENAME || act.verb() == Act.Verb.ID) {
                noteTakeOver(turn.peer(), shown, act.to());
            }
            for (Value value : act.cells().values()) {
                typedBeside.put(value, tracer(shown.row(act.to())));
                authors.putIfAbsent(tracer(shown.row(act.to())), turn.peer());
            }
        }
        play.commit(turn.peer(), List.of(acts));
        before.removeAll(rowsAtTheirAuthors());
        return before.isEmpty() || play.hasHolds() || acts.stream().anyMatch(act -> act.verb() == Act.Verb.DELETE)
                ? strayValue()
                : Optional.of(new Difference("lost row", before.toString()));
    }

    private void noteTakeOver(String peer, Register shown, Name name) {
        if (!peer.equals(authors.get(tracer(shown.row(name))))) {
            Stream.concat(Stream.of(shown.row(name)), shown.childrenOf(name))
                    .map(Tracers::tracer)
                    .forEach(copied::add);
        }
    }

    /** Whether all rows that have this name anywhere, or are under it, are this peer's own and show there. */
    private boolean isOnlyUsedBy(String peer, Name name) {
        Map<Name, Register.Row> own = play.shownAt(peer).rows();
        boolean isUnderACopy = name.parents().stream()
                .anyMatch(parent -> own.get(parent) instanceof Register.Row row && copied.contains(tracer(row)));
        return !isUnderACopy
                && peers.stream()
                        .flatMap(other -> play.shownAt(other).rows().entrySet().stream())
                        .filter(row -> row.getKey().isOrIsUnder(name))
                        .allMatch(row -> peer.equals(authors.get(tracer(row.getValue())))
                                && !copied.contains(tracer(row.getValue()))
                                && own.get(row.getKey()) instanceof Register.Row same
                                && tracer(same).equals(tracer(row.getValue())));
    }

    private Set<Value> rowsAtTheirAuthors() {
        return peers.stream()
                .flatMap(peer -> play.shownAt(peer).rows().values().stream()
                        .map(Tracers::tracer)
                        .filter(tracer -> peer.equals(authors.get(tracer))))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private Optional<Difference> strayValue() {
        for (String peer : peers) {
            for (Map.Entry<Name, Register.Row> row : play.shownAt(peer).rows().entrySet()) {
                Map<String, Value> cells = row.getValue().cells();
                if (cells.values().stream()
                        .anyMatch(value ->
                                value.isReal() && !tracer(row.getValue()).equals(typedBeside.get(value)))) {
                    return Optional.of(
                            new Difference("stray value", row.getKey() + " at " + peer + " has" + Act.text(cells)));
                }
            }
        }
        return Optional.empty();
    }

    private static Value tracer(Register.Row row) {
        return row.cells().getOrDefault(Kind.TRACER, Value.NULL);
    }
}
