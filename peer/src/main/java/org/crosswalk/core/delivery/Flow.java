package org.crosswalk.core.delivery;

/**
 * Counts the bytes of the frames that a neighbour's engine has yet to read. Each frame says how many have been sent so far, and echoes the
 * other end's count. What can be of any length and can wait, like the notices of a long outage, is sent only while there is room. So it
 * piles up neither in this peer's socket nor in the neighbour's heap.
 */
final class Flow {
    static final int MOST_UNREAD_BYTES = 1 << 20;

    private long sent;
    private long read;
    private long heard;
    private long echoed;

    /** Frames from before a hello may never be read, and the other end may count anew. */
    void restart() {
        read = sent;
        heard = 0;
        echoed = 0;
    }

    /** Returns the count for a frame with so many bytes of sections. */
    long send(int bytes) {
        sent += bytes;
        return sent;
    }

    /** Returns the echo for a frame that leaves. */
    long echo() {
        echoed = heard;
        return echoed;
    }

    void heard(long count, long echo) {
        heard = count;
        read = Math.clamp(echo, read, sent);
    }

    boolean owesEcho() {
        return heard - echoed >= MOST_UNREAD_BYTES / 4;
    }

    /** How many more bytes may be sent. It may be negative. */
    long room() {
        return MOST_UNREAD_BYTES - (sent - read);
    }
}
