package org.crosswalk.host.rocks;

/** The two ways to make all earlier writes of a store durable. Any thread may call them, also while another writes. */
public interface Syncs {
    /** For what nobody else has yet. A store that has lost any of it is refused, however much of its log is gone. */
    void sync();

    /**
     * For what the neighbours can say again, at half the cost. Damage to it is mended from a second copy. If a power cut is followed by
     * damage to both, the store opens as an older copy, which the neighbours notice.
     */
    default void syncRelayed() {
        sync();
    }
}
