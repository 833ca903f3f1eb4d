package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.network.Mapping;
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
    private final String neighbour;
    private @Nullable RowId last;

    Retraction(Exchange.Parts parts, Picker picker, Stamp repair, long[] series) {
        this.parts = parts;
        this.picker = picker;
        this.repair = repair;
        this.series = series;
        isOwn = parts.policy().isOwn(repair);
        neighbour = parts.catalogue().peer(repair.origin());
    }

    /** An alias travels by no mapping. So that its sender can be told later, its route gets one of that sender's. */
    public static void noteSender(Delivery delivery, int mapping) {
        if (delivery.row().kind() == RowId.Kind.ALIAS) {
            delivery.adverts()
                    .replaceAll(advert ->
                            new Advert(advert.entry, advert.born, advert.witness, List.of(mapping), advert.gate));
        }
    }

    /** The news for the next few rows by its carrier, the repair's last; or null if there are no more. */
    public @Nullable Map<Stamp, List<Delivery>> next() {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        if (ids.isEmpty()) {
            return null;
        }
        last = ids.getLast();
        Gate gate = Gate.of(repair, List.of());
        Map<Stamp, List<Delivery>> news = new LinkedHashMap<>();
        List<Delivery> retracted = new ArrayList<>();
        for (RowId id : ids) {
            parts.rows().thaw(id);
            List<Advert> stale =
                    parts.rows().get(id).adverts.stream().filter(this::isStale).toList();
            if (!stale.isEmpty()) {
                Row row = parts.rows().change(id);
                untoldEnds(row, stale)
                        .forEach((at, ended) -> news.computeIfAbsent(at.stamp(), _ -> new ArrayList<>())
                                .add(end(row, ended, at, Carriers.gate(at.stamp(), gate, parts.seals()))));
                retracted.add(end(row, stale, Time.FIRST, gate));
            }
        }
        news.put(repair, retracted);
        return news;
    }

    /**
     * The stale adverts that live on although the neighbour now says that their entry has ended, by that time. The news was
     * lost with its disk. It goes on under its own transaction, which would otherwise show without it wherever the repair is stuck.
     */
    private Map<Time, List<Advert>> untoldEnds(Row row, List<Advert> stale) {
        Map<Time, List<Advert>> ends = new TreeMap<>();
        for (Advert old : isOwn ? List.<Advert>of() : stale) {
            row.adverts.stream()
                    .filter(twin -> twin.entry.equals(old.entry) && isFromOrigin(twin) && !isStale(twin))
                    .map(twin -> row.end(twin, _ -> true))
                    .reduce(Time::max)
                    .filter(end -> old.born.isBefore(end) && end.isBefore(Time.NEVER))
                    .filter(_ -> row.end(old, _ -> true).equals(Time.NEVER))
                    .ifPresent(end ->
                            ends.computeIfAbsent(end, _ -> new ArrayList<>()).add(old));
        }
        return ends;
    }

    private Delivery end(Row row, List<Advert> stale, Time at, Gate gate) {
        return row.takeBack(stale, at, picker.draw(), gate, gate);
    }

    private boolean isStale(Advert advert) {
        return isFromOrigin(advert) && Arrays.stream(advert.witness).noneMatch(this::isFresh);
    }

    private boolean isFromOrigin(Advert advert) {
        return advert.way == Advert.Way.RECEIVED
                && !advert.route.isEmpty()
                && (isOwn ? advert.route.stream().anyMatch(this::isItsMapping) : isItsMapping(advert.route.getLast()));
    }

    /** Or was, under an earlier definition. */
    private boolean isItsMapping(int id) {
        Mapping mapping = parts.catalogue().mapping(id);
        return mapping.source().equals(neighbour) && !mapping.target().equals(neighbour);
    }

    private boolean isFresh(long token) {
        return Arrays.stream(series).anyMatch(first -> token >= first && token - first < TOKENS_PER_START);
    }
}
