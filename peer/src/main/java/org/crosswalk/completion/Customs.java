package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;

import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Refuses what a neighbour's mappings cannot give, so that a faulty peer cannot bring this one down. */
final class Customs {
    private final Catalogue catalogue;
    private final Inlets inlets;

    Customs(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        inlets = new Inlets(catalogue, self);
    }

    /** @throws IllegalArgumentException if the delivery is none that this sender could make */
    void check(int sender, Delivery delivery) {
        RowId row = delivery.row();
        check(sender, row);
        for (RowId parent : delivery.parents()) {
            check(sender, parent);
        }
        int lastOrigin = sender;
        for (Derivation next : delivery.derivations()) {
            RowId parent = next.parent();
            if (parent != null) {
                check(sender, parent);
            }
            RowId target = parent == null ? row : parent;
            int column = next.fact().column();
            checkArgument(!next.isPlaced() && (target.isOfTable() || target.kind() == RowId.Kind.ALIAS));
            if (target.isOfTable()) {
                Relation table = catalogue.relation(target.owner());
                checkArgument(column == Relation.EXISTS
                        || (column >= 0 && column < table.table().columns().size() && table.keyPosition(column) < 0));
            } else {
                checkArgument(next.mayBind(target));
            }
            int origin = next.fact().source().origin();
            checkArgument(origin == lastOrigin || !catalogue.hasPeer(origin) || inlets.relays(sender, origin));
            lastOrigin = origin;
        }
    }

    private void check(int sender, RowId row) {
        if (row.isOfTable()) {
            checkArgument(inlets.writes(sender, row.owner())
                    && row.key().size()
                            == catalogue.relation(row.owner()).table().key().size());
        } else {
            checkArgument((row.owner() == 0 || row.kind() == RowId.Kind.SCOUT)
                    && row.key().size() == 1);
            checkArgument(
                    row.kind() == RowId.Kind.ALIAS
                            ? Names.isBindable(row.key().getFirst())
                            : row.key().getFirst() instanceof Value.Int);
        }
    }
}
