package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * When an entry leaves a name to another peer's, the row's corrections stay under that name. Their senders go on giving them to both until they have heard
 * of that. Meanwhile each peer ends them by itself in the entry that has left, or they would show twice, and come round as that one's own.
 */
final class LeftCorrections {
    private LeftCorrections() {}

    static boolean mayBeIn(Rel rel, State item) {
        if (!(item.live(rel) instanceof Life life)) {
            return false;
        }
        return rel.naming == null
                ? life.isMoved() && (life.isEdited() || life.statements.stream().anyMatch(support -> support.claim().is(Claim.REKEYED)))
                : life.isMoved()
                        || (!life.patches.isEmpty() && life.marks.stream().anyMatch(mark -> rel.isName(mark.column())));
    }

    static void speak(Speaker speaker, Image row) {
        Rel rel = speaker.rel;
        if (!mayBeIn(rel, speaker.tables.world.sibling(rel, speaker.key))
                || !row.parts().getFirst().key().equals(speaker.key)) {
            return;
        }
        Tau renamed = namedAt(row);
        if (IntStream.range(0, rel.width)
                        .allMatch(column -> heard(row, column, renamed).findAny().isEmpty())
                || !(stayed(speaker.tables, row, renamed) instanceof Image stayed)) {
            return;
        }
        Cell[] ends = new Cell[rel.width];
        for (int column = 0; column < ends.length; column++) {
            List<Cell> there = stayed.cells().get(column);
            List<Cell> ended = heard(row, column, renamed)
                    .filter(cell -> there.stream().anyMatch(other -> other.age().equals(cell.age())))
                    .map(Cell::tombstone)
                    .distinct()
                    .sorted(Comparator.comparing(Cell::age).thenComparingInt(Cell::hashCode))
                    .toList();
            ends[column] = ended.isEmpty() ? null : Cell.chain(ended);
        }
        if (Arrays.stream(ends).anyMatch(Objects::nonNull)) {
            Tau birth = row.life().birth;
            speaker.give(new Given(
                    speaker.plan.self,
                    Plan.SCOUT,
                    speaker.key,
                    List.of(new Value.Int(rel.index), Value.NULL),
                    0,
                    speaker.source(Derivation.mix(birth.hash(), renamed.hash())),
                    Claim.patch(birth, 0, ends)));
        }
    }

    /** When the last of its entries got its name. */
    private static Tau namedAt(Image row) {
        return row.rel().naming instanceof int[] naming
                ? Arrays.stream(naming).mapToObj(column -> row.winner(column).age()).reduce(Tau.NONE, Tau::max)
                : Tau.max(row.life().since, row.life().lastCame());
    }

    /** The values from before this time that are not those of a row's own entrants, whether they have been ended here or not. */
    private static Stream<Cell> heard(Image row, int column, Tau before) {
        return row.rel().isName(column) || row.rel().keyPlace[column] >= 0
                ? Stream.empty()
                : Stream.concat(
                                row.parts().stream().flatMap(part -> part.life().patches.stream()),
                                row.witnesses().stream().map(Image.Witness::claim))
                        .flatMap(claim -> Stream.iterate(claim.cell(column), Objects::nonNull, Cell::next))
                        .filter(cell -> cell.age().isBefore(before)
                                && !cell.isTombstone()
                                && (cell.isCorrection()
                                        || !entries(row).any(birth -> birth.origin() == cell.author().origin())));
    }

    /** The row that has kept the name which this one had with it until then, or null. */
    private static @Nullable Image stayed(Tables now, Image row, Tau renamed) {
        Stamps own = entries(row);
        Tables before = now.before(renamed);
        return Stream.concat(
                        row.parts().stream().map(Image.Piece::key),
                        own.stream()
                                .flatMap(birth ->
                                        before.world.find(row.rel().byBirth, List.of(Rel.entryOfBirth(birth))).stream())
                                .sorted(Comparator.comparingInt(List::hashCode)))
                .distinct()
                .toList()
                .stream()
                .flatMap(key -> Stream.ofNullable(before.row(row.rel(), key)))
                .flatMap(merged -> Stream.ofNullable(stayed(now, merged, own)))
                .filter(holder -> namedAt(holder).isBefore(renamed))
                .findFirst()
                .orElse(null);
    }

    /** The row that has kept the name of one of an earlier moment, after these of its entries have left; or null. */
    static @Nullable Image stayed(Tables now, Image merged, Stamps left) {
        Stamps others = entries(merged).only(birth -> !left.has(birth));
        if (others.size() == 0 || !entries(merged).any(left::has)) {
            return null;
        }
        Access name = merged.rel().naming == null ? merged.rel().byKey : merged.rel().byName();
        return now.find(name, merged.at(name.columns())).stream()
                .filter(holder -> entries(holder).any(others::has) && !entries(holder).any(left::has))
                .findFirst()
                .orElse(null);
    }

    /** A parent as a child that has left had it. If the child has gone with an entry that has parted, it has no more to say of the row's corrections. */
    static Image besideAGhost(Tables now, Image parent, Image child) {
        if (parent.witnesses().size() == 1) {
            return parent;
        }
        Stamps meant = IntStream.range(0, child.rel().width)
                .mapToObj(column -> child.winner(column).parent())
                .reduce(Stamps.NONE, Stamps::with);
        return stayed(now, parent, meant) == null || !meant.any(birth -> livesOn(now, parent.rel(), birth))
                ? parent
                : parent.muting((column, _) -> parent.rel().keyPlace[column] < 0 && !parent.rel().isName(column));
    }

    private static boolean livesOn(Tables now, Rel rel, Tau entry) {
        return now.world.find(rel.byBirth, List.of(Rel.entryOfBirth(entry))).stream()
                .anyMatch(key -> now.world.state(rel, key).live(rel) instanceof Life life && life.entries().has(entry));
    }

    private static Stamps entries(Image row) {
        return row.witnesses().stream()
                .filter(witness -> witness.statement().isEntry())
                .map(entry -> Stamps.of(entry.claim().birth()))
                .reduce(Stamps.NONE, Stamps::with);
    }
}
