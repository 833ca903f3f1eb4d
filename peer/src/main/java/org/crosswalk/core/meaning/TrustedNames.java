package org.crosswalk.core.meaning;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Reads a match for a target that distrusts whoever has renumbered one of its parents. The parent keeps the number that it had before, and its
 * children name it by that. Under the new number they would be somebody else's there, or nobody's. Likewise a child keeps the parent that it had before
 * such a peer changed a reference outside its key.
 */
final class TrustedNames {
    private final Tables tables;
    private final Target target;

    /** Whether a former number is another row's by now, or is not known here. */
    private boolean lacksANumber;

    private TrustedNames(Tables tables, Target target) {
        this.tables = tables;
        this.target = target;
    }

    /** None if the target could know its row only by a number that it distrusts. A return needs no number, since it goes by its home. */
    static List<Match> of(Tables tables, Target target, Match match) {
        if (target.distrusted.isEmpty() || match.isBroken()) {
            return List.of(match);
        }
        List<Match> trusted = new ArrayList<>(1);
        for (Match each : new TrustedNames(tables, target).withFormerParents(match)) {
            TrustedNames names = new TrustedNames(tables, target);
            Match renamed = names.renamed(each);
            if (!names.lacksANumber
                    || each.rows()[target.anchor].witnesses().stream()
                            .allMatch(witness -> Derivation.hasBeenThere(target, witness))) {
                trusted.add(renamed);
            }
        }
        return trusted;
    }

    /** At least the foreign keys by which it looks up parents for a head. */
    static Stream<Table.ForeignKey> referencesRead(Plan plan, Target target) {
        if (target.distrusted.isEmpty()) {
            return Stream.empty();
        }
        Iterable<Table.ForeignKey> direct = target.rule.body.stream()
                .flatMap(atom -> atom.table().foreignKeys().stream())
                .toList();
        return Streams.stream(Traverser.<Table.ForeignKey>forGraph(
                        key -> plan.rel(key.parent()).table.foreignKeys())
                .breadthFirst(direct));
    }

    /** Whether it is read with another value in a key column than it has here. */
    static boolean hasFormerNumber(Image row, int column) {
        Value present = row.parts().getFirst().key().get(row.rel().keyPlace[column]);
        return present.isReal() && row.life().isLive() && !present.equals(row.values()[column]);
    }

    private List<Match> withFormerParents(Match match) {
        Image child = match.rows()[match.join().start];
        Image former = child;
        for (Table.ForeignKey reference : match.join().references) {
            int[] columns = Rel.ints(reference.columns());
            boolean isOutsideItsKey = Arrays.stream(columns).allMatch(column -> child.rel().keyPlace[column] < 0);
            if (isOutsideItsKey
                    && distrustedCorrection(child, columns).isSome()
                    && beforeDistrustedCorrections(child, columns) instanceof Image earlier) {
                former = former.withCellsOf(earlier, columns);
            }
        }
        List<Match> matches = Arrays.equals(former.values(), child.values())
                ? List.of()
                : Match.all(match.join(), tables.resolved(former), tables, null);
        return matches.isEmpty() ? List.of(match) : matches;
    }

    private Match renamed(Match match) {
        Image[] rows = match.rows().clone();
        boolean differs = false;
        for (int atom = 0; atom < rows.length; atom++) {
            if (renamed(rows[atom], List.of()) instanceof Image renamed) {
                rows[atom] = renamed;
                differs = true;
            }
        }
        Match renamed = differs ? match.seenAs(rows) : match;
        lacksANumber |= renamed == null;
        return renamed == null ? match : renamed;
    }

    /**
     * Null if it is as the target may have it.
     *
     * @param followed the references that have led to it. A cycle of them is gone round once
     */
    private @Nullable Image renamed(Image row, List<Table.ForeignKey> followed) {
        Image renamed = underFormerNumber(row);
        for (Table.ForeignKey reference : State.minus(row.rel().references, followed::contains)) {
            Access parents = tables.plan.rel(reference.parent()).access(reference.parentColumns());
            List<Value> name = Arrays.stream(parents.columns())
                    .mapToObj(column -> row.values()[
                            reference.columns().get(reference.parentColumns().indexOf(column))])
                    .toList();
            for (Image parent : name.contains(Value.NULL) ? List.<Image>of() : tables.find(parents, name)) {
                if (isPartOfItsNumber(row, reference, followed)
                        && renamed(parent, State.plus(followed, reference)) instanceof Image former) {
                    renamed = following(renamed != null ? renamed : row, reference, former);
                }
            }
        }
        return renamed;
    }

    /** A parent's own references concern its children only as far as those name it by them. */
    private static boolean isPartOfItsNumber(Image row, Table.ForeignKey reference, List<Table.ForeignKey> followed) {
        return followed.isEmpty() || reference.columns().stream().anyMatch(row.rel().referredTo::get);
    }

    private static Image following(Image child, Table.ForeignKey reference, Image parent) {
        for (int i = 0; i < reference.columns().size(); i++) {
            int column = reference.columns().get(i);
            Value name = parent.values()[reference.parentColumns().get(i)];
            if (!name.equals(child.values()[column])) {
                child = with(child, column, List.of(child.winner(column).withValue(name)));
            }
        }
        return child;
    }

    private static Image with(Image row, int column, List<Cell> rivals) {
        List<List<Cell>> cells = new ArrayList<>(row.cells());
        cells.set(column, rivals);
        Value[] values = row.values().clone();
        values[column] = rivals.getFirst().value();
        return new Image(row.rel(), row.parts(), row.witnesses(), cells, values);
    }

    /** Null unless a distrusted correction has given a parent its number. */
    private @Nullable Image underFormerNumber(Image row) {
        Rel rel = row.rel();
        int[] number = rel.naming != null ? rel.naming : rel.key;
        if (!rel.isParent || distrustedCorrection(row, number).isNone()) {
            return null;
        }
        if (!(beforeDistrustedCorrections(row, number) instanceof Image former)) {
            lacksANumber = true;
            return null;
        }
        List<Value> name = former.at(number);
        if (name.equals(row.at(number))) {
            return null;
        }
        lacksANumber |= tables.find(rel.naming != null ? rel.byName() : rel.byKey, name).stream()
                .anyMatch(other -> other.at(number).equals(name));
        return taintedAs(former, row.withCellsOf(former, number));
    }

    /** The row as it was when these columns last had a trusted winner. Null if it was not here then. */
    private @Nullable Image beforeDistrustedCorrections(Image row, int[] columns) {
        Tau edit = distrustedCorrection(row, columns);
        if (edit.isNone()) {
            return row;
        }
        Tables before = tables.before(edit.txn());
        return before.liveKeysOf(row.rel(), row.witnesses().getFirst().storedKey(), row.life().birth)
                .findFirst()
                .map(key -> before.row(row.rel(), key))
                .filter(earlier -> distrustedCorrection(earlier, columns).isBefore(edit))
                .map(earlier -> beforeDistrustedCorrections(earlier, columns))
                .orElse(null);
    }

    /** A support that has come under the new number has that number's taint. */
    private static Image taintedAs(Image former, Image row) {
        List<Image.Witness> witnesses = new ArrayList<>(row.witnesses());
        for (Image.Witness was : former.witnesses()) {
            witnesses.replaceAll(
                    witness -> witness.claim().birth().equals(was.claim().birth())
                            ? taintedAs(was.claim().support(), witness)
                            : witness);
        }
        return new Image(row.rel(), row.parts(), witnesses, row.cells(), row.values());
    }

    private static Image.Witness taintedAs(Cell former, Image.Witness witness) {
        Statement said = witness.statement();
        Cell support = said.claim().support();
        Claim claim = said.claim().mapped(cell -> cell.equals(support) ? cell.tainted(former.taint()) : cell);
        return new Image.Witness(witness.part(), new Statement(said.source(), said.said(), claim, said.members()));
    }

    /** The age of the latest that wins in these columns, or 0. */
    private Tau distrustedCorrection(Image row, int[] columns) {
        return Arrays.stream(columns)
                .mapToObj(row::winner)
                .filter(cell ->
                        cell.verb() == Cell.Verb.CORRECTION && cell.taint().meets(target.distrusted))
                .map(Cell::age)
                .reduce(Tau.NONE, Tau::max);
    }
}
