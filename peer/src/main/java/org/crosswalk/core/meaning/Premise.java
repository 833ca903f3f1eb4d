package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** An item that a mapping within the peer has matched to make a row. That row's provenance names only one of them, its anchor. */
public record Premise(Rel rel, List<Value> key) {
    /**
     * The items of all matches that this one drives at the end of a transaction, in the mappings that make rows of a table. There are none if a
     * merge or a binding may have made them join.
     */
    public List<Premise> withJoined(Plan plan, World present, Tau txn, Rel made) {
        Tables then = new Tables(plan, present.before(txn.inRound(Tau.ROUNDS)));
        if (!(then.row(rel, key) instanceof Image driver)) {
            return List.of();
        }
        List<Image> matched = matched(then, driver, txn, made);
        if (!matched.isEmpty() && matched.stream().allMatch(row -> row.parts().equals(driver.parts()))) {
            return List.of(this);
        }
        return matched.stream().allMatch(Premise::isAsStored)
                ? matched.stream()
                        .map(row ->
                                new Premise(row.rel(), row.parts().getFirst().key()))
                        .distinct()
                        .toList()
                : List.of();
    }

    /** Whether a transaction has changed its row, and mappings within the peer may have made more of that than copies which can show without it. */
    public boolean hasMoreThanCopies(Plan plan, World present, Tau txn) {
        Tables then = new Tables(plan, present.before(txn.inRound(Tau.ROUNDS)));
        if (!(then.row(rel, key) instanceof Image row)) {
            return false;
        }
        Image was = new Tables(plan, present.before(txn))
                .row(rel, row.parts().getFirst().key());
        return (was == null || !Arrays.equals(was.values(), row.values()))
                && (isGathered(plan, rel)
                        || copies(plan, rel)
                                .anyMatch(made -> was != null
                                        || (!matched(then, row, txn, made).isEmpty()
                                                && withJoined(plan, present, txn, made)
                                                        .isEmpty())));
    }

    private static List<Image> matched(Tables then, Image driver, Tau txn, Rel made) {
        return then.plan.timetable.rulesAt(txn).joins(driver, true, then).stream()
                .filter(join -> join.rule.targets.stream().anyMatch(target -> target.table == made.id))
                .flatMap(join -> Match.all(join, driver, then, null).stream())
                .flatMap(match -> Arrays.stream(match.rows()))
                .toList();
    }

    private static Stream<Rel> copies(Plan plan, Rel original) {
        return plan.tables.stream().filter(made -> original.copies.get(made.id));
    }

    private static boolean isGathered(Plan plan, Rel rel) {
        return rel.isGatheredHere || copies(plan, rel).anyMatch(copy -> isGathered(plan, copy));
    }

    private static boolean isAsStored(Image row) {
        return row.parts().size() == 1
                && row.at(row.rel().key).equals(row.parts().getFirst().key())
                && IntStream.range(0, row.values().length)
                        .filter(column -> row.rel().keyPlace[column] < 0)
                        .allMatch(column ->
                                row.values()[column].equals(row.winner(column).value()));
    }
}
