package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The matches by which a derived row's corrections go back to where it has come from, in one transaction. */
public record WaysBack(Plan plan, Rel rel, List<Value> key, Tau txn) {
    /** Whether a claim has a correction of this transaction, for a table from which one can go back. */
    public static boolean mayBeTaken(Plan plan, Rel rel, Claim claim, Tau txn) {
        for (Cell cell : claim.cells()) {
            if (cell != null && cell.isCorrection() && cell.author().equals(txn)) {
                return rel.hasRows && !rel.isBindings && plan.circles(rel) && !claim.is(Claim.LATE);
            }
        }
        return false;
    }

    /** If a live row sends nothing back in this world: the other rows of the ways back that it has in these tables. */
    public List<Image> guardsOfClosedOnes(World world, Tables other) {
        Tables now = new Tables(plan, world);
        if (!(now.row(rel, key) instanceof Image row)
                || row.own() != null
                || matches(row, now).findAny().isPresent()) {
            return List.of();
        }
        List<Image> guards = Stream.ofNullable(other.row(rel, key))
                .flatMap(seen -> matches(seen, other))
                .flatMap(match -> Arrays.stream(match.rows()).filter(guard -> guard.rel() != rel))
                .toList();
        return guards.isEmpty() || sendsBack(world) ? List.of() : guards;
    }

    /** It may do so without a match: see {@link EndingVisit}. */
    private boolean sendsBack(World world) {
        return new Speaker(plan, world, rel, key, false, txn)
                .wanted(Said.NOTHING).claims().stream().anyMatch(Given::isReturn);
    }

    private Stream<Match> matches(Image row, Tables tables) {
        return plan.timetable.rulesAt(txn).joins(row, false, tables).stream()
                .filter(join -> !join.rule.deduces
                        && join.rule.targets.stream().anyMatch(target -> leadsBack(join, target, row)))
                .flatMap(join -> Match.all(join, row, tables, null).stream());
    }

    private static boolean leadsBack(Join join, Target target, Image row) {
        return target.anchor == join.start
                && row.witnesses().stream().anyMatch(witness -> Derivation.hasBeenThere(target, witness));
    }
}
