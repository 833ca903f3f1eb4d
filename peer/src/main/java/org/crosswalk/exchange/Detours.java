package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes out of a large delivery each advert that rests on all that another one of its entry does. It can never be alive
 * without that one. Placeholders that are all bound to each other give such an advert for every path through their aliases.
 */
final class Detours {
    private static final int LARGE = 32;

    private Detours() {}

    static void drop(Delivery delivery) {
        if (delivery.adverts().size() < LARGE) {
            return;
        }
        List<Advert> shortestFirst = new ArrayList<>(delivery.adverts());
        shortestFirst.sort(Comparator.comparingInt(advert -> advert.witness.length));
        Map<Entry, List<Advert>> direct = new HashMap<>();
        Set<Advert> detours = new HashSet<>();
        for (Advert advert : shortestFirst) {
            List<Advert> others = direct.computeIfAbsent(advert.entry, _ -> new ArrayList<>());
            // The shortest few are nearly always enough, and keep this linear.
            (others.stream().limit(LARGE).anyMatch(other -> isDetour(advert, other)) ? detours : others).add(advert);
        }
        delivery.adverts().removeIf(detours::contains);
    }

    private static boolean isDetour(Advert advert, Advert other) {
        return !advert.born.isBefore(other.born)
                && Tokens.includes(advert.witness, other.witness)
                && advert.way == other.way
                && advert.route.equals(other.route)
                && advert.gate.equals(other.gate);
    }
}
