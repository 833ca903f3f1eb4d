package org.crosswalk.lab.week;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Queue;

/** The registries that one edit should change, each with the registry that it hears it from. */
final class Reach {
    private static final int SOURCE = -1;
    private static final int UNREACHED = -2;

    private final int[] campuses;
    private final int[] via;

    private Reach(int[] campuses, int[] via) {
        this.campuses = campuses;
        this.via = via;
    }

    static Reach only(int campus) {
        return new Reach(new int[] {campus}, new int[] {SOURCE});
    }

    /** The shortest paths among these campuses from the one at place {@code source}. */
    static Reach among(int[] campuses, int source, Partnerships partnerships) {
        int[] via = new int[campuses.length];
        Arrays.fill(via, UNREACHED);
        via[source] = SOURCE;
        Queue<Integer> frontier = new ArrayDeque<>();
        frontier.add(source);
        while (!frontier.isEmpty()) {
            int sender = frontier.remove();
            for (int place = 0; place < campuses.length; place++) {
                if (via[place] == UNREACHED && partnerships.linked(campuses[sender], campuses[place])) {
                    via[place] = sender;
                    frontier.add(place);
                }
            }
        }
        return new Reach(campuses, via);
    }

    /** All of these side by side. A campus that is on several of them is listed several times. */
    static Reach union(Collection<Reach> parts) {
        int size = parts.stream().mapToInt(Reach::size).sum();
        Reach all = new Reach(new int[size], new int[size]);
        int offset = 0;
        for (Reach part : parts) {
            for (int place = 0; place < part.size(); place++) {
                all.campuses[offset + place] = part.campuses[place];
                all.via[offset + place] = part.via[place] == SOURCE ? SOURCE : offset + part.via[place];
            }
            offset += part.size();
        }
        return all;
    }

    int size() {
        return campuses.length;
    }

    int campus(int place) {
        return campuses[place];
    }

    boolean includes(int campus) {
        for (int member : campuses) {
            if (member == campus) {
                return true;
            }
        }
        return false;
    }

    /** The place that this one hears the edit from, which must not be the source's. */
    int sender(int place) {
        return via[place];
    }

    /** Whether one of these campuses is on the path to this place, both ends included. */
    boolean passes(int place, BitSet any) {
        for (int at = place; at != SOURCE; at = via[at]) {
            if (any.get(campuses[at])) {
                return true;
            }
        }
        return false;
    }

    int longestPathHops() {
        int longest = 0;
        for (int place = 0; place < campuses.length; place++) {
            int hops = 0;
            for (int at = place; via[at] != SOURCE; at = via[at]) {
                hops++;
            }
            longest = Math.max(longest, hops);
        }
        return longest;
    }
}
