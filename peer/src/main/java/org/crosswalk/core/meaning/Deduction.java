package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * One head atom of one match in a {@link Recursion}. It is never a return, and has no route or homes. All that it keeps of its past is
 * its depth, so the matches that give one row at one depth are counted together.
 */
final class Deduction {
    /** A delete must be able to follow the longest derivation within the rounds of one transaction. */
    static final int MOST_DEPTH = Tau.LAST_ROUND - 60;

    private Deduction() {}

    static void give(Speaker speaker, Tables tables, Target target, Match match) {
        if (target.rule.deduces
                && !match.rows()[match.join().start]
                        .witnesses()
                        .getFirst()
                        .part()
                        .key()
                        .equals(speaker.key)) {
            return;
        }
        Translation translation = new Translation(new Derivation(
                speaker,
                tables,
                target,
                match,
                match.rows()[target.anchor].witnesses().getFirst(),
                null));
        int depth = 0;
        int depthOfRow = 0;
        Tau stamp = Tau.NONE;
        Taint taint = Taint.NONE;
        for (int atom = 0; atom < match.rows().length; atom++) {
            Image row = match.rows()[atom];
            depthOfRow = Math.max(depthOfRow, row.support().depth());
            stamp = Tau.max(stamp, row.support().support().age());
            taint = taint.with(row.support().support().taint());
            for (int column : target.rule.valuesRead(atom)) {
                int ofValue = depthOfValue(row, column);
                depth = Math.max(depth, ofValue);
                depthOfRow =
                        ofValue <= depthOfRow || isOnlyCarried(target, new Spot(atom, column)) ? depthOfRow : ofValue;
                taint = taint.with(row.winner(column).taint());
            }
        }
        depth = Math.max(depth, depthOfRow);
        if (depth >= MOST_DEPTH || translation.terms().inventsFromItsLike()) {
            speaker.stop(target.rule);
            return;
        } else if (taint.meets(target.distrusted)) {
            return;
        }
        Tau age = stamp.ageless();
        Cell[] cells = new Cell[target.formulas.length];
        for (Target.Formula formula : target.formulas) {
            if (formula != null && formula.place() != target.place()) {
                Cell cell = translation.identity(formula.column()).cell();
                cells[formula.column()] = new Cell(
                                cell.value(),
                                cell.kind(),
                                cell.verb(),
                                cell.author(),
                                cell.age(),
                                Stamps.of(cell.age()),
                                cell.isInsert() ? Stamps.NONE : Stamps.of(cell.age()),
                                taint,
                                start(formula.place()),
                                Tau.NONE,
                                null)
                        .redated(stamp, cell.isInsert() ? age : stamp);
            }
        }
        Cell exists = new Cell(
                Value.NULL,
                Cell.Kind.ENTERED,
                Cell.Verb.INSERT,
                age,
                age,
                Stamps.of(age),
                Stamps.NONE,
                taint,
                start(target.place()),
                Tau.NONE,
                null);
        Claim claim = new Claim(Tau.NONE, exists, List.of(), Tau.NONE, depth + 1, Claim.DEDUCED, stamp, cells);
        Given given = new Given(
                target.peer,
                target.id,
                translation.terms().key(),
                translation.terms().subject(),
                0,
                0,
                claim);
        speaker.observer.gives(given, target, match.rows());
        speaker.deduce(given);
        if (depthOfRow < depth) {
            // A correction of this row may come round as one of its values. The row must not rest on that.
            Claim bare =
                    new Claim(Tau.NONE, exists, List.of(), Tau.NONE, depthOfRow + 1, Claim.DEDUCED, stamp, new Cell[0]);
            speaker.deduce(new Given(target.peer, target.id, given.row(), given.subject(), 0, 0, bare));
        }
    }

    /** Whether the head would give the same row whatever this cell held. */
    private static boolean isOnlyCarried(Target target, Spot spot) {
        return Atoms.term(target.rule.body.get(spot.atom()), spot.column()) instanceof Variable(int slot)
                && !target.key.contains(slot)
                && !target.tested.contains(spot)
                && target.rule.body.stream()
                                .flatMap(atom -> atom.terms().stream())
                                .filter(term -> term.value().slots().contains(slot))
                                .count()
                        == 1;
    }

    /**
     * Each row once for each way in which its supports spell it, with that support first. So when a key makes two placeholders one,
     * no match is lost, and with it the reason why they are.
     */
    static List<Image> asSpelled(Rule rule, List<Image> rows, Tables tables) {
        if (!rule.deduces && !isAnyMergedByAKey(rows)) {
            return rows;
        }
        List<Image> all = new ArrayList<>(rows.size());
        for (Image row : rows) {
            Set<List<Value>> seen = row.witnesses().size() == 1
                            || (row.parts().size() == 1
                                    && row.cells().stream()
                                            .allMatch(cells -> cells.size() == 1 && !isCyclesBlank(cells.getFirst())))
                    ? null
                    : new HashSet<>();
            for (Image.Witness witness : row.witnesses()) {
                Image spelled = seen == null ? row : asSpelled(row, witness, tables);
                if (seen == null
                        || seen.add(spelled.cells().stream()
                                .map(cells -> cells.getFirst().value())
                                .toList())) {
                    all.add(spelled);
                }
            }
        }
        return all;
    }

    private static boolean isAnyMergedByAKey(List<Image> rows) {
        for (int i = 0; i < rows.size(); i++) {
            if (rows.get(i).parts().size() > 1
                    && rows.get(i).witnesses().stream()
                            .flatMap(one -> one.part().key().stream())
                            .anyMatch(Unknown::isNameless)) {
                return true;
            }
        }
        return false;
    }

    private static Image asSpelled(Image row, Image.Witness witness, Tables tables) {
        List<List<Cell>> cells = new ArrayList<>(row.cells());
        Value[] values = row.values().clone();
        for (int c = 0; c < values.length; c++) {
            int place = row.rel().keyPlace[c];
            Cell said = place >= 0
                    ? witness.claim().support().with(witness.part().key().get(place), Cell.Kind.ENTERED)
                    : witness.claim().cell(c);
            if (place < 0 && isCyclesBlank(row.winner(c))) {
                cells.set(
                        c,
                        List.of(
                                said != null
                                        ? said.before(null)
                                        : witness.claim().support().with(Value.NULL, Cell.Kind.NULL)));
                values[c] = cells.get(c).getFirst().value();
            } else if (said != null
                    && (place >= 0
                            || (said.kind() == Cell.Kind.PLACEHOLDER
                                    && Unknown.isNameless(said.value())
                                    && row.winner(c).isInsert()))) {
                cells.set(c, List.of(said.before(null)));
                values[c] = said.value();
            }
        }
        List<Image.Witness> witnesses = new ArrayList<>(row.witnesses());
        witnesses.addFirst(witness);
        return tables.resolved(new Image(row.rel(), row.parts(), witnesses, cells, values));
    }

    /** Such a value may rest on the very match that has read NULL in its place, and so must not end that. */
    private static boolean isCyclesBlank(Cell cell) {
        return Unknown.BLANK.is(cell.value()) && Unknown.markOf(cell.value()) != 0;
    }

    /** It has two steps, since a route of one is an own value's. */
    private static Route start(int place) {
        return Route.of(place).plus(Route.beside(place));
    }

    /** A value must not keep itself alive in a row that has other support. So it is as deep as the first support that gives it. */
    private static int depthOfValue(Image row, int column) {
        Cell winner = row.winner(column);
        for (Cell cell : row.cells().get(column)) {
            if (cell.value().equals(winner.value())
                    && row.witnesses().stream()
                            .noneMatch(one -> one.claim().cell(column) instanceof Cell said
                                    && said.before(null).equals(cell))) {
                return 0;
            }
        }
        return row.witnesses().stream()
                .map(Image.Witness::claim)
                .filter(claim ->
                        (claim.cell(column) instanceof Cell said ? said.value() : Value.NULL).equals(winner.value()))
                .mapToInt(Claim::depth)
                .findFirst()
                .orElse(0);
    }

    /** Equal for two claims that say the same, however they came to. */
    static Object fact(Given given) {
        return List.of(
                given.head(),
                given.row(),
                Arrays.stream(given.claim().cells())
                        .map(cell -> cell == null ? Value.NULL : cell.value())
                        .toList(),
                given.claim().support().taint());
    }
}
