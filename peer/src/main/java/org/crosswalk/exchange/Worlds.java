package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Other peers may show any of the unsealed transactions of a row before the rest. So the row is picked once for each set of
 * them, its <em>world</em>, and what a set needs goes behind that set's gate. Each origin doubles the worlds, so beyond a few
 * the carrier <em>joins the crowd</em>: it is picked only with all of them, and shown only once they are sealed.
 */
final class Worlds {
    private static final int CROWD = 8;
    /** For a carrier that cannot wait. */
    private static final int MAX_WORLDS = 64;

    private Worlds() {}

    /** Every union of the carrier with gates of the row, each after all that are within it; or the one world of a crowd. */
    static List<Gate> of(Row row, Gate carrier, boolean mayWait, Seals seals) {
        Gate[] least = {carrier};
        Set<Gate> rivals = new LinkedHashSet<>(0);
        Gate[] last = {carrier};
        row.forEachGate(gate -> {
            if (gate.equals(last[0])) {
                return;
            }
            last[0] = gate;
            least[0] = least[0].causedBy(gate);
            if (!gate.isWithin(carrier, seals)) {
                rivals.add(gate);
            }
        });
        if (rivals.isEmpty()) {
            return List.of(least[0]);
        }
        int most = !mayWait ? MAX_WORLDS : hasJoined(carrier, rivals) ? 0 : CROWD;
        List<Gate> worlds = new ArrayList<>(List.of(least[0]));
        Set<List<Stamp>> known = new HashSet<>(Set.of(least[0].needs()));
        Gate all = least[0];
        for (Gate rival : rivals) {
            all = all.and(rival, seals);
            for (int i = 0, smaller = worlds.size(); i < smaller && worlds.size() <= most; i++) {
                Gate union = worlds.get(i).and(rival, seals);
                if (known.add(union.needs())) {
                    worlds.add(union);
                }
            }
        }
        if (mayWait && worlds.size() > most) {
            return List.of(all.asCrowd().causedBy(all));
        }
        if (known.add(all.needs())) {
            worlds.add(all);
        }
        worlds.sort(Worlds::compare);
        return worlds;
    }

    private static boolean hasJoined(Gate carrier, Set<Gate> rivals) {
        return carrier.crowded()
                || rivals.stream()
                        .anyMatch(rival -> rival.crowded() && rival.carrier().equals(carrier.carrier()));
    }

    /** A world within another has fewer origins, or the same origins and earlier transactions. */
    private static int compare(Gate a, Gate b) {
        int order = Integer.compare(a.needs().size(), b.needs().size());
        for (int i = 0; order == 0 && i < a.needs().size(); i++) {
            order = a.needs().get(i).compareTo(b.needs().get(i));
        }
        return order;
    }
}
