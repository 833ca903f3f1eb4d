package org.crosswalk.core.meaning;

import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Finds the updates of own rows that have missed them: another peer's delete was accepted first, or the other side of a restore deleted the
 * row or gave it a new key.
 */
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
        if (end.isNone()) {
            return !mark.cell().isCorrection() && deletedBefore(mark, state, rel) != null;
        }
        return !mark.cell().isCorrection()
                && (end.isOfRestoredPeer() || (mark.stamp().isOfRestoredPeer() && end.isBefore(mark.stamp())))
                && !(state.live(rel) instanceof Life life && life.births.has(mark.birth()));
    }

    /** Those that came after the end of their row, or that its move has not taken along. */
    static List<Mark> in(State state, Rel rel, World world, Predicate<Life> hasHeir) {
        return suspects(state, rel).stream()
                .filter(mark -> endOfItsRow(mark, state).isBefore(mark.stamp())
                        || isLeftBehind(mark, endOfItsRow(mark, state), rel, world))
                .filter(mark -> !(deletedBefore(mark, state, rel) instanceof Life ghost && hasHeir.test(ghost)))
                .toList();
    }

    /** Its row, if a delete that this peer accepts had ended that already. */
    private static @Nullable Life deletedBefore(Mark mark, State state, Rel rel) {
        return state.lives(rel).stream()
                .filter(life -> life.isDeleted
                        && life.marks.contains(mark)
                        && life.left.isBefore(mark.stamp())
                        && life.left.origin() != rel.peer)
                .findFirst()
                .orElse(null);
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
