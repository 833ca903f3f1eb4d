package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** Something that happens to the consortium while the live load runs. */
sealed interface Trouble permits Outage, Freeze, Mishaps, DiskLoss, LaptopReturn, Resolution {
    /** What a trouble can work with. It adds to {@code down} the campuses that it puts out of reach for the whole run. */
    record Stage(
            Site site,
            Registers registers,
            Peers peers,
            Sender sender,
            BitSet closed,
            BitSet down,
            RandomGenerator random,
            Report report) {}

    /** Comes before the first live edit. Only this step may change the model. */
    void prepare() throws IOException, InterruptedException;

    /** Comes at the start of each second of the load, and must not take long. */
    void at(int second) throws IOException;

    /** Whether the load is to go on past its time, since some of the trouble has yet to begin. */
    default boolean needsMoreLoad() {
        return false;
    }

    /** Whether it has work under way that the run should wait for. */
    boolean busy();

    /** Comes after the clocks have stopped. It reports, and leaves the network whole. */
    void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException;
}
