package org.crosswalk.core.delivery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * The earliest tau at which any peer nearby has paced work. Each peer announces its own <i>floor</i>, and those that take part pass on the
 * others'. It only says when work is done, never what comes of it, so it is not stored, and a floor that is not renewed is forgotten.
 */
public final class Horizon {
    public static final Tau NONE = Tau.NEVER;

    private static final long RENEWAL_MS = 1_000;
    private static final long LEASE_MS = 2_500;

    /** {@code by} is null for this peer's own. */
    private record Floor(
            Tau tau, long version, long sinceMs, @Nullable Link by) {}

    /** Whether a floor has been announced or heard in this turn. */
    public boolean hasMoved;

    private final int self;
    private final List<Link> links;
    private final Map<Integer, Floor> others = new TreeMap<>();
    private final Map<Integer, Floor> untold = new TreeMap<>();
    private Floor own = new Floor(NONE, 0, -LEASE_MS, null);
    private boolean hasTaken;

    Horizon(int self, List<Link> links) {
        this.self = self;
        this.links = links;
    }

    /** The lowest floor of the other peers and of the messages to them. */
    public Tau elsewhere(long nowMs) {
        Tau lowest = underWay();
        for (Floor floor : others.values()) {
            lowest = nowMs < floor.sinceMs + LEASE_MS ? Tau.min(lowest, floor.tau) : lowest;
        }
        return lowest;
    }

    /** A paced message counts as its sender's work until it is taken. The frame that says so brings its taker's floor. */
    private Tau underWay() {
        Tau lowest = NONE;
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (!link.paced.isEmpty()) {
                lowest = link.paced.stream().map(Link.Paced::tau).reduce(lowest, Tau::min);
            }
        }
        return lowest;
    }

    boolean isUp() {
        return !own.tau.equals(NONE) || others.values().stream().anyMatch(floor -> !floor.tau.equals(NONE));
    }

    void noteTaken() {
        hasTaken = true;
    }

    void heard(Link link, int peer, Tau tau, long version, long nowMs) {
        Floor floor = new Floor(tau, version, nowMs, link);
        if (peer != self && !(others.get(peer) instanceof Floor known && known.version >= floor.version)) {
            others.put(peer, floor);
            untold.put(peer, floor);
        }
    }

    /** Returns when to look again. */
    public long tell(Tau earliestJob, long nowMs, long wallMs) {
        Tau tau = Tau.min(earliestJob, underWay());
        if (!tau.equals(own.tau) || hasTaken || (!tau.equals(NONE) && nowMs >= own.sinceMs + RENEWAL_MS)) {
            own = new Floor(tau, Math.max(own.version + 1, wallMs), nowMs, null);
            untold.put(self, own);
            hasTaken = false;
        }
        if (nowMs < own.sinceMs + LEASE_MS) {
            untold.forEach(this::spread);
        }
        hasMoved = !untold.isEmpty();
        untold.clear();
        others.values().removeIf(floor -> nowMs >= floor.sinceMs + LEASE_MS);
        long wakeAtMs = tau.equals(NONE) ? Long.MAX_VALUE : own.sinceMs + RENEWAL_MS;
        for (Floor floor : others.values()) {
            wakeAtMs = earliestJob.isAfter(floor.tau) && !earliestJob.equals(NONE)
                    ? Math.min(wakeAtMs, floor.sinceMs + LEASE_MS)
                    : wakeAtMs;
        }
        return wakeAtMs;
    }

    private void spread(int peer, Floor floor) {
        for (Link link : links) {
            if (link.isGreeted && link != floor.by && link.peer != peer) {
                link.say(Section.FLOOR).number(peer).tau(floor.tau).number(floor.version);
            }
        }
    }
}
