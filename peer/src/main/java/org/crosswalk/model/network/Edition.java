package org.crosswalk.model.network;

import org.crosswalk.model.value.Tau;

/**
 * How a definition follows another. It is an empty transaction of the whole network: those with later stamps run under it.
 *
 * @param keepsRows whether what came by the mappings and peers that it removes stays
 */
public record Edition(Tau stamp, Network earlier, boolean keepsRows) {
    /** The stamp of a new edition, which is after this clock. */
    public static Tau newStampAfter(long clock) {
        Tau stamp = Tau.stamp(clock + 1, Tau.EDITIONS);
        while (!isLoggedWhenTaken(stamp)) {
            stamp = Tau.stamp(stamp.clock() + 1, Tau.EDITIONS);
        }
        return stamp;
    }

    /** Whether each peer that takes this edition logs that. Those of format 14 and earlier were not logged, and never have such a stamp. */
    public static boolean isLoggedWhenTaken(Tau stamp) {
        return stamp.endsAMillisecond();
    }

    /** The first moment after a clock at which a mapping can begin or end. */
    public static Tau stampAfter(long clock) {
        Tau stamp = Tau.stamp(clock + 1, Tau.EDITIONS);
        return stamp.endsAMillisecond() ? stampAfter(clock + 1) : stamp;
    }
}
