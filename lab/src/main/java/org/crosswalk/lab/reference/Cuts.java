package org.crosswalk.lab.reference;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** The markers that have ever reached one row, and which entries they cut. */
final class Cuts {
    private final Site site;
    private final RowId row;
    private final Set<Entry> markers = new LinkedHashSet<>();
    private final Set<Stamp> existences = new HashSet<>();

    Cuts(Site site, RowId row) {
        this.site = site;
        this.row = row;
    }

    /** From now on this entry counts as having arrived. */
    void remember(Entry entry) {
        if (entry.isMarker() && (row.kind() == RowId.Kind.TABLE || row.kind() == RowId.Kind.STAGED)) {
            markers.add(entry);
        } else if (entry.column() == Relation.EXISTS && !(entry.value() instanceof Value.Null)) {
            existences.add(entry.source());
        }
    }

    void rememberAll(Cuts other) {
        markers.addAll(other.markers);
        existences.addAll(other.existences);
    }

    /** The transactions whose markers cut this entry. */
    List<Stamp> of(Entry entry) {
        return of(entry, _ -> true);
    }

    /** The same, without the markers that mappings have brought home. */
    List<Stamp> editsOf(Entry entry) {
        return of(entry, marker -> marker.conversions() == 0);
    }

    private List<Stamp> of(Entry entry, Predicate<Entry> counts) {
        if (markers.isEmpty() || entry.isMarker() || entry.value() instanceof Value.Null) {
            return List.of();
        }
        return markers.stream()
                .filter(marker -> counts.test(marker) && cuts(marker, entry))
                .map(Entry::source)
                .toList();
    }

    private boolean cuts(Entry marker, Entry entry) {
        boolean aimed = marker.column() == entry.column() && marker.target().equals(entry.source());
        if (aimed && site.isOwn(marker.source())) {
            return markers.stream()
                    .noneMatch(undo -> undo.kind() == Entry.Kind.UNDO
                            && undo.column() == marker.column()
                            && undo.target().equals(marker.source()));
        }
        String table = site.catalogue().relation(row.owner()).table().name();
        boolean takesTheRow = marker.column() == Relation.EXISTS
                && site.isOwn(marker.target())
                && existences.contains(marker.target())
                && entry.source().isBefore(marker.source());
        return (aimed || takesTheRow)
                && site.isOwn(entry.source())
                && marker.kind() == Entry.Kind.ERASE
                && site.trust().acceptsDeletes(table, site.originOf(marker));
    }
}
