package org.crosswalk.log;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * Says how old the gathered parent is that an own row joins. That row comes back as one more support of the parent, which has had no
 * break. So the parent's edits must belong to that support too, or they would go with the other origins' rows.
 */
record GatheredParents(Tables tables, Admission admission, Supplier<CellFlows> flows) {
    /** The age of the parent that rows which agree with this one in these columns are gathered into; the last stamp if none shows. */
    Stamp ageOf(RowId id, List<Value> row, List<Integer> columns) {
        return tables.toParents(tables.relation(id)).stream()
                .filter(reference -> Set.copyOf(reference.key().columns()).equals(Set.copyOf(columns)))
                .filter(this::givesItsParent)
                .map(reference -> reference.parentOf(row))
                .flatMap(parent -> parent == null ? null : new Overlay(tables, tables::get).find(parent).stream())
                .flatMap(parent -> admission.inspect(parent).seen().stream())
                .map(Spell::fact)
                .filter(fact -> fact.column() == Relation.EXISTS && fact.is(Fact.RESTATED))
                .map(Fact::age)
                .reduce(Stamp.LAST, Stamp::min);
    }

    private boolean givesItsParent(Reference reference) {
        return flows.get()
                .carries(
                        new CellFlows.Cell(reference.child(), Relation.EXISTS),
                        new CellFlows.Cell(reference.parent(), Relation.EXISTS));
    }
}
