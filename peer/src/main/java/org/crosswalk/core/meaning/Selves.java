package org.crosswalk.core.meaning;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The lives under all keys at which one birth is listed, by when they came and left. So each link of a long chain of keys finds the next without a search. */
final class Selves {
    final List<Image.Piece> all;
    /** Those that more than one insert has given. */
    final List<Image.Piece> ofSeveralBirths;

    private final NavigableMap<Tau, List<Image.Piece>> byDeparture = new TreeMap<>(Collections.reverseOrder());
    private final Map<Tau, List<Image.Piece>> byArrival = new HashMap<>();

    Selves(World world, Rel rel, Value birth) {
        all = world.find(rel.byBirth, List.of(birth)).stream()
                .flatMap(key -> world.state(rel, key).lives(rel).stream().map(life -> new Image.Piece(key, life)))
                .toList();
        ofSeveralBirths =
                all.stream().filter(piece -> piece.life().births.size() > 1).toList();
        for (Image.Piece piece : all) {
            Life life = piece.life();
            list(piece, life.left, life.departures.only(life.left::isAfter), byDeparture);
            list(piece, life.since, life.arrivals, byArrival);
        }
    }

    private static void list(Image.Piece piece, Tau one, Stamps others, Map<Tau, List<Image.Piece>> index) {
        Stamps times = others.with(Stamps.of(one));
        for (int i = 0; i < times.size(); i++) {
            index.put(times.get(i), State.plus(index.getOrDefault(times.get(i), List.of()), piece));
        }
    }

    List<Image.Piece> leavingAt(Tau time) {
        return byDeparture.getOrDefault(time, List.of());
    }

    List<Image.Piece> arrivingAt(Tau time) {
        return byArrival.getOrDefault(time, List.of());
    }

    /** The latest {@link Life#leftBy} among those that count, or 0. */
    Tau lastLeftBy(Tau time, Predicate<Image.Piece> counts) {
        for (Map.Entry<Tau, List<Image.Piece>> left :
                byDeparture.tailMap(time, true).entrySet()) {
            for (Image.Piece piece : left.getValue()) {
                if (piece.life().leftBy(time).equals(left.getKey()) && counts.test(piece)) {
                    return left.getKey();
                }
            }
        }
        return Tau.NONE;
    }
}
