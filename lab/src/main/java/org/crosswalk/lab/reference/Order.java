package org.crosswalk.lab.reference;

import java.util.Comparator;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** Which of two entries of a cell is the better. Every comparator here puts the better first. */
final class Order {
    private static final int LINKED_TIER = 3;
    private static final Comparator<Entry> FROM_CONVERSIONS_ON = Comparator.comparingInt(Entry::conversions)
            .thenComparingInt(Entry::depth)
            .thenComparing(Entry::value, Values::compare)
            .thenComparing(Entry::kind)
            .thenComparing(Entry::sharing)
            .thenComparing(Entry::patch)
            .thenComparing(entry -> entry.value().toString());

    private Order() {}

    static Comparator<Entry> of(Site site, RowId row) {
        Comparator<Entry> values = switch (row.kind()) {
            case TABLE, STAGED ->
                inTable(site, site.catalogue().relation(row.owner()).table());
            case ALIAS -> inAlias(site);
            case EXPORT, SCOUT -> (_, _) -> 0;
        };
        return (a, b) -> {
            int order = a.isMarker() ? 0 : values.compare(a, b);
            return order != 0 ? order : FROM_CONVERSIONS_ON.compare(a, b);
        };
    }

    static boolean compete(Entry a, Entry b) {
        if (a.isMarker() || b.isMarker()) {
            return a.column() == b.column()
                    && a.kind() == b.kind()
                    && a.source().equals(b.source())
                    && a.target().equals(b.target());
        }
        return a.column() == b.column();
    }

    static boolean agree(Entry a, Entry b) {
        return a.value().equals(b.value()) && (a.kind() == Entry.Kind.FAILED) == (b.kind() == Entry.Kind.FAILED);
    }

    private static Comparator<Entry> inTable(Site site, Table table) {
        return Comparator.comparingInt(Order::tier)
                .thenComparing(entry -> tier(entry) == LINKED_TIER ? entry.value() : Value.NULL, Values::compare)
                .thenComparingInt(entry -> -site.trust().rank(table.name(), site.originOf(entry)))
                .thenComparing(Entry::source, Comparator.reverseOrder());
    }

    private static int tier(Entry entry) {
        if (entry.kind() == Entry.Kind.FAILED || entry.value().isReal()) {
            return entry.kind() == Entry.Kind.DEFAULT ? 1 : 0;
        }
        if (entry.value() instanceof Value.Placeholder placeholder) {
            return switch (Names.Sort.of(placeholder)) {
                case NAMED -> 2;
                case LINKED -> LINKED_TIER;
                case LOOSE -> 4;
            };
        }
        return 5;
    }

    private static Comparator<Entry> inAlias(Site site) {
        Comparator<Entry> real = Comparator.comparingInt((Entry entry) -> -site.generalRank(entry.source()))
                .thenComparing(entry -> !site.isOwn(entry.source()));
        Comparator<Entry> unknown = Comparator.comparing(Entry::value, Values::compare);
        return Comparator.comparing((Entry entry) -> entry.kind() == Entry.Kind.DEFAULT)
                .thenComparing(entry -> !entry.value().isReal())
                .thenComparing((a, b) -> (a.value().isReal() ? real : unknown).compare(a, b))
                .thenComparing(Entry::source);
    }
}
