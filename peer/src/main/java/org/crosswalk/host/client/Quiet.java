package org.crosswalk.host.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * Judges from one sweep after another whether a network has come to rest. One sweep cannot tell, because work may
 * move from a peer that is yet to be asked to one that has been; two in a row that are idle and equal can.
 */
public final class Quiet {
    /** Longer than it takes to dial a neighbour again, and to notice that one is frozen. */
    static final Duration LINK_PATIENCE = Duration.ofSeconds(6);

    private final Network network;
    private @Nullable StatusSurvey last;
    private long unchangedSinceNs;

    public Quiet(Network network) {
        this.network = network;
    }

    public boolean isReached(StatusSurvey sweep, long nowNs) {
        boolean unchanged = sweep.equals(last) && working(sweep).isEmpty();
        last = sweep;
        if (!unchanged) {
            unchangedSinceNs = nowNs;
            return false;
        }
        return (cutLinks(sweep).isEmpty() && !reachesSilentPeer(sweep))
                || nowNs - unchangedSinceNs >= LINK_PATIENCE.toNanos();
    }

    /** The peers that answer and have work left. */
    public static SortedSet<String> working(StatusSurvey sweep) {
        SortedSet<String> working = new TreeSet<>(sweep.busy());
        sweep.statuses().values().stream()
                .filter(status -> !status.idle())
                .forEach(status -> working.add(status.peer()));
        return working;
    }

    /** The links that should be up, because both ends answer and are online, and that one end or both find down. */
    public SortedSet<String> cutLinks(StatusSurvey sweep) {
        SortedSet<String> cut = new TreeSet<>();
        for (Status status : sweep.statuses().values()) {
            for (Status.Link link : status.links()) {
                Status other = sweep.statuses().get(link.peer());
                if (!link.connected()
                        && other != null
                        && !other.offline()
                        && !status.offline()
                        && canDial(status, other)) {
                    List<String> ends = new ArrayList<>(List.of(status.peer(), other.peer()));
                    ends.sort(null);
                    cut.add(String.join(" - ", ends));
                }
            }
        }
        return cut;
    }

    private boolean canDial(Status one, Status other) {
        return network.peer(one.peer()).link() != null
                || network.peer(other.peer()).link() != null;
    }

    /** A peer that does not answer here but that its neighbours still hear may be merely slow. */
    private static boolean reachesSilentPeer(StatusSurvey sweep) {
        return sweep.statuses().values().stream()
                .flatMap(status -> status.links().stream())
                .anyMatch(link -> link.connected() && sweep.silent().contains(link.peer()));
    }
}
