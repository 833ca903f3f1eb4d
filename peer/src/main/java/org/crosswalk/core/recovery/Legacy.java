package org.crosswalk.core.recovery;

import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.core.replay.Change;

/** What a recovery gets from the data of an earlier release. */
public interface Legacy {
    Legacy NONE = new Legacy() {};

    /** Whether this peer has lost neither its log nor what it keeps for others. It then does without its laptops, and meets none. */
    default boolean isWholeStore() {
        return false;
    }

    default boolean hasPicture() {
        return false;
    }

    /** Adds to the log what the earlier release had logged, once the neighbours have given back what they kept. */
    default void completeLog() {}

    /** Page by page, what counts as said by the earlier lives of this peer's laptops. An empty page is the last. */
    default Supplier<List<Change>> standIns() {
        return List::of;
    }
}
