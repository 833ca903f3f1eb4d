package org.crosswalk.core.meaning;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Tells apart the own rows that a restored peer and its lost disk have entered under one key. */
final class TwoHistories {
    private TwoHistories() {}

    /**
     * The births that an own delete ends, which names the first that its author saw. A restored peer's spares a row of the lost disk,
     * unless that says nothing but what was typed again into the deleted one.
     */
    static Stamps endedBy(Tau delete, Tau named, Life life, Rel rel) {
        if (!delete.isOfRestoredPeer() || named.equals(life.birth) || !isOwn(named, life)) {
            return life.births;
        }
        List<Tau> own = withItsRepetitions(delete, named, life, rel);
        return life.births.only(birth -> !isOwn(birth, life) || own.contains(birth));
    }

    /** A deleted own row, and those of the lost disk that it only repeats. */
    static List<Tau> withItsRepetitions(Tau delete, Tau named, Life life, Rel rel) {
        return life.births.stream()
                .filter(birth -> birth.equals(named)
                        || (delete.isOfRestoredPeer()
                                && isOwn(birth, life)
                                && IntStream.range(0, rel.width)
                                        .allMatch(column -> isRepeated(birth, named, column, life))))
                .toList();
    }

    private static boolean isRepeated(Tau unseen, Tau seen, int column, Life life) {
        List<Value> values = typed(unseen, column, life);
        return values.isEmpty()
                || !values.getLast().isReal()
                || typed(seen, column, life).contains(values.getLast());
    }

    private static boolean isOwn(Tau birth, Life life) {
        return inserts(birth, life).findAny().isPresent();
    }

    private static Stream<Claim> inserts(Tau birth, Life life) {
        return life.statements.stream()
                .filter(Statement::isOwn)
                .map(Statement::claim)
                .filter(insert -> insert.birth().equals(birth));
    }

    /** The insert's value, and then the last updates'. */
    private static List<Value> typed(Tau birth, int column, Life life) {
        return Stream.concat(
                        inserts(birth, life).map(insert -> insert.cell(column)),
                        life.marks.stream()
                                .filter(mark -> mark.birth().equals(birth) && mark.column() == column)
                                .map(Mark::cell))
                .filter(Objects::nonNull)
                .map(Cell::value)
                .toList();
    }
}
