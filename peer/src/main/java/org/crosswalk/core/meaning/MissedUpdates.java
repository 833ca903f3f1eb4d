package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;

/** Finds the updates of own rows that were made on one side of a restore, while the other side deleted the row or gave it a new key. */
final class MissedUpdates {
    private MissedUpdates() {}

    /** Those that one key alone cannot rule out. */
    static List<Mark> suspects(State state, Rel rel) {
        return state.erasures.isEmpty() || state.marks.isEmpty()
                ? List.of()
                : state.marks.stream()
                        .filter(mark -> isSuspect(mark, state, rel))
                        .toList();
    }

    private static boolean isSuspect(Mark mark, State state, Rel rel) {
        Tau end = endOfItsRow(mark, state);
        return !mark.cell().isCorrection()
                && end.isSome()
                && (end.isOfRestoredPeer() || (mark.stamp().isOfRestoredPeer() && end.isBefore(mark.stamp())))
                && !(state.live(rel) instanceof Life life && life.births.has(mark.birth()));
    }

    /** Those that came after the end of their row, or that its move has not taken along. */
    static List<Mark> in(State state, Rel rel, World world) {
        return suspects(state, rel).stream()
                .filter(mark -> endOfItsRow(mark, state).isBefore(mark.stamp())
                        || isLeftBehind(mark, endOfItsRow(mark, state), rel, world))
                .toList();
    }

    private static boolean isLeftBehind(Mark mark, Tau move, Rel rel, World world) {
        return world.find(rel.byBirth, List.of(Rel.entryOfBirth(mark.birth()))).stream()
                .flatMap(key -> world.state(rel, key).inputs.stream())
                .filter(Statement::isOwn)
                .map(Statement::claim)
                .anyMatch(moved -> moved.latest().equals(move)
                        && moved.birth().equals(mark.birth())
                        && (moved.cell(mark.column()) instanceof Cell taken
                                ? taken.age().isBefore(mark.cell().age())
                                        && !taken.value().equals(mark.cell().value())
                                : mark.cell().value().isReal()));
    }

    private static Tau endOfItsRow(Mark mark, State state) {
        return state.erasures.stream()
                .filter(erasure -> erasure.isOwn()
                        && erasure.column() == Erasure.ROW
                        && erasure.birth().equals(mark.birth()))
                .map(Erasure::stamp)
                .reduce(Tau.NONE, Tau::max);
    }
}
