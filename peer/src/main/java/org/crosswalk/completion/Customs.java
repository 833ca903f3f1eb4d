package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Objects;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Refuses what a neighbour's mappings cannot give, so that a faulty peer cannot bring this one down. */
final class Customs {
    private final Catalogue catalogue;
    private final Exchange.Parts parts;
    private final String self;

    final Inlets inlets;

    Customs(Exchange.Parts parts, String self) {
        this.parts = parts;
        this.self = self;
        catalogue = parts.catalogue();
        inlets = new Inlets(catalogue, self);
    }

    /** @throws IllegalArgumentException if the delivery is none that this sender could make */
    void check(int sender, Delivery delivery) {
        RowId row = delivery.row();
        check(sender, row);
        for (RowId parent : delivery.parents()) {
            check(sender, parent);
        }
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
                Value value = next.fact().is(Fact.FAILED) ? null : next.fact().value();
                checkArgument(inlets.makes(sender, next.mapping(), table.id(), target.key(), column, value));
            } else {
                // A binding that only follows its placeholder counts once a row of the sender's has named that.
                checkArgument(next.mayBind(target) && (column != Fact.BINDING || inlets.binds(sender, next.mapping())));
            }
        }
    }

    /**
     * Whether the definition no longer lets a sender give this. An honest one may not have taken it back yet, so it is only dropped.
     * That is noted, since the sender has to give it again should the definition allow that.
     */
    boolean declines(int sender, RowId keeper, Derivation next) {
        RowId row = Objects.requireNonNullElse(next.parent(), keeper);
        Stamp source = next.fact().source();
        boolean declines = !inlets.writes(sender, row.owner())
                || !inlets.relays(sender, source.origin())
                || (row.isOfTable()
                        ? parts.policy()
                                .distrusts(
                                        catalogue.relation(row.owner()),
                                        source,
                                        next.fact().others())
                        : parts.policy().distrusts(self, source));
        if (declines) {
            parts.batch().setCounter(Link.declinedCounter(sender), 1);
        }
        return declines;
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
