package org.crosswalk.host.process;

/** Whether a peer's one thread is near its limit. All who send through such a peer wait for it, so it goes before the rest of a crowd. */
final class EngineLoad {
    /** On a full machine a thread queues about as long as it runs, so one that runs for this part of the time has next to no rest. */
    private static final double STRAINED = 0.4;

    /** So that one large transaction is no strain. */
    private static final double MEMORY_NS = 5e9;

    private long lastAtNs;
    private long lastUsedNs = Long.MAX_VALUE;
    private volatile double lately;

    /** To be called about once a second, with the thread's processor time so far. That begins anew with a new thread. */
    void look(long nowNs, long usedNs) {
        if (usedNs >= lastUsedNs && nowNs != lastAtNs) {
            double passedNs = (double) (nowNs - lastAtNs);
            lately += ((double) (usedNs - lastUsedNs) / passedNs - lately) * (1 - Math.exp(-passedNs / MEMORY_NS));
        }
        lastUsedNs = usedNs;
        lastAtNs = nowNs;
    }

    /** How much of a core the thread has used lately. */
    double cores() {
        return lately;
    }

    boolean isStrained() {
        return lately >= STRAINED;
    }
}
