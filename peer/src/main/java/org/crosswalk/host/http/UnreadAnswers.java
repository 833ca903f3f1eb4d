package org.crosswalk.host.http;

/** The memory of the large answers to reads that clients have yet to take. It belongs to the event loop. */
final class UnreadAnswers {
    private static final long MAX_BYTES = 256 << 20;

    /** Large answers that have used up the budget must not keep back the small ones. */
    private static final int UNCOUNTED_BYTES = 256 << 10;

    private long bytes;

    /** Counts an answer until its release, or says that there is no room for it. */
    boolean admit(int size) {
        if (bytes + counted(size) > MAX_BYTES) {
            return false;
        }
        bytes += counted(size);
        return true;
    }

    void release(int size) {
        bytes -= counted(size);
    }

    private static int counted(int size) {
        return size > UNCOUNTED_BYTES ? size : 0;
    }
}
