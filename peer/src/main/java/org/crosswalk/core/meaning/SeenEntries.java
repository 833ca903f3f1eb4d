package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A correction stays with the {@link Cell#entries} that its author saw. It is stored under the key where it was typed, perhaps in a life that other
 * entries share. Once they have parted, the row of the one that stayed longest reads it from there, and no other row does. If that entry is deleted
 * without having parted, the others keep the correction, since they are the same student.
 */
record SeenEntries(World world, Rel rel) {
    /** The entries that a merged life's corrections were made for. It is listed under them, so that their rows find it. */
    static Stamps namedIn(Life life) {
        return life.births.size() < 2 && !life.standsForOthers() ? Stamps.NONE : allNamedIn(life);
    }

    private static Stamps allNamedIn(Life life) {
        Stamps named = Stamps.NONE;
        for (Mark mark : life.marks) {
            named = named.with(mark.cell().entries());
        }
        for (Claim patch : life.patches) {
            named = named.with(namedIn(patch));
        }
        for (Statement support : life.statements) {
            named = named.with(namedIn(support.claim()));
        }
        return named;
    }

    private static Stamps namedIn(Claim claim) {
        Stamps named = Stamps.NONE;
        for (Cell first : claim.cells()) {
            for (Cell cell = first; cell != null; cell = cell.next()) {
                named = named.with(cell.entries());
            }
        }
        return named;
    }

    /** Whether a life has a correction for an entry that is no longer in it. */
    static boolean mayHaveLeft(Life life) {
        Stamps named = namedIn(life);
        return named.size() > 0 && !life.allEntries().hasAll(named);
    }

    /** Whether two corrections may come to be in two rows, so that the later cannot take the place of the earlier. */
    static boolean differ(Cell one, Cell other) {
        return one.entries().size() > 0
                && other.entries().size() > 0
                && !one.entries().equals(other.entries());
    }

    /** Takes the corrections of other rows out of a row's parts, and adds its own from the rows that it has left. The first parts state it. */
    void sortOut(List<Image.Piece> parts, int stating) {
        boolean isAnyShared = parts.stream()
                .anyMatch(part -> part.life().births.size() > 1 || part.life().standsForOthers());
        boolean hasMoved = false;
        for (int p = 0; p < stating; p++) {
            hasMoved |= parts.get(p).life().isMoved();
        }
        if (!isAnyShared && !hasMoved) {
            return;
        }
        Stamps own = parts.subList(0, stating).stream()
                .map(part -> part.life().allEntries())
                .reduce(Stamps.NONE, Stamps::with);
        List<Image.Piece> known = List.copyOf(parts);
        if (isAnyShared) {
            parts.replaceAll(part -> allNamedIn(part.life()).size() == 0
                    ? part
                    : less(part, cell -> isAnothers(cell, part, own, known)));
        }
        if (hasMoved) {
            for (Tau entry : own.stream().toList()) {
                addLeftBehind(entry, known, parts);
            }
        }
    }

    private boolean isAnothers(Cell correction, Image.Piece part, Stamps own, List<Image.Piece> row) {
        return !correction.entries().any(own::has)
                && keeper(correction, part) instanceof Tau entry
                && lives(entry).anyMatch(other -> other.life().allEntries().has(entry) && !Tables.contains(row, other));
    }

    private void addLeftBehind(Tau entry, List<Image.Piece> known, List<Image.Piece> parts) {
        for (Image.Piece former : lives(entry).toList()) {
            if (!Tables.contains(known, former) && namedIn(former.life()).has(entry)) {
                Life edits = less(former, cell -> !cell.isTombstone() && !entry.equals(keeper(cell, former)))
                        .life()
                        .editsFor(entry, rel);
                if (!edits.marks.isEmpty()
                        || edits.patches.stream()
                                .flatMap(patch -> Arrays.stream(patch.cells()))
                                .anyMatch(cell -> cell != null && !cell.isTombstone())) {
                    parts.add(new Image.Piece(former.key(), edits));
                }
            }
        }
    }

    /** The one of a correction's entries that has stayed longest where they were last together. Null if several are still there, or if it names none. */
    private @Nullable Tau keeper(Cell correction, Image.Piece stored) {
        Stamps seen = correction.entries();
        if (seen.size() < 2) {
            return seen.size() == 1 ? seen.get(0) : null;
        }
        Image.Piece shared = seen.stream()
                .flatMap(this::lives)
                .filter(other -> other.life().since.isAfter(stored.life().since)
                        && other.life().births.only(seen::has).size() > 1)
                .max(Comparator.comparing(other -> other.life().since))
                .orElse(stored);
        Stamps staying = seen.only(shared.life().allEntries()::has);
        if (staying.size() > 0) {
            return staying.size() == 1 ? staying.get(0) : null;
        }
        return seen.stream()
                .max(Comparator.comparing(entry -> leftAt(entry, shared)))
                .orElseThrow();
    }

    /** When an entry came to its next key. */
    private Tau leftAt(Tau entry, Image.Piece stored) {
        return lives(entry)
                .filter(other -> !other.key().equals(stored.key()))
                .flatMap(other -> other.life().statements.stream())
                .filter(support -> support.claim().birth().equals(entry))
                .map(support -> Tau.max(
                        support.claim().support().age(),
                        support.claim().support().needs().last()))
                .filter(stored.life().since::isBefore)
                .min(Tau::compareTo)
                .orElse(Tau.NONE);
    }

    private Stream<Image.Piece> lives(Tau entry) {
        List<List<Value>> keys = new ArrayList<>(world.find(rel.byBirth, List.of(Rel.entryOfBirth(entry))));
        keys.sort(Comparator.comparingInt(List::hashCode));
        return keys.stream()
                .flatMap(key -> world.state(rel, key).lives(rel).stream().map(life -> new Image.Piece(key, life)));
    }

    /** A key or a name is not sorted out here: it decides who parts. Nor is what a part brings, such as a sitting that has been given to another student. */
    private Image.Piece less(Image.Piece part, Predicate<Cell> goes) {
        Life life = part.life();
        List<Mark> marks = State.minus(life.marks, mark -> rel.isValue(mark.column()) && goes.test(mark.cell()));
        UnaryOperator<Claim> rest =
                claim -> claim.withoutValues((column, cell) -> rel.isValue(column) && goes.test(cell));
        List<Claim> patches = life.patches.stream().map(rest).toList();
        List<Statement> supports = life.statements.stream()
                .map(support -> support.isEntry()
                                && support.members().size() == 0
                                && !RowParts.isOnlyAPart(rel, support.claim())
                        ? Statement.of(support.source(), rest.apply(support.claim()))
                        : support)
                .toList();
        return marks.size() == life.marks.size() && patches.equals(life.patches) && supports.equals(life.statements)
                ? part
                : new Image.Piece(part.key(), life.with(supports, patches, marks));
    }
}
