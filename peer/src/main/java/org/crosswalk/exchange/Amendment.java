package org.crosswalk.exchange;

import org.jspecify.annotations.Nullable;

/** A token is to stop at another time than was said, or is to be made. It has been wrong from {@code time} on. */
record Amendment(Time time, long token, @Nullable Pass made, Time stop, Time stated) {
    /** A later stop is only a guess, since what comes of the pass meanwhile is not there yet. */
    Amendment upTo(Time now) {
        return now.isBefore(stop) && made != null ? new Amendment(time, token, made, Time.NEVER, stated) : this;
    }
}
