package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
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
            Stamps renamed = entries.size() > 0 ? row.births.only(this::isRenamed) : Stamps.NONE;
            Stamps staying = entries.only(birth -> !renamed.has(birth));
            Stamps back = row.births.only(birth -> supported.has(birth) && !renamed.has(birth));
            if (entries.size() == 0) {
                parted.add(row);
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

    private boolean isRenamed(Tau entry) {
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
                                        mark.column() == column && isNewName(mark.cell()) && isFor(mark, entry)));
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
