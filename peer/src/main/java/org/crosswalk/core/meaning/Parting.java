package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.model.value.Tau;

/**
 * Several peers have entered one row, and only some of their entries leave it or get a new name. The row goes on as the oldest of the others, and keeps
 * its edits.
 *
 * @param supported the births that have a support under this key now
 */
record Parting(Rel rel, List<Statement> inputs, List<Mark> marks, Stamps supported) {
    /** The lives at the end of the last transaction, as they have parted since. */
    List<Life> of(List<Life> lives) {
        List<Life> parted = new ArrayList<>(lives.size() + 1);
        for (Life row : lives) {
            Stamps entries =
                    row.births.size() > 1 && row.isEntered() ? row.entries().only(supported::has) : Stamps.NONE;
            Stamps renamed = entries.size() > 0
                    ? row.births.only(birth -> isRenamed(birth, mark -> isFor(mark, birth)))
                    : Stamps.NONE;
            Stamps staying = entries.only(birth -> !renamed.has(birth));
            Stamps back = row.births.only(birth -> supported.has(birth) && !renamed.has(birth));
            if (entries.size() == 0) {
                // An entry that had left earlier, and comes back as the others go, is another row.
                Stamps returning =
                        back.only(birth -> row.isEntered() && birth.origin() != row.birth.origin() && isEntry(birth));
                parted.add(row.only(row.births.only(birth -> !returning.has(birth)), Stamps.of(row.birth)));
            } else if (staying.size() == 0
                    && rel.naming != null
                    && entries.size() < row.entries().size()
                    && !row.entries()
                            .any(birth -> !isRenamed(birth, mark -> mark.birth().equals(birth)))) {
                // Some have got to the new name already. Each takes its own correction along, as a row's ghost does.
                Stamps ahead = row.entries().only(birth -> !entries.has(birth));
                parted.add(row.only(row.births.only(birth -> !ahead.has(birth)), entries));
                parted.add(row.only(ahead, ahead));
            } else if (staying.size() == 0) {
                parted.add(row.only(row.births.only(birth -> !back.has(birth) || !isEntry(birth)), entries));
            } else {
                parted.add(row.only(row.births.only(birth -> !renamed.has(birth)), staying));
                if (row.entries().any(renamed::has)) {
                    parted.add(row.only(renamed, row.entries().only(renamed::has)));
                }
            }
        }
        return parted;
    }

    /** Whether an entry of a row of an earlier moment has since got another key, while the row has stayed. The row's corrections are no longer for it. */
    static boolean hasTakenAway(Tables now, Rel rel, Image.Witness entry) {
        Life was = entry.part().life();
        Tau birth = was.birthOf(entry.statement());
        return (hasStayed(now, rel, entry, birth) || hasANamesakeStayed(now, rel, entry))
                && now.world.find(rel.byBirth, List.of(Rel.entryOfBirth(birth))).stream()
                        .filter(key -> !key.equals(entry.part().key()))
                        .flatMap(key -> now.world.state(rel, key).lives(rel).stream())
                        .anyMatch(moved ->
                                moved.isMoved() && moved.entries().has(birth) && moved.left.isAfter(was.since));
    }

    /** What the ghost of such an entry still says is nothing to the row that has stayed. */
    static boolean isForAnEntryThatHasLeft(Claim patch, Life row, Stamps supported) {
        return patch.is(Claim.LATE)
                && patch.birth().isSome()
                && patch.birth().origin() != row.birth.origin()
                && !supported.has(patch.birth());
    }

    private static boolean hasStayed(Tables now, Rel rel, Image.Witness entry, Tau birth) {
        return entry.part().life().entries().size() > 1
                && now.world.state(rel, entry.part().key()).lives(rel).stream()
                        .anyMatch(stayed ->
                                stayed.births.has(birth) && !stayed.entries().has(birth));
    }

    /** An own row with an id is stored apart from the other peers' entries that have its name. */
    private static boolean hasANamesakeStayed(Tables now, Rel rel, Image.Witness entry) {
        Life was = entry.part().life();
        return rel.naming != null
                && !was.isLive()
                && now.before(was.left).row(rel, entry.part().key()) instanceof Image merged
                && merged.isShared()
                && now.row(rel, entry.part().key()) instanceof Image stayed
                && stayed.own() != null
                && stayed.witnesses().stream()
                        .noneMatch(other -> other.statement().isOf(was.births));
    }

    private boolean isRenamed(Tau entry, Predicate<Mark> isForIt) {
        return IntStream.of(rel.naming != null ? rel.naming : rel.key)
                .anyMatch(column -> inputs.stream()
                                .map(Statement::claim)
                                .anyMatch(patch -> !patch.exists()
                                        && !patch.is(Claim.LATE | Claim.FOLLOWS)
                                        && patch.birth().equals(entry)
                                        && patch.cell(column) instanceof Cell name
                                        && isNewName(name))
                        || marks.stream()
                                .anyMatch(mark ->
                                        mark.column() == column && isNewName(mark.cell()) && isForIt.test(mark)));
    }

    private static boolean isNewName(Cell name) {
        return name.kind() == Cell.Kind.ENTERED && !name.isInsert();
    }

    /** An own edit names the first entry that its author saw, and says how late the last one was, if it says anything. */
    private boolean isFor(Mark mark, Tau entry) {
        Tau first = came(mark.birth());
        Tau saw = mark.cell().saw();
        return mark.birth().equals(entry)
                || saw.isNone()
                || (came(entry).isAtMost(saw) && (first.equals(Tau.NEVER) || first.isBefore(came(entry))));
    }

    /** When an entry got this key, or never if it has left. */
    private Tau came(Tau entry) {
        return inputs.stream()
                .map(Statement::claim)
                .filter(claim -> claim.exists() && claim.birth().equals(entry))
                .map(claim -> claim.support().age())
                .max(Tau::compareTo)
                .orElse(Tau.NEVER);
    }

    private boolean isEntry(Tau birth) {
        return inputs.stream()
                .anyMatch(input -> input.isEntry() && input.claim().birth().equals(birth));
    }
}
