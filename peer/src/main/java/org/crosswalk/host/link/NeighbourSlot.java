package org.crosswalk.host.link;

import java.util.concurrent.ThreadLocalRandom;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/** One neighbour's place among the links: its connection, and when to dial it. Times are in ticks of {@link Links}. */
final class NeighbourSlot {
    final String name;
    final Peer.@Nullable Address address;

    /** Both ends may dial at once. The end with the smaller name chooses which connection stays. */
    final boolean weChoose;

    @Nullable
    Connection connection;

    /** The last problem that was logged, so that one that lasts is logged once. */
    String problem = "";

    private final int longestPause;
    private boolean dialling;
    private int pause;
    private long dialAt;

    NeighbourSlot(Peer self, Peer neighbour) {
        name = neighbour.name();
        address = neighbour.link();
        weChoose = self.name().compareTo(name) < 0;
        // A peer that starts or comes online dials out itself, so of two that can dial, one need only try now and then.
        longestPause = weChoose || self.link() == null ? 2 : 6;
    }

    boolean isDue(long tick) {
        return address != null && connection == null && !dialling && tick >= dialAt;
    }

    void dialStarted() {
        dialling = true;
    }

    /** The attempt failed, or the connection that it made has closed. */
    void dialEnded(long tick) {
        dialling = false;
        pause = Math.min(longestPause, pause + 1);
        dialAt = tick + pause - ThreadLocalRandom.current().nextInt(2);
    }

    void dialAtOnce() {
        pause = 0;
        dialAt = 0;
    }
}
