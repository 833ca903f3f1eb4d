package org.crosswalk.upgrade;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.PictureRow;
import org.jspecify.annotations.Nullable;

/**
 * What an old store has of one row, as far as an upgrade needs it.
 *
 * @param shown null if readers did not see it
 * @param spellings the keys that its supports were given under, if all have been led here from others. If it does not show, those that have ended count too
 */
record StoredRow(@Nullable List<Value> shown, List<Fact> facts, List<List<Value>> spellings) {
    StoredRow(@Nullable List<Value> shown, List<Fact> facts) {
        this(shown, facts, List.of());
    }

    enum Kind {
        /** It was entered in a row of its author's. */
        VALUE,
        /** It was entered in a row from elsewhere. */
        CORRECTION,
        /** A delete or a NULL on its way to the row's origin. */
        ERASURE,
        /** A default, or something else that nobody has entered. */
        OTHER
    }

    /**
     * One way in which something came to be said of a cell, or with {@link OldEntry#EXISTS} of the row.
     *
     * @param source the transaction that entered it
     * @param clock of the last transaction that it needed
     * @param route the old ids of the mappings that it came through
     * @param endedBy the transaction that has ended it, if the store says so
     */
    record Fact(
            int column,
            Value value,
            Kind kind,
            OldStamp source,
            long clock,
            List<Integer> route,
            boolean isLiving,
            @Nullable OldStamp endedBy) {
        Fact(int column, Value value, Kind kind, OldStamp source, long clock, List<Integer> route, boolean isLiving) {
            this(column, value, kind, source, clock, route, isLiving, null);
        }

        Fact ended(@Nullable OldStamp by) {
            return new Fact(column, value, kind, source, clock, route, false, by);
        }

        boolean isInsert() {
            return column == OldEntry.EXISTS && kind == Kind.VALUE && isLiving;
        }
    }

    /** @param self the old id of the peer that has it */
    Optional<PictureRow> pictured(int self) {
        return Optional.ofNullable(shown)
                .map(values -> new PictureRow(
                        values,
                        facts.stream()
                                .anyMatch(fact ->
                                        fact.isInsert() && fact.route.isEmpty() && fact.source.origin() == self),
                        facts.stream().mapToLong(Fact::clock).max().orElse(0),
                        facts.stream()
                                .filter(fact ->
                                        fact.isLiving && fact.kind != Kind.OTHER && fact.column != OldEntry.EXISTS)
                                .map(Fact::column)
                                .collect(Collectors.toSet())));
    }
}
