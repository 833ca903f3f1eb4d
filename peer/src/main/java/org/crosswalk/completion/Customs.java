package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Retraction;
import org.crosswalk.exchange.RowId;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Lets in from a neighbour only what its mappings to this peer can produce. */
final class Customs {
    private final Catalogue catalogue;
    private final Licences licences;
    /** For each neighbour, one of its mappings to this peer. */
    private final Map<String, Integer> mappings = new HashMap<>();

    private final Map<String, Set<Relation>> writable = new HashMap<>();

    Customs(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        licences = new Licences(catalogue, self);
        for (Mapping mapping : catalogue.network().mappings()) {
            if (mapping.target().equals(self)) {
                mappings.put(mapping.source(), Ids.of(mapping.name()));
                Set<Relation> tables = writable.computeIfAbsent(mapping.source(), _ -> new HashSet<>());
                mapping.head()
                        .forEach(atom -> addWithParents(
                                catalogue.relation(self, atom.table().name()), tables));
            }
        }
    }

    /** @throws IllegalArgumentException if the frame names a peer or table that the network does not have */
    void check(Frame frame, Link from) {
        frame.seals().forEach(seal -> catalogue.peer(seal.origin()));
        frame.claims().forEach(this::check);
        frame.closings().forEach(closing -> catalogue.peer(closing.origin()));
        for (Claim will : frame.wills()) {
            check(will);
            require(will.sender() == from.id && will.carrier().origin() == from.id);
        }
    }

    /** @throws IllegalArgumentException if no mapping lets the neighbour send this */
    void check(Message message, Link from) {
        catalogue.peer(message.wave().carrier().origin());
        Set<Relation> tables = writable.getOrDefault(from.name, Set.of());
        for (Delivery delivery : message.deliveries()) {
            RowId row = delivery.row();
            int columns = 1;
            if (row.kind() == RowId.Kind.SCOUT) {
                require(row.key().size() == 1 && row.key().getFirst() instanceof Value.Int);
            } else if (row.kind() == RowId.Kind.ALIAS) {
                require(!tables.isEmpty()
                        && row.owner() == 0
                        && row.key().size() == 1
                        && Names.isBindable(row.key().getFirst()));
                Retraction.noteSender(delivery, requireNonNull(mappings.get(from.name)));
            } else {
                Relation table = catalogue.relation(row.owner());
                require(row.kind() != RowId.Kind.EXPORT
                        && tables.contains(table)
                        && row.key().size() == table.table().key().size());
                columns = table.table().columns().size();
            }
            for (Advert advert : delivery.adverts()) {
                require(advert.entry().column() >= Relation.EXISTS
                        && advert.entry().column() < columns);
                catalogue.peer(advert.entry().source().origin());
                require(row.kind() == RowId.Kind.ALIAS
                        || (row.kind() != RowId.Kind.SCOUT
                                && licences.allow(
                                        from.id,
                                        advert,
                                        catalogue.relation(row.owner()).table(),
                                        row.key())));
            }
        }
    }

    private void check(Claim claim) {
        catalogue.peer(claim.sender());
        catalogue.peer(claim.addressee());
        catalogue.peer(claim.carrier().origin());
        claim.parts().forEach(part -> catalogue.relation(part.table()));
    }

    /** A mapping also makes the placeholder parents of its rows. */
    private void addWithParents(Relation table, Set<Relation> tables) {
        if (tables.add(table)) {
            table.table()
                    .foreignKeys()
                    .forEach(key -> addWithParents(catalogue.relation(table.peer(), key.parent()), tables));
        }
    }

    private static void require(boolean isAllowed) {
        if (!isAllowed) {
            throw new IllegalArgumentException("the neighbour may not send this");
        }
    }
}
