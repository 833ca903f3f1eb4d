package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.plan.Relation;

/** Says when the erasures that this peer accepts end its own facts. */
record Erasures(Exchange.Parts parts) {
    List<Amendment> judge(Row row, Work work) {
        List<Derivation> erasures = row.derivations.stream()
                .filter(next -> next.isPickedFor(next.fact.column()) && next.fact.is(Fact.ERASURE))
                .filter(next -> parts.policy().acceptsDeletes(row.id.owner(), next.fact.source()))
                .toList();
        // The insert that an erasure is aimed at may have ended long ago.
        erasures.stream()
                .filter(next ->
                        next.fact.column() == Relation.EXISTS && parts.policy().isOwn(next.fact.reference()))
                .forEach(next -> parts.rows().thaw(row, next.fact.reference()));
        List<Derivation> own = row.derivations.stream()
                .filter(next -> next.isLogged() && !next.fact.is(Fact.ERASURE))
                .toList();
        List<Amendment> amendments = new ArrayList<>();
        for (Derivation erased : own) {
            Ends ends = row.endsOf(erased.token).only(end -> end.version != 0);
            boolean isOutdated = NewColumns.isOutdated(parts.catalogue(), row.id, erased);
            Time stop = isOutdated ? erased.born : Time.NEVER;
            for (Derivation erasure : erasures) {
                boolean takesRow = erasure.fact.column() == Relation.EXISTS
                        && erased.fact.source().isBefore(erasure.fact.source())
                        && own.stream().anyMatch(any -> isAimedAt(erasure, any));
                if (takesRow || isAimedAt(erasure, erased)) {
                    work.rely(erasure.needs, row.id);
                    row.endsOf(erasure).forEach(end -> work.rely(end.needs, row.id));
                    stop = erasure.born.isBefore(row.death(erasure)) ? stop.min(erasure.born.next()) : stop;
                }
            }
            ends.forEach(end -> work.rely(end.needs, row.id));
            Time stated = ends.death();
            if (!stop.equals(stated) && row.archived.horizon().isBefore(stated.stamp())) {
                amendments.add(new Amendment(stop.min(stated), erased.token, null, stop, stated));
            }
        }
        return amendments;
    }

    private static boolean isAimedAt(Derivation erasure, Derivation own) {
        return erasure.fact.column() == own.fact.column()
                && erasure.fact.reference().equals(own.fact.source())
                && !OriginRow.areRivals(erasure.fact.row(), own.fact.row());
    }
}
