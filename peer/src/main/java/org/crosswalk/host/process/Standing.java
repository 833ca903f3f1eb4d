package org.crosswalk.host.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives a peer of a crowd a claim to the cores that grows with its use of them. Linux shares them equally among sessions, so
 * the busiest peers, through which most transactions go, would be the first to fall behind. A session may set its own niceness.
 */
final class Standing {
    private static final Path SESSION = Path.of("/proc/self/autogroup");
    private static final int NICEST = 15;

    /** Half the use gives a third of the claim. */
    private static final int NICENESS_FOR_HALF = 5;

    /** A peer that uses this part of a core is not nice at all. Its compiler and its compactions take their part of that claim. */
    private static final double BUSIEST = 0.7;

    private static final String EXPECTED = "crosswalk.expectedPercentOfACore";

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Path session;
    private final double expected;
    private double busy;
    private long lastUsedNs = Long.MAX_VALUE;
    private int niceness;

    Standing(Path session, double expected) {
        this.expected = expected;
        this.session = session;
    }

    /** Only for a peer that has a session of its own. */
    Standing() {
        this(SESSION, Integer.getInteger(EXPECTED, 0) / 100.0);
    }

    /**
     * The option for a peer that will probably use so much of a core at a peak, and keeps that claim at rest. When a peak comes at once, all
     * peers want more than they get, and so their use does not tell them apart.
     */
    static String expecting(double cores) {
        return "-D" + EXPECTED + "=" + Math.round(100 * cores);
    }

    void adjust() {
        adjust(system.getProcessCpuTime());
    }

    /** To be called once a second, with the processor time so far. */
    void adjust(long usedNs) {
        double lately = Math.clamp((usedNs - lastUsedNs) / 1e9, 0, 1);
        lastUsedNs = usedNs;
        busy += (lately - busy) / (lately > busy ? 2 : 6);
        double claim = Math.max(busy, expected);
        int wanted = Math.clamp(Math.round(NICENESS_FOR_HALF * Math.log(BUSIEST / claim) / Math.log(2)), 0, NICEST);
        if (Math.abs(wanted - niceness) > 1) {
            set(wanted);
        }
    }

    void set(int wanted) {
        try {
            Files.writeString(session, Integer.toString(wanted));
            niceness = wanted;
        } catch (IOException _) {
            // Linux takes only ten changes a second on a machine, and other systems none.
        }
    }
}
