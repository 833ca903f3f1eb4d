package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An own child follows a parent that is only gathered from other peers' rows. Its reference names no birth, so it means the row that had its key when
 * it was written. That row goes on wherever its members come to name the same parent.
 */
final class GatheredParents {
    private GatheredParents() {}

    /** Whether an item has something that was typed here. */
    static boolean mayBeIn(State item) {
        return !item.marks.isEmpty() || item.inputs.stream().anyMatch(Statement::isOwn);
    }

    /** The parent as it is, or as it was last. Null unless the reference was typed here for a gathered row that has had another name. */
    static @Nullable Image of(Speaker speaker, Table.ForeignKey reference, List<Cell> written) {
        if (written.stream().anyMatch(cell -> cell.route().size() > 1 || cell.kind() != Cell.Kind.ENTERED)) {
            return null;
        }
        Rel parents = speaker.plan.rel(reference.parent());
        Image meant = asWritten(speaker, parents.access(reference.parentColumns()), reference, written);
        Tau birth = meant == null ? Tau.NONE : meant.life().gatheredFor();
        if (meant == null || birth.isNone()) {
            return null;
        }
        // The child's own echo may keep the row under its former name, until the child has followed.
        return new Selves(speaker.tables.world, parents, Rel.entryOfBirth(birth))
                .all.stream()
                        .filter(row -> row.life().gatheredFor().equals(birth) && !row.life().isRekeyed)
                        .max(Comparator.comparing((Image.Piece row) -> isGivenByOthers(parents, row.life()))
                                .thenComparing(row -> row.life().since)
                                .thenComparingInt(row -> row.key().hashCode()))
                        .filter(row -> !Tables.contains(meant.parts().subList(0, 1), row))
                        .map(row -> speaker.tables.ghost(parents, row))
                        .orElse(null);
    }

    /** If no row had that name by then, the author had yet to hear that it had gone. */
    private static @Nullable Image asWritten(
            Speaker speaker, Access access, Table.ForeignKey reference, List<Cell> written) {
        Tables then = speaker.tables.before(
                written.stream().map(Cell::age).reduce(Tau.NONE, Tau::max).txn());
        List<Value> values = Arrays.stream(access.columns())
                .mapToObj(column -> then.binding.resolve(
                        written.get(reference.parentColumns().indexOf(column)).value()))
                .toList();
        return values.contains(Value.NULL)
                ? null
                : then.find(access, values).stream()
                        .filter(row -> row.at(access.columns()).equals(values))
                        .findFirst()
                        .orElseGet(() -> then.lingering(access, values));
    }

    private static boolean isGivenByOthers(Rel rel, Life row) {
        return row.isLive()
                && row.statements.stream().anyMatch(support -> support.births().any(one -> one.origin() != rel.peer));
    }
}
