package org.crosswalk.exchange;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/**
 * Works out from when a neighbour's bindings for a placeholder count: from the phase after it first sent something that names
 * it. A neighbour also sends them for a row that turns out never to have existed, which depends on the order of arrival. Only
 * the receiver keeps what was sent, so only it can tell.
 */
final class Introductions {
    private final String self;
    private final Catalogue catalogue;
    private final Rows rows;
    private final Batch batch;

    Introductions(String self, Exchange.Parts parts) {
        this.self = self;
        catalogue = parts.catalogue();
        rows = parts.rows();
        batch = parts.batch();
    }

    /** The bindable placeholders that an advert of a staged row or an alias names, if a neighbour has sent it. */
    static List<Value> names(Row row, Advert advert) {
        if (advert.way != Advert.Way.RECEIVED) {
            return List.of();
        }
        Set<Value> names = new LinkedHashSet<>(row.id.key());
        names.add(advert.entry.value());
        return names.stream().filter(Names::isBindable).toList();
    }

    /** Brings up to date the aliases that a changed staged row or alias names, and has them picked again. */
    void follow(Row row, Mail mail) {
        Set<Value> doubted = new LinkedHashSet<>(0);
        for (Advert advert : row.adverts) {
            for (Value name : names(row, advert)) {
                if (row.id.kind() == RowId.Kind.ALIAS && !row.id.key().contains(name)) {
                    Unifier.noteReader(RowId.alias(name), Unifier.NAMES, row.id, batch);
                    doubted.add(name);
                } else if (changesAnything(row, advert, name)) {
                    doubted.add(name);
                }
            }
        }
        doubted.forEach(name -> review(name, mail));
    }

    /** Many rows may name one placeholder, so they are only searched when the earliest may have changed. */
    private boolean changesAnything(Row row, Advert advert, Value name) {
        if (row.id.kind() == RowId.Kind.ALIAS) {
            return !row.heardFrom.containsKey(advert.route.getLast());
        }
        Time from = advert.born.next();
        return rows.get(RowId.alias(name)).heardFrom.entrySet().stream()
                .filter(known -> sender(known.getKey()).equals(sender(advert.route.getLast())))
                .anyMatch(known -> row.hasLasted(advert, advert.born)
                        ? from.isBefore(known.getValue())
                        : from.equals(known.getValue()));
    }

    private void review(Value placeholder, Mail mail) {
        Row alias = rows.get(RowId.alias(placeholder));
        // A time outlives the bindings that asked for it, and must be right for the next.
        Set<Integer> mappings = new TreeSet<>(alias.heardFrom.keySet());
        alias.adverts.stream()
                .filter(advert -> advert.way == Advert.Way.RECEIVED)
                .forEach(advert -> mappings.add(advert.route.getLast()));
        for (int mapping : mappings) {
            Time from = countsFrom(placeholder, sender(mapping), new HashSet<>());
            if (!from.equals(alias.heardFrom.get(mapping))) {
                rows.change(alias.id).hearFrom(mapping, from);
                // Once it has been picked, it is followed too, and so are the placeholders that it is bound to.
                mail.to(self, alias.id);
            }
        }
    }

    private Time countsFrom(Value placeholder, String sender, Set<Value> way) {
        if (!way.add(placeholder)) {
            return Time.NEVER;
        }
        Time first = Time.NEVER;
        for (RowId id : Unifier.readers(RowId.alias(placeholder), batch)) {
            Row row = rows.get(id);
            for (Advert advert : row.adverts) {
                if (advert.born.isBefore(first)
                        && names(row, advert).contains(placeholder)
                        && sender(advert.route.getLast()).equals(sender)) {
                    Time start = id.kind() == RowId.Kind.ALIAS
                            ? advert.born.max(countsFrom(id.key().getFirst(), sender, way))
                            : advert.born;
                    first = row.hasLasted(advert, start) ? first.min(start) : first;
                }
            }
        }
        way.remove(placeholder);
        return first.next();
    }

    private String sender(int mapping) {
        return catalogue.mapping(mapping).source();
    }
}
