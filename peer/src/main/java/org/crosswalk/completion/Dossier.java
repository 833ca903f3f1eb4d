package org.crosswalk.completion;

import java.util.LinkedHashSet;
import java.util.Set;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Travels;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** What this peer's log has ever said about one subject, or about one real id, that bears on where its rows go. */
final class Dossier {
    /** A value of a steering column, or with {@link Relation#EXISTS} any entry in the table. */
    record Item(int table, int column, Value value) {}

    /** Among the links: it has another name, or an id that is not known. */
    static final long UNCLEAR = 0;

    private static final int MOST_ITEMS = 64;

    final Set<Item> items = new LinkedHashSet<>();

    /** For a subject, the keys of the dossiers of its ids; and the other way round. */
    final Set<Long> links = new LinkedHashSet<>();

    /** Whether it is listed as routed by this peer. */
    boolean routes;

    static Dossier read(Decoder in) {
        Dossier dossier = new Dossier();
        dossier.routes = in.flag();
        dossier.items.addAll(in.list(() -> new Item(in.fixed32(), in.integer() + Relation.EXISTS, in.value())));
        dossier.links.addAll(in.list(in::fixed64));
        return dossier;
    }

    Encoder write(Encoder out) {
        out.flag(routes);
        out.list(
                items,
                item -> out.fixed32(item.table())
                        .number(item.column() - Relation.EXISTS)
                        .value(item.value()));
        return out.list(links, out::fixed64);
    }

    void add(Relation table, int column, Value value) {
        // A placeholder may turn out to be anything.
        items.add(new Item(table.id(), column, value.isReal() ? value : Travels.ANY));
    }

    /** Returns whether that has added anything. What is too much to keep becomes vaguer. */
    boolean addAll(Dossier more) {
        int before = items.size() + links.size() + (routes ? 1 : 0);
        for (Item item : more.items) {
            boolean isKept = items.size() < MOST_ITEMS || items.contains(item);
            items.add(isKept ? item : new Item(item.table(), item.column(), Travels.ANY));
        }
        more.links.forEach(link -> links.add(links.size() < MOST_ITEMS || links.contains(link) ? link : UNCLEAR));
        routes |= more.routes;
        return items.size() + links.size() + (routes ? 1 : 0) > before;
    }
}
