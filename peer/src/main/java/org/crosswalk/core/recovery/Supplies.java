package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.RepairNote.Supplied;

/**
 * Knows when each neighbour has sent a recovering peer all that it can.
 *
 * <p>A healthy one says so once. Neighbours that recover together depend on each other, so they count rounds, until a row can have gone
 * through each of them twice. That bound is argued, and not proved.
 */
final class Supplies {
    private static final int WHOLE = 1 << 30;

    static final Supplied ALL = new Supplied(WHOLE, List.of());

    /** What a neighbour that is being supplied has been told. */
    private static final class Told {
        int depth;
        final Set<Integer> fellows = new HashSet<>();
    }

    private final List<Link> links;
    /** Through how many recovering peers all rows have come to each neighbour. */
    private final Map<Link, Integer> depths = new HashMap<>();

    private final Map<Link, Told> told = new LinkedHashMap<>();
    /** The peers that are known to recover together, with this one. */
    private final Set<Integer> fellows = new TreeSet<>();

    Supplies(int self, List<Link> links) {
        this.links = links;
        fellows.add(self);
        links.stream().filter(link -> !link.isAwaited()).forEach(link -> depths.put(link, WHOLE));
    }

    boolean hasSomeFrom(Link link) {
        return depths.containsKey(link);
    }

    boolean hasAllFrom(Link link) {
        return depths.getOrDefault(link, 0) == WHOLE;
    }

    void take(Link link, Supplied note) {
        depths.merge(link, note.depth(), Math::max);
        fellows.addAll(note.fellows());
    }

    /** The neighbour has begun a new life, and so begins to count anew. */
    void forget(Link link) {
        told.remove(link);
        if (!hasAllFrom(link)) {
            depths.remove(link);
        }
    }

    /** The neighbour has been sent all that this peer has so far, and is to hear of each further round. */
    void beginTelling(Link link) {
        told.put(link, new Told());
    }

    /** When this peer has passed on all that it has taken. */
    void tell(BiConsumer<Link, Supplied> send) {
        if (told.isEmpty()) {
            return;
        }
        int depth = 1
                + links.stream()
                        .mapToInt(link -> depths.getOrDefault(link, link.isRecovering() ? 0 : -1))
                        .min()
                        .orElseThrow();
        told.forEach((link, last) -> {
            if (depth > last.depth) {
                last.depth = depth > 2 * fellows.size() ? WHOLE : depth;
                List<Integer> news = new ArrayList<>(fellows);
                news.removeAll(last.fellows);
                last.fellows.addAll(news);
                send.accept(link, last.depth == WHOLE ? ALL : new Supplied(depth, news));
            }
        });
        told.values().removeIf(last -> last.depth == WHOLE);
    }
}
