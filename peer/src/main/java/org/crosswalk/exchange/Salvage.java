package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.store.Store;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Carries what neighbours have sent over a change of definition. It stands in for them until they have the new definition too,
 * send everything again and take this back.
 */
public final class Salvage {
    private final Exchange.Parts parts;
    private final Set<Integer> peers = new HashSet<>();
    private final Map<Integer, Mapping> mappings = new HashMap<>();
    private final Map<Integer, Relation> tables = new HashMap<>();

    public Salvage(String self, Exchange.Parts parts) {
        this.parts = parts;
        Network network = parts.catalogue().network();
        network.peers().keySet().forEach(peer -> peers.add(Ids.of(peer)));
        network.mappings().forEach(mapping -> mappings.put(Ids.of(mapping.name()), mapping));
        parts.catalogue().relationsOf(self).forEach(table -> tables.put(table.id(), table));
    }

    /** Copies what each row has received to {@link Space#SALVAGE}. It needs no definition, and changes no row. */
    public static void save(Store store, int self) {
        Set<Stamp> unshown = new HashSet<>();
        Batch saved = new Batch(store);
        saved.forEach(Space.PENDING.key(), (key, _) -> unshown.add(Stamp.readByOrigin(Decoder.ofKey(key))));
        List<RowId> ids = List.of();
        do {
            // Reading the archive empties it, so that is done in a batch which is thrown away.
            Batch scratch = new Batch(store);
            Rows rows = new Rows(scratch, new Seals(), self);
            ids = RowWalk.after(ids.isEmpty() ? null : ids.getLast(), rows, scratch);
            for (RowId id : ids) {
                rows.thaw(id);
                Delivery received = received(
                        rows.get(id),
                        gate -> id.kind() == RowId.Kind.TABLE ? gate.visible() : !unshown.contains(gate.carrier()));
                if (!received.adverts().isEmpty()) {
                    Encoder out = new Encoder();
                    new Writer(out).delivery(received);
                    saved.put(id.write(Space.SALVAGE.key()), out);
                }
            }
            saved.commit();
        } while (!ids.isEmpty());
    }

    /** What the new definition still lets in of one saved row. */
    public Delivery read(byte[] saved) {
        Delivery delivery = new Reader(new Decoder(saved)).delivery();
        Relation table = tables.get(delivery.row().owner());
        delivery.adverts().removeIf(advert -> !isAllowed(advert, table));
        if (table != null) {
            addDefaults(delivery.adverts(), table.table());
        }
        delivery.news()
                .removeIf(news -> !isKnown(news.at().stamp())
                        || !isKnown(news.gate())
                        || delivery.adverts().isEmpty());
        return delivery;
    }

    /** A mapping's source fills in the defaults, so what it sent before a column was added has none. */
    private void addDefaults(List<Advert> adverts, Table table) {
        List<Advert> existence = adverts.stream()
                .filter(advert -> advert.entry.column() == Relation.EXISTS && advert.entry.kind() == Entry.Kind.VALUE)
                .toList();
        Set<Integer> filled =
                adverts.stream().map(advert -> advert.entry.column()).collect(Collectors.toSet());
        for (int column = 0; column < table.columns().size(); column++) {
            Value fallback = table.columns().get(column).defaultValue();
            if (fallback.isReal() && !filled.contains(column)) {
                for (Advert advert : existence) {
                    if (isLeftOut(advert, table, column)) {
                        adverts.add(advert.defaulting(column, fallback));
                    }
                }
            }
        }
    }

    /** Otherwise the lack of a value means that the mapping has given NULL. */
    private boolean isLeftOut(Advert advert, Table table, int column) {
        return !table.key().contains(column)
                && requireNonNull(mappings.get(advert.route.getLast())).head().stream()
                        .filter(atom -> atom.table().name().equals(table.name()))
                        .flatMap(atom -> atom.terms().stream())
                        .noneMatch(term -> term.column() == column);
    }

    private static Delivery received(Row row, Predicate<Gate> isShown) {
        Delivery received = new Delivery(row.id);
        UnaryOperator<Gate> kept = gate -> isShown.test(gate) ? Gate.OPEN : gate;
        for (Advert advert : row.adverts) {
            // The NULLs were added here. An echo rests on a token that nobody will be able to close.
            boolean isOwnWork =
                    (advert.entry.kind() == Entry.Kind.DEFAULT && advert.entry.value() instanceof Value.Null)
                            || row.passes.stream()
                                    .anyMatch(pass -> pass.entry().source().equals(advert.entry.source())
                                            && advert.restsOn(pass.token));
            if (advert.way == Advert.Way.RECEIVED && !isOwnWork) {
                received.adverts()
                        .add(new Advert(
                                advert.entry, advert.born, advert.witness, advert.route, kept.apply(advert.gate)));
            }
        }
        row.news.stream()
                .filter(news -> received.adverts().stream().anyMatch(advert -> advert.restsOn(news.token())))
                .forEach(news -> received.news().add(news.behind(kept.apply(news.gate()))));
        return received;
    }

    /** The table is null for an alias. */
    private boolean isAllowed(Advert advert, @Nullable Relation table) {
        Stamp source = advert.entry.source();
        if (!isKnown(source)
                || !isKnown(advert.born.stamp())
                || !isKnown(advert.gate)
                || advert.route.isEmpty()
                || !mappings.keySet().containsAll(advert.route)) {
            return false;
        }
        Mapping last = requireNonNull(mappings.get(advert.route.getLast()));
        boolean comesHere =
                Ids.of(last.target()) == parts.policy().self() && !last.source().equals(last.target());
        return comesHere
                && !(table == null
                        ? parts.policy().distrusts(last.target(), source)
                        : parts.policy().distrusts(table, source));
    }

    private boolean isKnown(Gate gate) {
        return isKnown(gate.carrier()) && gate.needs().stream().allMatch(this::isKnown);
    }

    private boolean isKnown(Stamp stamp) {
        return stamp.equals(Stamp.FIRST) || peers.contains(stamp.origin());
    }
}
