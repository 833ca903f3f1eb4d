package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Takes out of a repair what some transactions have done, so that it can travel under each of them instead. */
public final class Carriers {
    private Carriers() {}

    /** Returns what it has removed from {@code outgoing}, by transaction and neighbour. */
    public static SortedMap<Stamp, Map<String, List<Delivery>>> extract(
            Map<String, List<Delivery>> outgoing, Predicate<Stamp> isWanted, Seals seals) {
        SortedMap<Stamp, Map<String, List<Delivery>>> extracted = new TreeMap<>();
        outgoing.replaceAll((neighbour, deliveries) -> {
            List<Delivery> rest = new ArrayList<>();
            for (Delivery delivery : deliveries) {
                split(delivery, isWanted, seals)
                        .forEach((carrier, part) -> (carrier.equals(Stamp.FIRST)
                                        ? rest
                                        : extracted
                                                .computeIfAbsent(carrier, _ -> new LinkedHashMap<>())
                                                .computeIfAbsent(neighbour, _ -> new ArrayList<>()))
                                .add(part));
            }
            return rest;
        });
        return extracted;
    }

    /** What no wanted transaction has done is filed under {@link Stamp#FIRST}. */
    private static Map<Stamp, Delivery> split(Delivery whole, Predicate<Stamp> isWanted, Seals seals) {
        Map<Stamp, Delivery> parts = new HashMap<>();
        for (Advert advert : whole.adverts()) {
            Stamp carrier = isWanted.test(advert.bornIn()) ? advert.bornIn() : Stamp.FIRST;
            parts.computeIfAbsent(carrier, _ -> new Delivery(whole.row()))
                    .adverts()
                    .add(new Advert(
                            advert.entry,
                            advert.born,
                            advert.witness,
                            advert.route,
                            gate(carrier, advert.gate, seals)));
        }
        for (News item : whole.news()) {
            Stamp carrier = isWanted.test(item.at().stamp()) ? item.at().stamp() : Stamp.FIRST;
            parts.computeIfAbsent(carrier, _ -> new Delivery(whole.row()))
                    .news()
                    .add(item.behind(gate(carrier, item.gate(), seals)));
        }
        // A scout is all in its row's id.
        return parts.isEmpty() ? Map.of(Stamp.FIRST, whole) : parts;
    }

    static Gate gate(Stamp carrier, Gate repair, Seals seals) {
        return carrier.equals(Stamp.FIRST)
                ? repair
                : Gate.of(carrier, repair.edits()).and(repair, seals);
    }
}
