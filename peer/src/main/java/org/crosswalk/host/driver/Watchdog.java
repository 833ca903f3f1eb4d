package org.crosswalk.host.driver;

/**
 * Notices a turn that gets nowhere, as in a deadlock, an endless loop, or a sync that does not return. It counts looks and reads no
 * clock, so a machine that has slept has not been stuck.
 */
final class Watchdog {
    /** They come a second apart. */
    static final int PATIENT_LOOKS = 60;

    private long progress;
    private long looksInVain;

    /** {@code now} counts the turns and the writes to the store so far. */
    synchronized void look(boolean isInATurn, long now) {
        looksInVain = isInATurn && now == progress ? looksInVain + 1 : 0;
        progress = now;
    }

    synchronized boolean isStuck() {
        return looksInVain >= PATIENT_LOOKS;
    }
}
