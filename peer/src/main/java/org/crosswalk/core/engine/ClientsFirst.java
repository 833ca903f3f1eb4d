package org.crosswalk.core.engine;

/** Gives waiting clients a short turn of their own, ahead of a long one. The frames of that turn seem to have come a moment later. */
final class ClientsFirst {
    /** About twenty changes. */
    private static final int BYTES_OF_A_LONG_TURN = 8 << 10;

    /** Time-outs are judged in each turn, so frames that may have waited for long are never put off. */
    private static final long LONGEST_WAIT_MS = 500;

    private long waitingBytes;
    private long lastTurnMs;
    private boolean wasForClients;

    void received(int bytes) {
        waitingBytes += bytes;
    }

    /** Ask at the start of each turn. It is never so twice in a row. */
    boolean isForClients(long nowMs, boolean doClientsWait, boolean hasWorkLeft) {
        wasForClients = !wasForClients
                && doClientsWait
                && (hasWorkLeft || waitingBytes > BYTES_OF_A_LONG_TURN)
                && nowMs - lastTurnMs < LONGEST_WAIT_MS;
        waitingBytes = wasForClients ? waitingBytes : 0;
        lastTurnMs = nowMs;
        return wasForClients;
    }
}
