package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * The end of an origin's log as a recovery has found it. A transaction between the two bounds that is not listed is lost.
 *
 * @param life the number of that recovery
 * @param clocks in order, of all its transactions after the first bound and up to the second
 */
@SuppressWarnings("ArrayRecordComponent")
record LogEnd(int origin, long life, long after, long upTo, long[] clocks) {
    static LogEnd read(Decoder in) {
        LogEnd end = new LogEnd(in.fixed32(), in.number(), in.number(), in.number(), new long[in.count()]);
        checkArgument(end.after >= 0 && end.after <= end.upTo);
        for (int i = 0; i < end.clocks.length; i++) {
            end.clocks[i] = (i == 0 ? end.after : end.clocks[i - 1]) + in.number();
        }
        return end;
    }

    Encoder write(Encoder out) {
        out.fixed32(origin).number(life).number(after).number(upTo).number(clocks.length);
        for (int i = 0; i < clocks.length; i++) {
            out.number(clocks[i] - (i == 0 ? after : clocks[i - 1]));
        }
        return out;
    }

    boolean hasLost(long clock) {
        return clock > after && clock <= upTo && Arrays.binarySearch(clocks, clock) < 0;
    }
}
