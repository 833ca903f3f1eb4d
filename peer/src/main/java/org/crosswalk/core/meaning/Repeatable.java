package org.crosswalk.core.meaning;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Makes the claims of all drivers that say the same of a parent or a gathered row equal, so that the receiver only counts them. */
final class Repeatable {
    private final Derivation derivation;
    private final Target target;
    private final Rule rule;
    private final Image.Witness witness;

    Repeatable(Derivation derivation) {
        this.derivation = derivation;
        target = derivation.target();
        rule = derivation.target().rule;
        witness = derivation.witness();
    }

    /** Takes out when the driver was inserted, so that all drivers which say the same give one claim. The receiver dates it. */
    Claim of(Claim claim) {
        Tau member = target.gathers
                ? witness.part().life().birth
                : derivation.row(rule.driver).life().birth;
        Tau stamp = member.txn();
        boolean isGathered = target.gathers && claim.exists();
        boolean isDated = isGathered;
        Cell[] cells = claim.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] != null && cells[c].isInsert() && target.isGathered(target.formulas[c])) {
                cells[c] = cells[c].redated(stamp, stamp.ageless());
                // Also if it was ageless before. Equal claims are counted together, and must all have a member or all
                // lack one.
                isDated |= cells[c].isAgeless();
            }
            if (cells[c] != null && target.isGathered(target.formulas[c])) {
                cells[c] = cells[c].lessChoosers();
            }
        }
        Cell support = claim.exists() ? claim.support() : null;
        if (support != null && isGathered) {
            Tau age = support.age().equals(stamp) || claim.depth() == 1
                    ? support.age().ageless()
                    : support.age();
            support = new Cell(
                            Value.NULL,
                            support.kind(),
                            support.verb(),
                            age,
                            age,
                            Stamps.of(age),
                            Stamps.NONE,
                            support.taint(),
                            support.route(),
                            named(),
                            null)
                    .having(meant());
        }
        return !isDated
                ? claim.withCells(cells)
                : new Claim(
                        isGathered ? Tau.NONE : claim.birth(),
                        support,
                        claim.homes(),
                        claim.latest(),
                        claim.depth(),
                        claim.flags(),
                        member,
                        cells);
    }

    /** The birth of the parent that the anchor names in all the columns which say who the gathered row is, or 0. */
    private Tau named() {
        Tau named = null;
        for (int column : target.identity) {
            Target.Formula formula = target.formulas[column];
            Stamps parent = formula.term() instanceof Variable
                            && formula.operands().size() == 1
                            && !rule.isInvented(formula.term())
                    ? derivation.read(formula.operands().getFirst()).getFirst().parent()
                    : Stamps.NONE;
            if (parent.size() == 0 || (named != null && !named.equals(parent.get(0)))) {
                return Tau.NONE;
            }
            named = parent.get(0);
        }
        return named == null || isNamedByMore(named) ? Tau.NONE : named;
    }

    /** Such a birth is that of a row between the two, as a registration is between an exam and its student. That may be given to another student. */
    private boolean isNamedByMore(Tau parent) {
        Image anchor = derivation.row(target.anchor);
        return IntStream.range(0, anchor.rel().width)
                .anyMatch(column -> anchor.winner(column).parent().has(parent)
                        && target.identity.stream()
                                .noneMatch(name ->
                                        target.formulas[name].operands().contains(new Spot(target.anchor, column))));
    }

    /** The row that a flat exam was entered for, if that is the one which it states here. All exams of hers note the same. */
    private Stamps meant() {
        Rel rel = derivation.row(target.anchor).rel();
        List<Stamps> parents = witness.claim().support().parents();
        return parents.size() > rel.key.length
                        && witness.statement().isOwn()
                        && !target.isBare
                        && target.key.stream()
                                .allMatch(slot -> new Spot(target.anchor, rel.key[0]).equals(target.spots[slot]))
                ? parents.getLast()
                : Stamps.NONE;
    }
}
