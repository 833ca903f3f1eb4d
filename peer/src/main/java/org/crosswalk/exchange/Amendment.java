package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.crosswalk.plan.Relation;

/** An edit of a row that its own origin has inserted earlier. It gets no further than the insert has. */
public record Amendment(Stamp insert, RowId row, long edit) {
    /** To be asked before the entries have been added. A delete leaves nothing that could be missed. */
    static Optional<Amendment> of(Row row, List<Entry> entries, long edit, Policy policy) {
        if (entries.stream().anyMatch(entry -> entry.column() == Relation.EXISTS && entry.isMarker())) {
            return Optional.empty();
        }
        return row.adverts.stream()
                .filter(advert -> advert.isExistence() && policy.isOwn(advert.entry.source()))
                .map(advert -> advert.entry.source())
                .max(Comparator.naturalOrder())
                .map(insert -> new Amendment(insert, row.id, edit));
    }
}
