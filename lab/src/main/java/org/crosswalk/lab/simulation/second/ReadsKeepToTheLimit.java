package org.crosswalk.lab.simulation.second;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.completion.Gap;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.reference.Absence;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.lab.simulation.second.Cells.Cell;

/**
 * Promise 2's one limit. While more may come of the transactions that a peer shows, each row and value is the reference's, either
 * with or without what some of those gaps will bring. So what it has both ways must be there, and what it has neither way must
 * not. And a cell that is right does not go back to how it was without.
 */
record ReadsKeepToTheLimit(ReferenceScene scene) implements SightChecker {
    /** Of more gaps than this, not every choice is tried. */
    private static final int MOST_CHOSEN = 5;

    @Override
    public void sighted(Sight sight) {
        if (sight.isExact()
                || sight.readings().stream()
                        .anyMatch(shown -> objection(sight, shown).isEmpty())) {
            return;
        }
        List<Transaction> shown = sight.readings().getFirst();
        throw new Violation(
                this,
                "at %d ms %s shows %s and not %s, and awaits %s, but %s"
                        .formatted(
                                scene.cluster().nowMs(),
                                sight.peer(),
                                shown.stream().map(scene::id).toList(),
                                sight.pending().stream().map(scene::id).toList(),
                                sight.gaps().stream().map(this::describe).toList(),
                                objection(sight, shown).orElseThrow()));
    }

    private Optional<String> objection(Sight sight, List<Transaction> shown) {
        Cells actual = Cells.of(sight.tables());
        Cells whole = Cells.of(scene.meaning(shown, sight.peer()));
        Predicate<Cell> isUnexplained =
                cell -> absences(sight).noneMatch(absence -> actual.agrees(during(absence, shown, sight), cell));
        return describe("no gap explains", whole, actual, isUnexplained)
                .or(() ->
                        describe("this has gone back", whole, actual, cell -> hasGoneBack(sight, shown, whole, cell)));
    }

    /** A gap that closes may bring what an earlier transaction gives, while what a later one gives is still missing. */
    private boolean hasGoneBack(Sight sight, List<Transaction> shown, Cells whole, Cell cell) {
        Sight before = sight.previous();
        return before != null
                && before.doubtful().isEmpty()
                && sight.gaps().containsAll(before.gaps())
                && whole.agrees(Cells.of(before.tables()), cell)
                && whole.agrees(Cells.of(scene.meaning(before.shown(), sight.peer())), cell)
                && absences(sight)
                        .allMatch(absence ->
                                during(absence, shown, sight).agrees(during(absence, before.shown(), sight), cell));
    }

    private Cells during(Absence absence, List<Transaction> shown, Sight sight) {
        return Cells.of(scene.meaning(shown, sight.peer(), absence));
    }

    /** The likeliest first. */
    private static Stream<Absence> absences(Sight sight) {
        Set<Gap> all = new LinkedHashSet<>(sight.gaps());
        List<Set<Gap>> filled = new ArrayList<>();
        if (all.size() <= MOST_CHOSEN) {
            filled.addAll(Sets.powerSet(all));
        } else {
            filled.add(Set.of());
            for (Gap gap : all) {
                filled.add(Sets.filter(all, other -> !other.equals(gap)));
                filled.add(Sets.filter(all, other -> other.transaction().isBefore(gap.transaction())));
                filled.add(Sets.filter(all, other -> !other.transaction().equals(gap.transaction())));
                filled.add(Set.of(gap));
            }
        }
        return filled.stream()
                .map(some -> Set.copyOf(Sets.difference(all, some)))
                .filter(open -> !open.isEmpty())
                .flatMap(open -> Stream.of(new Absence(open, false), new Absence(open, true)));
    }

    private static Optional<String> describe(String what, Cells whole, Cells actual, Predicate<Cell> isMeant) {
        String rows = actual.unlike(whole).stream()
                .filter(isMeant)
                .map(cell -> "\n  %s: expected %s, actual %s"
                        .formatted(cell.table(), Contrast.row(whole.row(cell)), Contrast.row(actual.row(cell))))
                .distinct()
                .collect(Collectors.joining());
        return rows.isEmpty() ? Optional.empty() : Optional.of(what + ":" + rows);
    }

    private String describe(Gap gap) {
        return "%s from %s to %s"
                .formatted(scene.id(gap.transaction()), gap.sender().orElse("anybody"), gap.addressee());
    }
}
