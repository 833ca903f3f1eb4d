package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Tau;

/** Several supports may each give a part of one row, as a student and her thesis do. Each speaks only for the heads that read its part. */
final class RowParts {
    private RowParts() {}

    static boolean leavesItToAnother(Target target, Image row, Image.Witness witness) {
        return row.witnesses().size() > 1
                && row.witnesses().stream()
                        .anyMatch(other -> givesWhatIsNeeded(target, row, other, witness)
                                || givesWhatIsRead(target, row.rel(), other, witness));
    }

    /** A match rests on the supports that give the cells without which there would be none. */
    private static boolean givesWhatIsNeeded(Target target, Image row, Image.Witness one, Image.Witness other) {
        return !target.needed.isEmpty()
                && !bringsAnUpdate(target, other)
                && target.needed.stream()
                        .allMatch(column -> gives(target, row, one, column) && !gives(target, row, other, column));
    }

    /** Such a value belongs to its own entry, and no other would pass it on. */
    private static boolean bringsAnUpdate(Target target, Image.Witness witness) {
        return Arrays.stream(target.rule.terms[target.anchor])
                .anyMatch(term -> witness.claim().cell(term.column()) instanceof Cell said
                        && said.verb() == Cell.Verb.UPDATE
                        && said.kind() == Cell.Kind.ENTERED
                        && !said.namesItsParent()
                        && !said.route().isCopy);
    }

    /** An own entry has a share in the part as soon as any of its values was typed here. */
    private static boolean gives(Target target, Image row, Image.Witness witness, int column) {
        return witness.statement().isOwn()
                ? Arrays.stream(target.rule.terms[target.anchor])
                        .map(Term::column)
                        .filter(read ->
                                row.rel().keyPlace[read] < 0 && !row.rel().isName(read))
                        .flatMap(read -> row.cells().get(read).stream())
                        .anyMatch(cell -> cell.route().size() == 1 && cell.kind() != Cell.Kind.NULL)
                : witness.claim().cell(column) instanceof Cell given
                        && given.kind() != Cell.Kind.NULL
                        && !(row.rel().standsForARow.get(column)
                                && EndedRows.isAnEcho(row.rel(), witness.part().life(), witness.statement(), column));
    }

    /**
     * Another peer's entry of the whole row speaks all the same, so that the two can part further on. The whole speaks for a value that was typed beside
     * the parts, since a part would take that to its own home.
     */
    private static boolean givesWhatIsRead(Target target, Rel rel, Image.Witness one, Image.Witness other) {
        return !other.statement().isOwn()
                && other.statement().isEntry()
                && one.statement().isEntry()
                && (!one.claim().birth().equals(other.claim().birth()) || isOnlyAPart(rel, other.claim()))
                && !saysAnythingFor(target, rel, other)
                && (saysAnythingFor(target, rel, one)
                        || (isOnlyAPart(rel, other.claim()) && !isOnlyAPart(rel, one.claim())))
                && one.claim().support().taint().equals(other.claim().support().taint())
                && (Derivation.birthOfAnchor(target, one).equals(Derivation.birthOfAnchor(target, other))
                        || isOnlyAPart(rel, other.claim()));
    }

    private static boolean saysAnythingFor(Target target, Rel rel, Image.Witness witness) {
        for (Term term : target.rule.terms[target.anchor]) {
            if (says(rel, witness.claim(), term.column())) {
                return true;
            }
        }
        return false;
    }

    /** The first support gives a row its key and its homes, so other peers' parts come after the whole. */
    static void putLast(Rel rel, List<Statement> supports) {
        if (!rel.standsForARow.isEmpty()) {
            supports.sort(Comparator.comparingInt((Statement support) ->
                            support.claim().support().taint().size())
                    .thenComparing(support -> isAnothersPart(rel, support)));
        }
    }

    /** A part only repeats the name of its whole, and so replaces no correction of that. */
    static boolean onlyRepeatsTheName(Rel rel, Image.Witness part) {
        return isAnothersPart(rel, part.statement())
                && part.part().life().statements.getFirst() instanceof Statement whole
                && whole.isEntry()
                && !isOnlyAPart(rel, whole.claim());
    }

    /** Whether a part speaks, and has none of a term's cells. It does not say that they are empty, and so is still a part at a peer that copies the row whole. */
    static boolean lacks(Derivation derivation, Target.Formula formula) {
        int anchor = derivation.target().anchor;
        Claim support = derivation.witness().claim();
        return isOnlyAPart(derivation.row(anchor).rel(), support)
                && formula.reads().stream()
                        .allMatch(spot -> spot.atom() == anchor && support.cell(spot.column()) == null);
    }

    /** Whether a part speaks that names its whole. At its home it follows that by itself, whatever the whole's parents are called here. */
    static boolean followsItsWhole(Derivation derivation) {
        Claim support = derivation.witness().claim();
        return !support.support().parents().isEmpty()
                && isAnothersPart(
                        derivation.row(derivation.target().anchor).rel(),
                        derivation.witness().statement());
    }

    private static boolean isAnothersPart(Rel rel, Statement support) {
        return !support.isOwn() && isOnlyAPart(rel, support.claim());
    }

    /** The birth by which a support goes on under another key of its row. A part that took the whole's would speak in its place there. */
    static Tau birthOf(Rel rel, Life row, Statement support) {
        return isOnlyAPart(rel, support.claim()) ? support.claim().birth() : row.birthOf(support);
    }

    static boolean isOnlyAPart(Rel rel, Claim support) {
        return !rel.standsForARow.isEmpty()
                && rel.standsForARow.stream().anyMatch(column -> says(rel, support, column))
                && IntStream.range(0, rel.width)
                        .allMatch(column -> rel.standsForARow.get(column) || !says(rel, support, column));
    }

    private static boolean says(Rel rel, Claim support, int column) {
        return rel.keyPlace[column] < 0 && !rel.isName(column) && support.cell(column) != null;
    }

    /** The birth of the row that a head makes of one column. It is that of the column's own row, and not of the one beside it that came first. */
    static boolean keepsItsOwnBirth(Target target, Image.Witness witness) {
        return target.readsARowsColumn
                && witness.statement().isEntry()
                && witness.claim().cell(target.needed.getFirst()) != null;
    }
}
