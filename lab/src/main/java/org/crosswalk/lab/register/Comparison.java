package org.crosswalk.lab.register;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;

/** Plays a history on real engines and on the {@link Model}, and compares them after each turn. It skips what the model does not allow. */
final class Comparison {
    private record Undoable(String peer, String transaction, Model before, boolean takesAway, List<Act> acts) {}

    private final Consortium consortium;
    private final Campuses campuses;
    private final List<Undoable> undoable = new ArrayList<>();
    private Model model;
    private int ids = 100;
    private int commits;
    private boolean hasEndedInAHold;

    Comparison(Consortium consortium, long seed) {
        this.consortium = consortium;
        model = new Model(consortium);
        campuses = new Campuses(consortium, seed);
    }

    int commits() {
        return commits;
    }

    /** The first difference. A peer that is offline at the end comes back. */
    Optional<Difference> play(List<Turn> turns) {
        Stream<Turn> returns =
                consortium.shapes().keySet().stream().map(peer -> new Turn(peer, Turn.Deed.ONLINE, List.of()));
        return Stream.concat(turns.stream(), returns)
                .takeWhile(_ -> !hasEndedInAHold)
                .map(this::take)
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<Difference> take(Turn turn) {
        return switch (turn.deed()) {
            case COMMIT -> commit(turn.peer(), turn.acts());
            case UNDO -> undo(turn.peer());
            case OFFLINE -> model.offline() == null ? setOffline(turn.peer(), true) : Optional.empty();
            case ONLINE -> turn.peer().equals(model.offline()) ? setOffline(turn.peer(), false) : Optional.empty();
        };
    }

    private Optional<Difference> setOffline(String peer, boolean isOffline) {
        campuses.setOffline(peer, isOffline);
        model.setOffline(isOffline ? peer : null);
        undoable.clear();
        return compareAll();
    }

    private Optional<Difference> commit(String peer, List<Act> acts) {
        if (waits(peer)) {
            return Optional.empty();
        }
        Model before = model.copy();
        Desk desk = campuses.desk(peer);
        List<Edit> edits = new ArrayList<>();
        boolean takesAway = false;
        for (Act act : acts) {
            if (model.allows(peer, act) && !changesAnothersId(peer, act, desk)) {
                edits.add(desk.spell(act, model.shownAt(peer), new Value.Int(ids++)));
                takesAway |= model.takesOver(peer, act);
                model.take(peer, act);
            }
        }
        if (edits.isEmpty()) {
            return Optional.empty();
        }
        Outcome outcome = campuses.commit(peer, edits);
        if (refusesAPassedNumber(outcome, acts)) {
            model = before;
            return compareAll();
        } else if (outcome instanceof Outcome.Committed answer) {
            takesAway |= acts.stream()
                    .anyMatch(
                            act -> act.verb() == Act.Verb.DELETE || act.cells().containsValue(Value.NULL));
            undoable.add(new Undoable(peer, answer.transaction(), before, takesAway, acts));
        }
        return judge(outcome);
    }

    /** That would hide the row, and enter another. */
    private boolean changesAnothersId(String peer, Act act, Desk desk) {
        Register shown = model.shownAt(peer);
        return act.verb() == Act.Verb.ID
                && desk.id(act.row()).isReal()
                && !shown.row(act.row()).author().equals(peer);
    }

    private Optional<Difference> undo(String peer) {
        if (undoable.isEmpty() || !undoable.getLast().peer.equals(peer)) {
            return Optional.empty();
        }
        Undoable last = undoable.getLast();
        Outcome outcome = campuses.undo(peer, last.transaction);
        boolean mayBeAccepted = last.takesAway && consortium.policy() == Consortium.Policy.ACCEPT_DELETES;
        if (outcome instanceof Outcome.Refused refusal
                && (mayBeAccepted
                        || isToBeTypedBack(outcome, last)
                        || refusal.message().contains("left nothing to undo"))) {
            undoable.clear();
            return Optional.empty();
        }
        model = undoable.removeLast().before;
        return judge(outcome);
    }

    /** A known issue, with its way on. {@link Renumberings} has the exact conditions. */
    private boolean refusesAPassedNumber(Outcome outcome, List<Act> acts) {
        return Renumberings.says(outcome, Renumberings.ONE_BY_ONE)
                && consortium.shapes().size() > 2
                && acts.size() > 1
                && acts.stream().anyMatch(act -> act.verb() == Act.Verb.RENAME);
    }

    /** Likewise. It lets the undo of any number be refused, and leaves it to the ledger to require the plain ones. */
    private boolean isToBeTypedBack(Outcome outcome, Undoable undone) {
        return refusesAPassedNumber(outcome, undone.acts)
                || (Renumberings.says(outcome, Renumberings.TYPE_BACK)
                        && undone.acts.stream().anyMatch(act -> act.verb() == Act.Verb.RENAME));
    }

    private Optional<Difference> judge(Outcome outcome) {
        commits++;
        return outcome instanceof Outcome.Committed
                ? compareAll()
                : Optional.of(new Difference("refused", outcome.toString()));
    }

    private Optional<Difference> compareAll() {
        hasEndedInAHold = model.haveRenamesCrossed()
                && consortium.shapes().keySet().stream()
                        .flatMap(peer -> campuses.holds(peer).stream())
                        .anyMatch(hold -> hold.reason().equals("foreign_key"));
        return consortium.shapes().keySet().stream()
                .filter(peer -> !waits(peer))
                .map(hasEndedInAHold ? this::findMisplacedExam : this::compare)
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** One database has no holds. But under whichever names a peer shows an exam, it is there, and only for its own student and course. */
    private Optional<Difference> findMisplacedExam(String peer) {
        Set<List<Value>> expected =
                tracersOfExams(Maps.transformValues(model.shownAt(peer).rows(), Register.Row::cells));
        Set<List<Value>> shown = tracersOfExams(campuses.desk(peer).cells());
        return expected.equals(shown)
                ? Optional.empty()
                : Optional.of(new Difference(
                        "misplaced exam", "%s has %s, and should have %s".formatted(peer, shown, expected)));
    }

    private static Set<List<Value>> tracersOfExams(Map<Name, Map<String, Value>> rows) {
        return rows.keySet().stream()
                .filter(name -> name.kind() == Kind.EXAM)
                .map(exam -> Stream.concat(Stream.of(exam), exam.parents().stream())
                        .map(name -> rows.getOrDefault(name, Map.of()).getOrDefault("tracer", Value.NULL))
                        .toList())
                .collect(Collectors.toSet());
    }

    private boolean waits(String peer) {
        return model.offline() != null
                && campuses.holds(peer).stream().anyMatch(hold -> hold.reason().equals("waiting_for_peer"));
    }

    private Optional<Difference> compare(String peer) {
        if (!campuses.holds(peer).isEmpty()) {
            Hold first = campuses.holds(peer).getFirst();
            return Optional.of(new Difference("held as " + first.reason(), "at " + peer + ", " + first.message()));
        }
        Map<Name, Map<String, Value>> expected =
                Maps.transformValues(model.shownAt(peer).rows(), Register.Row::cells);
        Map<Name, Map<String, Value>> shown = campuses.desk(peer).cells();
        for (Name name : Sets.union(expected.keySet(), shown.keySet())) {
            if (!Objects.equals(expected.get(name), shown.get(name))) {
                String kind = !shown.containsKey(name) ? "missing " : expected.containsKey(name) ? "wrong " : "extra ";
                return Optional.of(new Difference(
                        kind + name.kind(),
                        "%s at %s has [%s ], and should have [%s ]"
                                .formatted(
                                        name.key(),
                                        peer,
                                        Act.text(shown.getOrDefault(name, Map.of())),
                                        Act.text(expected.getOrDefault(name, Map.of())))));
            }
        }
        // No mapping computes anything, so nothing is in dispute.
        return campuses.stopped(peer).stream().findFirst().map(mapping -> new Difference("stopped", mapping));
    }
}
