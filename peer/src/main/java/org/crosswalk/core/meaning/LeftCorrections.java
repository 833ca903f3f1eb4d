package org.crosswalk.core.meaning;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * When an entry leaves a name to another peer's, the values of others stay under that name. Their senders go on giving them to both until they have heard
 * of that. Meanwhile each peer ends them by itself in the entry that has left, or they would show twice, and come round as that one's own.
 */
final class LeftCorrections {
    /** The row that has kept a name, and when the other left that. */
    private record Stayer(Image row, Tau since) {}

    private LeftCorrections() {}

    /** Its speaker then reads every input, also of columns that no rule reads, and those that it has ended. So each is news. */
    static boolean mayBeIn(Rel rel, State item) {
        if (!(item.live(rel) instanceof Life life)) {
            return false;
        } else if (rel.naming != null) {
            return life.isMoved()
                    || (!life.patches.isEmpty() && life.marks.stream().anyMatch(mark -> rel.isName(mark.column())));
        }
        return life.isMoved()
                && (life.isEdited()
                        || life.statements.stream()
                                .anyMatch(support ->
                                        support.isOwn() || support.claim().is(Claim.REKEYED)));
    }

    static void speak(Speaker speaker, Image row) {
        Rel rel = speaker.rel;
        if (!mayBeIn(rel, speaker.tables.world.sibling(rel, speaker.key))
                || !row.parts().getFirst().key().equals(speaker.key)
                || !hasHeardBefore(row, namedAt(row))) {
            return;
        }
        if (stayer(speaker.tables, row, row) instanceof Stayer other) {
            end(
                    speaker,
                    row,
                    other.since,
                    (column, cell) -> !isFromAParent(rel, cell)
                            && other.row.cells().get(column).stream()
                                    .anyMatch(there -> there.age().equals(cell.age())));
        } else if (stayerBesideAParent(speaker.tables, row) instanceof Stayer other) {
            end(
                    speaker,
                    row,
                    other.since,
                    (_, cell) -> other.row.witnesses().stream()
                            .anyMatch(entry -> entry.statement().isEntry()
                                    && entry.claim().route().tables().anyMatch(cell.route()::touches)));
        }
    }

    /** Two children may both repeat it. */
    private static boolean isFromAParent(Rel rel, Cell cell) {
        return !rel.isParent && cell.route().recentSize() < cell.route().size();
    }

    private static void end(Speaker speaker, Image row, Tau parted, BiPredicate<Integer, Cell> stays) {
        Cell[] ends = new Cell[row.rel().width];
        Arrays.setAll(ends, column -> {
            List<Cell> ended = heard(row, column, parted)
                    .filter(cell -> stays.test(column, cell))
                    .map(Cell::tombstone)
                    .distinct()
                    .sorted(Comparator.comparing(Cell::age).thenComparingInt(Cell::hashCode))
                    .toList();
            return ended.isEmpty() ? null : Cell.chain(ended);
        });
        if (Arrays.stream(ends).anyMatch(Objects::nonNull)) {
            Tau birth = row.life().birth;
            speaker.give(new Given(
                    speaker.plan.self,
                    Plan.SCOUT,
                    speaker.key,
                    List.of(new Value.Int(row.rel().index), Value.NULL),
                    0,
                    speaker.source(Derivation.mix(birth.hash(), parted.hash())),
                    Claim.patch(birth, 0, ends)));
        }
    }

    /** A parent as a child that has left had it. If the child has gone with an entry that has parted, it has no more to say of the row's values. */
    static Image besideAGhost(Tables now, Image parent, Image child) {
        if (parent.witnesses().size() == 1) {
            return parent;
        }
        Rel rel = parent.rel();
        Stamps meant = IntStream.range(0, child.rel().width)
                .mapToObj(column -> child.winner(column).parent())
                .reduce(Stamps.NONE, Stamps::with);
        return holder(now, parent, meant) != null && meant.any(birth -> livesOn(now, rel, birth))
                ? parent.muting((column, _) -> rel.isValue(column))
                : parent;
    }

    /** When the last of its entries got its name. */
    private static Tau namedAt(Image row) {
        return row.rel().naming instanceof int[] naming
                ? Arrays.stream(naming)
                        .mapToObj(column -> row.winner(column).age())
                        .reduce(Tau.NONE, Tau::max)
                : Tau.max(row.life().since, row.life().lastCame());
    }

    private static boolean hasHeardBefore(Image row, Tau time) {
        return IntStream.range(0, row.rel().width)
                .anyMatch(column -> heard(row, column, time).findAny().isPresent());
    }

    /** The values from before this time that a row's own entrants have not given it, whether they have been ended here or not. */
    private static Stream<Cell> heard(Image row, int column, Tau before) {
        Stamps own = entries(row);
        return Stream.concat(
                        row.parts().stream().flatMap(part -> part.life().patches.stream()),
                        row.witnesses().stream().map(Image.Witness::claim))
                .filter(_ -> row.rel().isValue(column))
                .flatMap(claim -> Stream.iterate(claim.cell(column), Objects::nonNull, Cell::next))
                .filter(cell -> cell.age().isBefore(before) && !cell.isTombstone())
                .filter(cell -> cell.isCorrection()
                        || !own.any(birth -> birth.origin() == cell.author().origin()));
    }

    /** Goes back through a row's names, for as long as {@code hearer} has values from before them. Null if it has left none to another. */
    private static @Nullable Stayer stayer(Tables now, Image row, Image hearer) {
        Stamps own = entries(row);
        Image named = row;
        while (named != null && hasHeardBefore(hearer, namedAt(named))) {
            Tau since = namedAt(named);
            List<Image> formers = formerRows(now, since, named, own);
            for (Image former : formers) {
                if (holder(now, former, own) instanceof Image holder
                        && namedAt(holder).isBefore(since)) {
                    return new Stayer(holder, since);
                }
            }
            named = formers.stream()
                    .filter(former -> namedAt(former).isBefore(since))
                    .findFirst()
                    .orElse(null);
        }
        return null;
    }

    /** An own child that has gone with its parent may repeat that one's values, for which the parent has no column here. */
    private static @Nullable Stayer stayerBesideAParent(Tables now, Image child) {
        return child.rel().references.stream()
                .filter(_ -> child.own() != null)
                .flatMap(reference -> now
                        .find(
                                now.plan.rel(reference.parent()).access(reference.parentColumns()),
                                child.at(Rel.ints(reference.columns())))
                        .stream())
                .filter(parent -> parent.own() != null && parent.life().isMoved())
                .flatMap(parent -> Stream.ofNullable(stayer(now, parent, child)))
                .findFirst()
                .orElse(null);
    }

    /** Those that had any of these entries just before this time. */
    private static List<Image> formerRows(Tables now, Tau time, Image row, Stamps own) {
        Rel rel = row.rel();
        List<List<Value>> keys = new ArrayList<>(Lists.transform(row.parts(), Image.Piece::key));
        for (Tau birth : own.stream().toList()) {
            List<Value> entry = List.of(Rel.entryOfBirth(birth));
            keys.addAll(now.before(time).world.find(rel.byBirth, entry));
            keys.addAll(rel.isParent ? now.world.find(rel.renamed(), entry) : List.of());
        }
        return keys.stream()
                .distinct()
                .sorted(Comparator.comparingInt(List::hashCode))
                .flatMap(key -> Stream.ofNullable(now.before(time).row(rel, key)))
                .filter(former -> entries(former).any(own::has))
                .toList();
    }

    /** The row that has the name of one of an earlier moment now, with its other entries and none of these; or null. */
    private static @Nullable Image holder(Tables now, Image merged, Stamps left) {
        Stamps others = entries(merged).only(birth -> !left.has(birth));
        if (others.size() == 0 || !entries(merged).any(left::has)) {
            return null;
        }
        Access name =
                merged.rel().naming == null ? merged.rel().byKey : merged.rel().byName();
        return now.find(name, merged.at(name.columns())).stream()
                .filter(holder ->
                        entries(holder).any(others::has) && !entries(holder).any(left::has))
                .findFirst()
                .orElse(null);
    }

    private static boolean livesOn(Tables now, Rel rel, Tau entry) {
        return now.world.find(rel.byBirth, List.of(Rel.entryOfBirth(entry))).stream()
                .anyMatch(key -> now.world.state(rel, key).live(rel) instanceof Life life
                        && life.entries().has(entry));
    }

    private static Stamps entries(Image row) {
        return row.witnesses().stream()
                .filter(witness -> witness.statement().isEntry())
                .map(entry -> Stamps.of(entry.claim().birth()))
                .reduce(Stamps.NONE, Stamps::with);
    }
}
