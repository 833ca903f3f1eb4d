package org.crosswalk.lab.holds;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.lab.sequential.Snapshot;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Finds the children that show under another parent than they were written for. It follows each number through the tables after every transaction. */
record Foundlings(Reading reading) {
    boolean has(Image child, Table.ForeignKey reference) {
        return has(child, reference, false);
    }

    /** A child that stays with its author's own entry, when two entries of its parent part, need not be held. Nor need another peer's that is one with the number-giver's own. They still may be. */
    boolean hasArguableOne() {
        return reading.shown().now().rows().stream()
                .anyMatch(
                        row -> row.rel().table.foreignKeys().stream().anyMatch(reference -> has(row, reference, true)));
    }

    private boolean has(Image child, Table.ForeignKey reference, boolean evenIfArguable) {
        Function<Snapshot, Optional<Image>> holder = tables -> holder(tables, child, reference);
        if (!(holder.apply(reading.shown().now()).orElse(null) instanceof Image parent)) {
            return false;
        }
        if (child.witnesses().stream().anyMatch(insert -> isKeptInAnother(parent, noted(child, insert, reference)))) {
            return true;
        }
        if (child.witnesses().stream().anyMatch(insert -> isHomesNext(parent, noted(child, insert, reference)))) {
            return true;
        }
        Tau taken = since(parent, reference.parentColumns());
        if (find(parent, after(taken)).orElse(null) instanceof Image next
                && child.witnesses().stream()
                        .filter(insert -> Stream.of(taken, next.life().since())
                                .anyMatch(giver ->
                                        giver.origin() != insert.claim().root().origin()))
                        .map(insert -> noted(child, insert, reference))
                        .filter(noted -> births(parent).noneMatch(noted::has))
                        .flatMap(noted -> goneUnderAnotherNumber(next, noted, taken).stream())
                        .anyMatch(gone -> find(gone, reading.shown().now()).isEmpty())) {
            return true;
        }
        List<Image> others = reading.whole().transactions().stream()
                .flatMap(txn -> Stream.concat(holder.apply(after(txn)).stream(), goneNamesakes(parent, after(txn))))
                .filter(other -> !areOne(other, parent))
                .toList();
        if (others.isEmpty()) {
            return false;
        }
        Tau written = since(child, reference.columns());
        Optional<Image> whenWritten = holder.apply(after(written)).filter(_ -> taken.isAfter(written));
        for (Image.Witness insert : child.witnesses()) {
            Stamps noted = noted(child, insert, reference);
            Image meant = births(parent).anyMatch(noted::has)
                    ? null
                    : others.stream()
                            .filter(other -> births(other).anyMatch(noted::has))
                            .reduce((_, later) -> later)
                            .or(() -> whenWritten.filter(_ -> evenIfArguable || !hasParted(parent, insert.claim())))
                            .orElse(null);
            if (meant == null || areOne(meant, parent)) {
                continue;
            }
            // Whoever passes a number on decides what becomes of the own children, and of no other peer's.
            boolean isTakers = reference.columns().stream()
                    .anyMatch(column -> child.winner(column).author().origin() == taken.origin());
            boolean isOthers =
                    births(meant).anyMatch(noted::has) && insert.claim().root().origin() != taken.origin();
            if ((isTakers
                            && !insert.claim().root().isAfter(taken)
                            && (evenIfArguable || insert.claim().root().origin() == taken.origin())
                            && isEntered(meant)
                            && isEntered(parent)
                            && !isKept(child, taken))
                    || ((!isTakers || isOthers) && canBeToldApart(meant, parent, taken))) {
                return true;
            }
        }
        return false;
    }

    /** The one who was meant had gone under another number before this one's owner came. Only a hold keeps her, and makes the two one row. */
    private boolean isKeptInAnother(Image parent, Stamps noted) {
        List<Life> lives = parent.parts().stream()
                .map(Image.Piece::life)
                .filter(Life::isLive)
                .toList();
        return lives.stream().anyMatch(kept -> kept.births().any(noted::has))
                && lives.stream()
                        .filter(other -> !other.births().any(noted::has))
                        .anyMatch(other -> after(other.since().txn()).rows(parent.rel()).stream()
                                .filter(next -> births(next).anyMatch(other.births()::has))
                                .anyMatch(next -> goneUnderAnotherNumber(
                                                next, noted, other.since().txn())
                                        .filter(gone -> find(
                                                        gone,
                                                        reading.whole()
                                                                .before(other.since()
                                                                        .txn()))
                                                .isEmpty())
                                        .isPresent()));
    }

    /** With ids: one of these births that is gone by now, and whose number was not this row's when that came, or when she went if that was sooner. */
    private Optional<Image> goneUnderAnotherNumber(Image next, Stamps births, Tau taken) {
        Rel rel = next.rel();
        if (!(rel.naming() instanceof int[] name)
                || births.size() == 0
                || next.isGathered()
                || births(next).anyMatch(births::has)) {
            return Optional.empty();
        }
        return reading.whole().transactions().stream()
                .filter(txn -> txn.isAtMost(taken))
                .sorted()
                .flatMap(txn -> after(txn).rows(rel).stream())
                .filter(row -> births.has(row.life().birth()))
                .reduce((_, later) -> later)
                .filter(last -> isEntered(last)
                        && find(last, reading.whole().now()).isEmpty()
                        && next.parts().stream()
                                .map(part -> part.life().since().txn())
                                .allMatch(came -> find(last, after(came)).isPresent()
                                        || find(last, reading.whole().before(came))
                                                .isEmpty())
                        && reading
                                .whole()
                                .now()
                                .state(rel, last.parts().getFirst().key())
                                .lives(rel)
                                .stream()
                                .noneMatch(
                                        life -> life.birth().equals(last.life().birth()) && life.isHidden())
                        && IntStream.of(name)
                                .anyMatch(column -> !rel.isReference[column]
                                        && last.values()[column].isReal()
                                        && next.values()[column].isReal()
                                        && (!last.values()[column].equals(next.values()[column])
                                                || hasTwoNumbersAtHome(last, next))));
    }

    /** The one who was meant has gone, and her home had never given her this row's number. */
    private boolean isHomesNext(Image parent, Stamps noted) {
        return noted.size() > 0
                && parent.parts().stream()
                        .noneMatch(part ->
                                part.life().isLive() && part.life().births().any(noted::has))
                && reading.whole().transactions().stream()
                        .sorted()
                        .flatMap(txn -> after(txn).rows(parent.rel()).stream())
                        .filter(row -> noted.has(row.life().birth()))
                        .reduce((_, later) -> later)
                        .filter(last -> hasTwoNumbersAtHome(last, parent)
                                && reading
                                        .shown()
                                        .now()
                                        .state(
                                                last.rel(),
                                                last.parts().getFirst().key())
                                        .lives(last.rel())
                                        .stream()
                                        .anyMatch(life ->
                                                life.birth().equals(last.life().birth())
                                                        && !life.isLive()
                                                        && !life.isHidden()))
                        .isPresent();
    }

    /** One campus has entered both, and all that it has sent of the first has another number. */
    private static boolean hasTwoNumbersAtHome(Image last, Image next) {
        return last.life().birth().origin() == next.life().birth().origin()
                && !last.isGathered()
                && !next.isGathered()
                && !next.support().is(Claim.MOVED)
                && last.life().statements().stream()
                        .allMatch(sent -> !sent.isOwn()
                                && (last.rel().naming() instanceof int[] name
                                        ? IntStream.of(name)
                                                .anyMatch(column -> !last.rel().isReference[column]
                                                        && sent.claim().cell(column) instanceof Cell number
                                                        && number.value().isReal()
                                                        && next.support().cell(column) instanceof Cell other
                                                        && other.value().isReal()
                                                        && !number.value().equals(other.value()))
                                        : sent.claim().is(Claim.REKEYED)));
    }

    /** The child's author had entered the parent by then, under the name that it still has. It was one with the other until that left, and keeps its children. */
    private static boolean hasParted(Image parent, Claim child) {
        return parent.witnesses().stream()
                .map(Image.Witness::claim)
                .anyMatch(entry -> !entry.is(Claim.MOVED)
                        && entry.root().origin() == child.root().origin()
                        && entry.root().isAtMost(child.root()));
    }

    private boolean isKept(Image child, Tau taken) {
        return after(taken).state(child.rel(), child.parts().getFirst().key()).live(child.rel()) instanceof Life kept
                && kept.birth().equals(child.life().birth());
    }

    /** A reference may name its parent. Otherwise its insert has noted all parents, which holds until an edit chooses another. */
    private static Stamps noted(Image child, Image.Witness insert, Table.ForeignKey reference) {
        Stamps named = named(child, insert.claim(), reference.columns().getFirst());
        return named.size() > 0
                ? named
                : isEdited(child, reference.columns())
                        ? Stamps.NONE
                        : insert.claim().support().seen();
    }

    /** Of several inserts that are one row, each names its own parent, until an edit chooses one for all. */
    private static Stamps named(Image child, Claim insert, int column) {
        int place = child.rel().keyPlace[column];
        List<Stamps> ofKey = insert.support().parents();
        if (!child.winner(column).isInsert()) {
            return child.winner(column).parent();
        } else if (insert.cell(column) instanceof Cell said) {
            return said.parent();
        }
        return place < 0 ? child.winner(column).parent() : place < ofKey.size() ? ofKey.get(place) : Stamps.NONE;
    }

    /** With ids, a number is a name. */
    private Stream<Image> goneNamesakes(Image parent, Snapshot then) {
        return parent.rel().naming() instanceof int[] name
                ? then.rows(parent.rel()).stream()
                        .filter(other -> other.at(name).equals(parent.at(name))
                                && find(other, reading.whole().now()).isEmpty())
                : Stream.empty();
    }

    /** A renumbered student is another than her number's next owner, also one who is only gathered and whose rows have begun another. A deleted one is if some value differs that both were given. */
    private boolean canBeToldApart(Image meant, Image parent, Tau taken) {
        Image.Piece place = meant.parts().getFirst();
        Life left = after(taken).state(meant.rel(), place.key()).lives(meant.rel()).stream()
                .filter(life -> life.birth().equals(place.life().birth()))
                .findAny()
                .orElse(null);
        if (left == null || !(find(parent, after(taken)).orElse(null) instanceof Image newcomer)) {
            return false;
        } else if (left.isLive() && births(newcomer).anyMatch(left.births()::has)) {
            // Rows with one key are one row, also while a hold hides one of them.
            return false;
        } else if (left.isLive()
                || find(meant, after(left.left()))
                        .filter(heir -> isEntered(meant) || heir.life().since().equals(left.left()))
                        .isPresent()) {
            return true;
        }
        return (isEntered(meant) == isEntered(parent) || (meant.isGathered() && parent.isGathered()))
                && !left.isHidden()
                && !isReplacedAtOnce(left, newcomer)
                && isReused(left, newcomer)
                && find(meant, reading.whole().before(left.left()))
                        .filter(last -> differ(last, newcomer))
                        .isPresent();
    }

    /** Whether a gathered parent had gone, and a value tells the row that has its key after this transaction from it. */
    boolean isGatheredForAnother(Rel rel, List<Value> key, Life gone, Tau txn) {
        return reading.whole().before(gone.left()).tables().row(rel, key) instanceof Image last
                && after(txn).tables().row(rel, key) instanceof Image next
                && !isEntered(last)
                && !isEntered(next)
                && !gone.isHidden()
                && !isReplacedAtOnce(gone, next)
                && isReused(gone, next)
                && differ(last, next);
    }

    /** A number that one school deletes and another enters is the same student's, unless the first has used it again too. */
    private static boolean isReused(Life left, Image next) {
        return next.witnesses().stream()
                .map(Image.Witness::claim)
                .anyMatch(later -> later.is(Claim.MOVED)
                        || Stream.concat(
                                        Stream.of(left.left()),
                                        left.statements().stream()
                                                .map(insert -> insert.claim().root()))
                                .anyMatch(edit -> edit.origin() == later.root().origin()));
    }

    /** By a duplicate, or by a transaction that keeps its children. Entries that have joined it since do not count. A gathered row is not kept by taking away all that it was made from. */
    private static boolean isReplacedAtOnce(Life left, Image next) {
        Claim entry = next.life().statements().getFirst().claim();
        return left.left().equals(next.life().since())
                && !(next.isGathered()
                        && left.statements().stream().noneMatch(Statement::isEntry)
                        && left.births().size() < State.MOST_MEMBERS)
                && (entry.is(Claim.MOVED) || !entry.support().value().equals(Claim.NEWCOMER));
    }

    private static boolean differ(Image one, Image other) {
        Rel rel = one.rel();
        return IntStream.range(0, rel.width)
                .filter(column -> rel.keyPlace[column] < 0 && !rel.isReference[column])
                .anyMatch(column -> one.winner(column).kind() == Cell.Kind.ENTERED
                        && other.winner(column).kind() == Cell.Kind.ENTERED
                        && one.cells().get(column).stream()
                                .noneMatch(had -> had.value().equals(other.values()[column]))
                        && !one.values()[column].equals(other.values()[column]));
    }

    private Optional<Image> holder(Snapshot snapshot, Image child, Table.ForeignKey reference) {
        List<Value> number = reference.columns().stream()
                .map(column ->
                        snapshot.tables().binding.resolve(child.winner(column).value()))
                .toList();
        return snapshot.rows(reading.plan().rel(reference.parent())).stream()
                .filter(row -> !number.contains(Value.NULL)
                        && number.equals(Constraints.project(List.of(row.values()), reference.parentColumns())))
                .min(Comparator.comparing(row -> row.life().birth()));
    }

    /** The last transaction that has brought the row, or written these columns. */
    private static Tau since(Image row, List<Integer> columns) {
        return Stream.concat(columns.stream().map(row::winner), keyEdits(row, columns))
                .map(cell -> Tau.max(cell.age(), cell.needs().last()))
                .reduce(row.life().since(), Tau::max)
                .txn();
    }

    private static boolean isEdited(Image row, List<Integer> columns) {
        return Stream.concat(columns.stream().map(row::winner), keyEdits(row, columns))
                .anyMatch(cell -> !cell.isInsert() && cell.verb() != Cell.Verb.CASCADE);
    }

    private static Stream<Cell> keyEdits(Image row, List<Integer> columns) {
        return columns.stream()
                .filter(row.rel().table.key()::contains)
                .flatMap(column -> Stream.concat(
                        row.life().marks().stream()
                                .filter(mark -> mark.column() == column)
                                .map(Mark::cell),
                        row.life().patches().stream().flatMap(patch -> Stream.ofNullable(patch.cell(column)))));
    }

    private static Optional<Image> find(Image row, Snapshot snapshot) {
        return snapshot.rows(row.rel()).stream()
                .filter(other -> areOne(row, other))
                .findFirst();
    }

    private static boolean areOne(Image one, Image other) {
        return one.life().identity().equals(other.life().identity())
                || births(one).anyMatch(births(other).toList()::contains);
    }

    /** A row that is gathered from others is only its key. */
    private static boolean isEntered(Image row) {
        return row.support().latest().isSome();
    }

    private static Stream<Tau> births(Image row) {
        return row.parts().stream().flatMap(part -> part.life().births().stream());
    }

    private Snapshot after(Tau txn) {
        return reading.whole().before(txn.inRound(Tau.ROUNDS));
    }
}
