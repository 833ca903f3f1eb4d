package org.crosswalk.host.driver;

import java.util.concurrent.atomic.LongAdder;

/** What a peer has done since its process started. */
public final class Meters {
    /** How often something happened, and how long it took in all. */
    public static final class Timer {
        public final LongAdder count = new LongAdder();
        public final LongAdder totalNs = new LongAdder();

        public void addSince(long startNs) {
            count.increment();
            totalNs.add(System.nanoTime() - startNs);
        }
    }

    public final Timer turns = new Timer();
    public final Timer syncs = new Timer();
    public final Timer commits = new Timer();
    public final Timer queries = new Timer();
    public final LongAdder committedEdits = new LongAdder();
    public final LongAdder changedRows = new LongAdder();
    public final LongAdder framesIn = new LongAdder();
    public final LongAdder framesOut = new LongAdder();
    public final LongAdder bytesIn = new LongAdder();
    public final LongAdder bytesOut = new LongAdder();
    public final LongAdder failures = new LongAdder();
}
