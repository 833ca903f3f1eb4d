package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Retraction;
import org.crosswalk.exchange.RowId;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Lets in from a neighbour only what its mappings to this peer can produce. */
final class Customs {
    private final Catalogue catalogue;
    private final Licences licences;
    /** For each neighbour, one of its mappings to this peer. */
    private final Map<String, Integer> mappings = new HashMap<>();

    private final Inlets inlets;

    Customs(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        licences = new Licences(catalogue, self);
        inlets = new Inlets(catalogue, self);
        catalogue.network().mappings().stream()
                .filter(mapping -> mapping.target().equals(self))
                .forEach(mapping -> mappings.put(mapping.source(), Ids.of(mapping)));
    }

    /**
     * A transaction may be of a retired origin.
     *
     * @throws IllegalArgumentException if a claim names a peer or table that the network does not have
     */
    void check(Frame frame, Link from) {
        frame.claims().forEach(claim -> require(isKnown(claim, catalogue)));
        for (Claim will : frame.wills()) {
            require(isKnown(will, catalogue)
                    && will.sender() == from.id
                    && will.carrier().origin() == from.id);
        }
    }

    /** @throws IllegalArgumentException if no mapping lets the neighbour send this */
    void check(Message message, Link from) {
        for (Delivery delivery : message.deliveries()) {
            require(allows(from.id, delivery.row()));
            delivery.adverts().forEach(advert -> require(allows(from.id, delivery.row(), advert)));
            if (delivery.row().kind() == RowId.Kind.ALIAS) {
                Retraction.noteSender(delivery, requireNonNull(mappings.get(from.name)));
            }
        }
    }

    boolean allows(int sender, RowId row) {
        List<Value> key = row.key();
        return switch (row.kind()) {
            case SCOUT -> key.size() == 1 && key.getFirst() instanceof Value.Int;
            case ALIAS ->
                row.owner() == Inlets.ALIASES
                        && inlets.writes(sender, Inlets.ALIASES)
                        && key.size() == 1
                        && Names.isBindable(key.getFirst());
            case TABLE, STAGED ->
                catalogue.hasRelation(row.owner())
                        && inlets.writes(sender, row.owner())
                        && key.size() == tableOf(row).key().size();
            case EXPORT -> false;
        };
    }

    /** In a row that is allowed. */
    boolean allows(int sender, RowId row, Advert advert) {
        int column = advert.entry().column();
        return column >= Relation.EXISTS
                && switch (row.kind()) {
                    case ALIAS -> column < 1;
                    case TABLE, STAGED ->
                        column < tableOf(row).columns().size()
                                && licences.allow(sender, advert, tableOf(row), row.key());
                    case SCOUT, EXPORT -> false;
                };
    }

    static boolean isKnown(Claim claim, Catalogue catalogue) {
        return catalogue.hasPeer(claim.sender())
                && catalogue.hasPeer(claim.addressee())
                && claim.parts().stream().allMatch(part -> catalogue.hasRelation(part.table()));
    }

    private Table tableOf(RowId row) {
        return catalogue.relation(row.owner()).table();
    }

    private static void require(boolean isAllowed) {
        if (!isAllowed) {
            throw new IllegalArgumentException("the neighbour may not send this");
        }
    }
}
