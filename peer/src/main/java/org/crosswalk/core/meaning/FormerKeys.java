package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A new number for another peer's parent is typed under the key that its author saw. The row may have left that key before, or leave it later for an older
 * one by an undo. So the correction is passed to the row wherever that is stored, and competes there as if it had been typed there.
 */
final class FormerKeys {
    private FormerKeys() {}

    static boolean mayBeIn(Rel rel, State item) {
        return rel.naming == null
                && (rel.isParent ? item.wasRenamed : rel.hasOneRowForABirth && rel.canBeRekeyed() && mayBeEdited(item))
                && newNumbers(rel, item).findAny().isPresent();
    }

    private static boolean mayBeEdited(State item) {
        return !item.marks.isEmpty()
                || item.inputs.stream().anyMatch(input -> !input.claim().exists());
    }

    /** The own ones, and those that have come back for a row that had left this key already. */
    private static Stream<Mark> newNumbers(Rel rel, State item) {
        return Stream.concat(item.marks.stream(), item.lives(rel).stream().flatMap(life -> lateReturns(rel, life)))
                .filter(mark -> isNewNumber(rel, mark));
    }

    private static boolean isNewNumber(Rel rel, Mark mark) {
        return rel.keyPlace[mark.column()] >= 0 && mark.cell().verb() == Cell.Verb.CORRECTION;
    }

    /** One that is undone does not count. */
    static boolean hasItsKeyByAnOwnNumber(Image row) {
        return row.parts().stream()
                .flatMap(part -> part.life().marks.stream())
                .anyMatch(mark -> isNewNumber(row.rel(), mark)
                        && mark.cell().age().equals(row.winner(mark.column()).age()));
    }

    private static Stream<Mark> lateReturns(Rel rel, Life life) {
        return life.patches.stream()
                .flatMap(patch -> Arrays.stream(rel.key)
                        .filter(column -> !life.isRekeyed
                                && patch.cell(column) instanceof Cell cell
                                && cell.hasComeHome()
                                && (cell.age().isAfter(life.left)
                                        || hasOutlastedAnUndo(cell, life)
                                        || (!rel.isParent
                                                && !life.isLive()
                                                && !life.statements.getFirst().isOwn())))
                        .mapToObj(column -> new Mark(patch.birth(), column, requireNonNull(patch.cell(column)))));
    }

    /** Whether it had taken an own row away from this key, to which that had come by an edit that is undone now. */
    private static boolean hasOutlastedAnUndo(Cell number, Life ghost) {
        return number.age().equals(ghost.left)
                && !ghost.isDead
                && ghost.statements.getFirst().isOwn();
    }

    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        State item = speaker.tables.world.sibling(rel, speaker.key);
        for (Mark mark : mayBeIn(rel, item) ? newNumbers(rel, item).toList() : List.<Mark>of()) {
            if (!hasStayedForAnother(item, rel, mark.birth())) {
                passOn(speaker, mark);
            }
        }
    }

    /** A ghost under the number that it was given when its row was nowhere at this peer, as after a visit. Only it can take that home. */
    static Image withLateNumber(Tables now, Image ghost) {
        Rel rel = ghost.rel();
        Life life = ghost.life();
        if (!rel.isParent || rel.naming != null || !life.editsKeyOf(rel) || !hasAWayBack(rel, life)) {
            return ghost;
        }
        List<List<Cell>> cells = new ArrayList<>(ghost.cells());
        Value[] values = ghost.values().clone();
        Stream.concat(life.marks.stream(), lateReturns(rel, life))
                .filter(mark -> isNewNumber(rel, mark)
                        && mark.cell().age().isAfter(life.left)
                        && now.before(mark.cell().age())
                                .liveKeysOf(rel, ghost.parts().getFirst().key(), life.birth)
                                .findAny()
                                .isEmpty())
                .sorted(Comparator.comparing(mark -> mark.cell().age()))
                .forEach(mark -> {
                    cells.set(
                            mark.column(), List.of(mark.cell().with(mark.cell().value(), Cell.Kind.ENTERED)));
                    values[mark.column()] = mark.cell().value();
                });
        return new Image(rel, ghost.parts(), ghost.witnesses(), cells, values);
    }

    /** Whether a number came too late for its row, and cannot go home: round a ring, the next peer knows the row only by its former key. */
    static boolean isStranded(Rel rel, Life ghost, Mark mark) {
        return rel.isParent && isNewNumber(rel, mark) && mark.stamp().isAfter(ghost.left) && !hasAWayBack(rel, ghost);
    }

    private static boolean hasAWayBack(Rel rel, Life ghost) {
        return Arrays.stream(rel.targets)
                .anyMatch(table -> Home.in(ghost.statements.getFirst().claim().homes(), table) != null);
    }

    /** Of rows that were one by their key, the correction is for those that have kept it. */
    private static boolean hasStayedForAnother(State item, Rel rel, Tau birth) {
        return item.lives(rel).stream()
                .filter(life -> life.births.has(birth) && (life.isLive() || life.isRekeyed))
                .flatMap(life -> life.statements.stream())
                .anyMatch(support -> !support.claim().birth().equals(birth));
    }

    private static void passOn(Speaker speaker, Mark mark) {
        Rel rel = speaker.rel;
        World world = speaker.tables.world;
        Cell number = mark.cell().with(mark.cell().value(), Cell.Kind.ENTERED);
        List<Image.Piece> selves =
                world.find(rel.isParent ? rel.renamed() : rel.byBirth, List.of(Rel.entryOfBirth(mark.birth()))).stream()
                        .filter(key -> !key.equals(speaker.key))
                        .sorted(Comparator.comparingInt(List::hashCode))
                        .flatMap(key ->
                                world.state(rel, key).lives(rel).stream().map(life -> new Image.Piece(key, life)))
                        .toList();
        for (Image.Piece row : selves) {
            if (row.key().get(rel.keyPlace[mark.column()]).equals(number.value())) {
                continue;
            }
            if (lacks(rel, row.life(), mark)) {
                give(speaker, row.key(), mark, number);
            } else if (!rel.isParent && outlastedKey(speaker, mark, row, selves) instanceof Tau rekeyed) {
                give(speaker, row.key(), mark, number.needing(Stamps.of(rekeyed).with(Stamps.of(row.life().since))));
            }
        }
    }

    private static void give(Speaker speaker, List<Value> key, Mark mark, Cell number) {
        Rel rel = speaker.rel;
        speaker.give(new Given(
                speaker.plan.self,
                Plan.SCOUT,
                key,
                List.of(new Value.Int(rel.index), Value.NULL),
                0,
                speaker.source(Derivation.mix(
                        mark.stamp().hash() + mark.column(), mark.birth().hash() + key.hashCode())),
                new Mark(mark.birth(), mark.column(), number).asClaim(rel.width, Tau.NONE)));
    }

    /**
     * A source that a move does not reach may give the exam another key later. If that leaves the moved column as it was, the move still holds, and this
     * is the edit that gave that key. Otherwise null.
     */
    private static @Nullable Tau outlastedKey(Speaker speaker, Mark move, Image.Piece row, List<Image.Piece> selves) {
        int place = speaker.rel.keyPlace[move.column()];
        List<Cell> replaced = speaker.tables.world.sibling(speaker.rel, speaker.key).lives(speaker.rel).stream()
                .flatMap(life -> given(new Image.Piece(speaker.key, life), move, place))
                .toList();
        boolean isFollowed = selves.stream()
                .filter(self -> self.life().left.isAfter(move.stamp()))
                .flatMap(self -> given(self, move, place))
                .anyMatch(theirs -> isSame(theirs, move.cell()));
        boolean isReplacedHere = row.life().marks.stream()
                .anyMatch(later ->
                        later.column() == move.column() && later.stamp().isAfter(move.stamp()));
        return isFollowed || isReplacedHere || !(row.life().isLive() || row.life().isRekeyed)
                ? null
                : given(row, move, place)
                        .filter(theirs -> replaced.stream().anyMatch(was -> isSame(theirs, was)))
                        .map(theirs -> theirs.needs().last())
                        .max(Tau::compareTo)
                        .orElse(null);
    }

    /** What the sources of a moved row give in one place of its key. */
    private static Stream<Cell> given(Image.Piece row, Mark move, int place) {
        return row.life().statements.stream()
                .filter(support -> !support.isOwn())
                .map(Statement::claim)
                .filter(support -> support.birth().equals(move.birth()) && !support.is(Claim.REKEYED))
                .map(support -> support.support().asKey(row.key(), place));
    }

    private static boolean isSame(Cell one, Cell other) {
        return one.namesItsParent() && other.namesItsParent()
                ? one.parent().any(other.parent()::has)
                : one.value().equals(other.value());
    }

    /** Whether the row is stored here since before the correction, and was not given that here. */
    private static boolean lacks(Rel rel, Life life, Mark mark) {
        return (life.isLive() || life.isRekeyed || life.left.equals(mark.cell().age()))
                && life.marks.stream()
                        .noneMatch(typed -> typed.column() == mark.column()
                                && typed.cell().age().isAtLeast(mark.cell().age()))
                && life.statements.stream()
                        .filter(support -> !support.isOwnUnderACorrectedKey())
                        .map(Statement::claim)
                        .anyMatch(support -> support.birth().equals(mark.birth())
                                && !support.is(Claim.REKEYED)
                                && CorrectedKey.isAfterItsKey(rel, mark.column(), mark.cell(), support.support()));
    }
}
