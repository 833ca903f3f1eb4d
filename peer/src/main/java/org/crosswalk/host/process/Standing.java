package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives a peer of a crowd a share of the cores in proportion to the time that its turns take. Linux shares them equally among sessions, so
 * the busiest peers, through which most transactions go, would be the first to fall behind. A session may set its own niceness.
 */
final class Standing {
    private static final Path SESSION = Path.of("/proc/self/autogroup");
    private static final int NICEST = 9;
    private static final int NICENESS_THAT_HALVES = 3;

    /** A peer whose turns take this part of the time is not nice at all. */
    private static final double BUSIEST = 0.4;

    private final Path session;
    private double busy;
    private long lastTurnsNs;
    private int niceness = -1;

    Standing(Path session) {
        this.session = session;
    }

    /** Only for a peer that has a session of its own. */
    Standing() {
        this(SESSION);
    }

    /** To be called once a second, with the time that all turns have taken. */
    void adjust(long turnsNs) {
        double lately = Math.clamp((turnsNs - lastTurnsNs) / 1e9, 0, 1);
        lastTurnsNs = turnsNs;
        busy += (lately - busy) / (lately > busy ? 2 : 8);
        int wanted = Math.clamp(Math.round(NICENESS_THAT_HALVES * Math.log(BUSIEST / busy) / Math.log(2)), 0, NICEST);
        if (Math.abs(wanted - niceness) > 1) {
            try {
                Files.writeString(session, Integer.toString(wanted));
                niceness = wanted;
            } catch (IOException _) {
                // Linux takes only ten changes a second on a machine, and other systems none.
            }
        }
    }
}
