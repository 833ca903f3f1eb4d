package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Says when the erasures that this peer accepts end its own facts, and when a fill ends because another row has its placeholder. */
record Erasures(Exchange.Parts parts) {
    List<Amendment> judge(Row row, Work work) {
        if (!row.id.isOfTable()) {
            return judgeFills(row, work);
        }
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
            amend(row, erased, stop, work, amendments);
        }
        for (Derivation erasure : row.derivations) {
            if (isUndone(row, erasure)) {
                row.endsOf(erasure.token).forEach(undo -> work.rely(undo.needs, row.id));
                amend(row, erasure, erasure.born, work, amendments);
            }
        }
        return amendments;
    }

    /**
     * Whether it is an own erasure that an undo has cut. That is then ended at its birth, or an origin that lists this peer later would
     * find that it had once been there.
     */
    static boolean isUndone(Row row, Derivation derivation) {
        return derivation.isLogged()
                && derivation.fact.is(Fact.ERASURE)
                && !derivation.fact.is(Fact.RECALLED)
                && row.endsOf(derivation.token).stream().anyMatch(end -> end.cutBy() != null);
    }

    /** Whether it is an id that was filled in here for one row of an origin, and not for whatever has that row's key. */
    static boolean isFillOfRow(Derivation binding) {
        return binding.isLogged() && OriginRow.isKnown(binding.fact.row());
    }

    /** Whether another row under this id could take over a fill of the placeholder. */
    boolean isIdOf(RowId row, Value placeholder) {
        return row.isOfTable()
                && (row.key().equals(List.of(placeholder))
                        || (parts.catalogue().hasRelation(row.owner())
                                && Homes.isIdOf(parts.catalogue().relation(row.owner()), row.key(), placeholder)));
    }

    private List<Amendment> judgeFills(Row alias, Work work) {
        List<Amendment> amendments = new ArrayList<>();
        for (Derivation fill :
                alias.derivations.stream().filter(Erasures::isFillOfRow).toList()) {
            Time stop = Time.NEVER;
            Value placeholder = alias.id.key().getFirst();
            for (RowId id : parts.index().naming(placeholder)) {
                if (isIdOf(id, placeholder)) {
                    stop = stop.min(takenOver(parts.rows().get(id), fill.fact, alias, work));
                }
            }
            amend(alias, fill, stop, work, amendments);
        }
        return amendments;
    }

    /** The phase after the first in which a rival of a fill's row has its placeholder. */
    private Time takenOver(Row row, Fact fill, Row alias, Work work) {
        parts.rows().thaw(row, fill.source());
        Time stop = Time.NEVER;
        for (Derivation rival : row.derivations) {
            if (rival.isPickedFor(Relation.EXISTS)
                    && rival.spelt == null
                    && !rival.fact.is(Fact.ERASURE)
                    && OriginRow.areRivals(rival.fact.row(), fill.row())) {
                work.rely(rival.needs, alias.id);
                row.endsOf(rival).forEach(end -> work.rely(end.needs, alias.id));
                Time met = rival.born.max(Time.of(fill.source()));
                stop = met.isBefore(row.death(rival)) ? stop.min(met.next()) : stop;
            }
        }
        return stop;
    }

    private static void amend(Row row, Derivation own, Time stop, Work work, List<Amendment> amendments) {
        Ends ends = row.endsOf(own.token).only(end -> end.version != 0);
        ends.forEach(end -> work.rely(end.needs, row.id));
        Time stated = ends.death();
        if (!stop.equals(stated) && row.archived.horizon().isBefore(stated.stamp())) {
            amendments.add(new Amendment(stop.min(stated), own.token, null, stop, stated));
        }
    }

    private static boolean isAimedAt(Derivation erasure, Derivation own) {
        return erasure.fact.column() == own.fact.column()
                && erasure.fact.reference().equals(own.fact.source())
                && !OriginRow.areRivals(erasure.fact.row(), own.fact.row());
    }
}
