package org.crosswalk.lab.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Peer;

/** The transactions that await an answer in virtual time. Each is sent again, under its id, until it has one. */
final class OpenRequests {
    private static final int RETRY_MS = 200;

    private final Cluster cluster;
    private final Multiset<Host> asked = HashMultiset.create();

    OpenRequests(Cluster cluster) {
        this.cluster = cluster;
    }

    boolean isEmpty() {
        return asked.isEmpty();
    }

    boolean hasAnyFor(Host host) {
        return asked.contains(host);
    }

    void send(Host host, String id, Function<Peer, List<Edit>> edits, Consumer<Outcome> client) {
        asked.add(host);
        offer(host, id, edits, client);
    }

    private void offer(Host host, String id, Function<Peer, List<Edit>> edits, Consumer<Outcome> client) {
        Runnable again = () -> offer(host, id, edits, client);
        if (!host.isUp()) {
            cluster.after(RETRY_MS, again);
            return;
        }
        cluster.submit(host.name(), id, edits.apply(host.tables().peer()), answer -> {
            if (answer instanceof Outcome.Unavailable) {
                cluster.after(RETRY_MS, again);
            } else {
                asked.remove(host);
                client.accept(answer);
            }
        });
    }
}
