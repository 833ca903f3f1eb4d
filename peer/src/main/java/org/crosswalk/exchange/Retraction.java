package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.plan.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Takes back what a neighbour sent before it started over, since nobody can close those tokens any more. Every derivation
 * from such an advert rests on a pass of this peer too, so closing that pass from the first time on is enough. Under an own
 * repair it takes back what has been here before and has come round again, so that nothing which is sent anew rests on that.
 */
public final class Retraction {
    /** More tokens than a peer draws in one start while it recovers. */
    private static final long TOKENS_PER_START = 1L << 32;

    private final Exchange.Parts parts;
    private final Picker picker;
    private final Stamp repair;
    private final long[] series;
    private final boolean isOwn;
    private final Set<Integer> mappings = new HashSet<>();
    private @Nullable RowId last;

    Retraction(Exchange.Parts parts, Picker picker, Stamp repair, long[] series) {
        this.parts = parts;
        this.picker = picker;
        this.repair = repair;
        this.series = series;
        isOwn = parts.policy().isOwn(repair);
        String neighbour = parts.catalogue().peer(repair.origin());
        parts.catalogue().network().mappings().stream()
                .filter(mapping ->
                        mapping.source().equals(neighbour) && !mapping.target().equals(neighbour))
                .forEach(mapping -> mappings.add(Ids.of(mapping.name())));
    }

    /** An alias travels by no mapping. So that its sender can be told later, its route gets one of that sender's. */
    public static void noteSender(Delivery delivery, int mapping) {
        if (delivery.row().kind() == RowId.Kind.ALIAS) {
            delivery.adverts()
                    .replaceAll(advert ->
                            new Advert(advert.entry, advert.born, advert.witness, List.of(mapping), advert.gate));
        }
    }

    /** The news for the next few rows, or null if there are no more. */
    public @Nullable List<Delivery> next() {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        if (ids.isEmpty()) {
            return null;
        }
        last = ids.getLast();
        List<Delivery> deliveries = new ArrayList<>();
        for (RowId id : ids) {
            parts.rows().thaw(id);
            if (parts.rows().get(id).adverts.stream().anyMatch(this::isStale)) {
                deliveries.add(retract(parts.rows().change(id)));
            }
        }
        return deliveries;
    }

    private Delivery retract(Row row) {
        Gate gate = Gate.of(repair, List.of());
        // The stale adverts may share every token that this peer can name with sound ones, so they get one of their
        // own.
        long mark = picker.draw();
        Delivery delivery = new Delivery(row.id);
        delivery.news().add(new News(mark, Time.FIRST, gate));
        row.passes.stream()
                .filter(pass -> isStale(pass.advert))
                .forEach(pass -> delivery.news().add(new News(pass.token, Time.FIRST, gate)));
        row.adverts.stream()
                .filter(this::isStale)
                .forEach(advert -> advert.witness = Tokens.union(advert.witness, new long[] {mark}));
        row.renumberNews();
        return delivery;
    }

    private boolean isStale(Advert advert) {
        return advert.way == Advert.Way.RECEIVED
                && !advert.route.isEmpty()
                && (isOwn
                        ? advert.route.stream().anyMatch(mappings::contains)
                        : mappings.contains(advert.route.getLast()))
                && Arrays.stream(advert.witness).noneMatch(this::isFresh);
    }

    private boolean isFresh(long token) {
        return Arrays.stream(series).anyMatch(first -> token >= first && token - first < TOKENS_PER_START);
    }
}
