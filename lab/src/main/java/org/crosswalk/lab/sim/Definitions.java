package org.crosswalk.lab.sim;

import java.util.Collection;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;

/** Does for a cluster what {@code apply} does for a folder: it puts the definitions that hosts are given into one line of editions. */
final class Definitions {
    private final Collection<Host> hosts;
    private Network last;

    Definitions(Network first, Collection<Host> hosts) {
        this.hosts = hosts;
        last = first;
    }

    /** What a host is opened with. A definition that names its edition stays as it is. */
    Network inForce(Network next) {
        if (next.edition() != null) {
            return next;
        }
        if (hosts.stream().noneMatch(Host::hasRun)) {
            last = next;
        } else if (!next.meansTheSameAs(last)) {
            long clock =
                    hosts.stream().mapToLong(Host::clock).reduce(last.since().clock(), Math::max);
            last = next.after(last, Edition.stampAfter(clock), false);
        }
        return last;
    }
}
