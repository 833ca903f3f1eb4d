package org.crosswalk.lab.register;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Plays a history twice. The second time each student and course is entered under another name, and renamed at once. The two must agree. */
final class Twins {
    private final Set<String> peers;
    private final FreePlay plain;
    private final FreePlay renamed;
    private int mistakes;
    /** The second twin may have undone a rename and not the entry before it, so the two are no longer alike. */
    private boolean isUndoRefused;

    private Twins(Consortium consortium, long seed) {
        peers = consortium.shapes().keySet();
        plain = new FreePlay(consortium, seed);
        renamed = new FreePlay(consortium, seed);
    }

    static Optional<Difference> judge(History history, long seed) {
        Twins twins = new Twins(history.consortium(), seed);
        return history.turns().stream()
                .takeWhile(_ -> !twins.plain.hasHolds() && !twins.isUndoRefused)
                .map(twins::take)
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<Difference> take(Turn turn) {
        String peer = turn.peer();
        List<Act> acts = plain.fitting(turn, _ -> true);
        isUndoRefused = turn.deed() == Turn.Deed.UNDO && !plain.undo(peer);
        boolean areAlike = turn.deed() == Turn.Deed.UNDO
                ? isUndoRefused != renamed.undo(peer)
                : plain.commit(peer, List.of(acts))
                        ? renamed.commit(peer, byWayOfMistakes(acts))
                        : !renamed.commit(peer, List.of(acts));
        if (!areAlike || plain.hasHolds() != renamed.hasHolds()) {
            return Optional.of(new Difference(areAlike ? "held in one twin" : "refused in one twin", turn.toString()));
        }
        return peers.stream()
                .filter(other -> !plain.hasHolds() && !plain.shownAt(other).equals(renamed.shownAt(other)))
                .findFirst()
                .map(other -> new Difference(
                        "unlike twins",
                        "at " + other + ", "
                                + Maps.difference(
                                        plain.shownAt(other).rows(),
                                        renamed.shownAt(other).rows())));
    }

    /** A transaction that only enters rows is made under wrong names, and a second one corrects them. Its exams follow. */
    private List<List<Act>> byWayOfMistakes(List<Act> acts) {
        List<Act> entries = new ArrayList<>(acts);
        List<Act> corrections = new ArrayList<>();
        for (Act act : acts.stream().allMatch(each -> each.verb() == Act.Verb.ENTER) ? acts : List.<Act>of()) {
            if (act.row().kind() != Kind.EXAM) {
                Name wrong = Name.parse(act.row().kind(), "X" + mistakes++);
                entries.replaceAll(
                        entry -> new Act(Act.Verb.ENTER, entry.row().after(act.row(), wrong), entry.cells()));
                corrections.add(Act.rename(wrong, act.row()));
            }
        }
        return List.of(entries, corrections);
    }
}
