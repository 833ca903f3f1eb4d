package org.crosswalk.recovery;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.recovery.Neighbour.Fact;

/**
 * Finds out when a recovering peer has all its inputs. Neighbours that gather too get theirs from further away, so each tells
 * the others up to how many hops all is in, and they count up together until that spans the network.
 */
final class Gathering {
    private final Collection<Neighbour> neighbours;
    private final int peers;
    /** For each fellow, the last message that it had been sent when the last supply came in here. */
    private final Map<Neighbour, Long> fed = new HashMap<>();

    private int calm;

    Gathering(Collection<Neighbour> neighbours, int peers) {
        this.neighbours = neighbours;
        this.peers = peers;
    }

    int calm() {
        return calm;
    }

    boolean isAwaited(Neighbour neighbour) {
        boolean isLagging = neighbour.is(Fact.IS_FELLOW) && (calmOf(neighbour) < calm || !hasTakenAll(neighbour));
        return !hasSupplied(neighbour) || isLagging;
    }

    boolean isDue() {
        return neighbours.stream().anyMatch(neighbour -> hasSupplied(neighbour) && !neighbour.is(Fact.HAS_SUPPLIED))
                || neighbours.stream().noneMatch(this::isAwaited);
    }

    /** Returns whether all is in. */
    boolean advance() {
        neighbours.stream().filter(Gathering::hasSupplied).forEach(neighbour -> neighbour.set(Fact.HAS_SUPPLIED, 1));
        if (!neighbours.stream().allMatch(Gathering::hasSupplied)) {
            return false;
        }
        List<Neighbour> fellows = neighbours.stream()
                .filter(neighbour -> neighbour.is(Fact.IS_FELLOW))
                .toList();
        fellows.forEach(fellow -> fed.putIfAbsent(fellow, fellow.port.last()));
        if (fellows.stream().noneMatch(this::isAwaited)) {
            calm = 1 + fellows.stream().mapToInt(this::calmOf).min().orElse(peers);
        }
        return calm > peers;
    }

    /** A fellow that is being supplied has not been sent everything yet. */
    private boolean hasTakenAll(Neighbour fellow) {
        return fellow.is(Fact.SUPPLIED_UP_TO)
                && fellow.port.isPast(Math.max(fellow.get(Fact.SUPPLIED_UP_TO), fed.getOrDefault(fellow, 0L)));
    }

    private int calmOf(Neighbour fellow) {
        Hello.Progress progress = fellow.progress();
        return progress == null ? -1 : Math.min(progress.calm(), peers);
    }

    private static boolean hasSupplied(Neighbour neighbour) {
        long last = neighbour.get(Fact.SUPPLY_ENDS_AT);
        return neighbour.is(Fact.HAS_SUPPLIED) || (last != 0 && neighbour.port.taken() >= last);
    }
}
