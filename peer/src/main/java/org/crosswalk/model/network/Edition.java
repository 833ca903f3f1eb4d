package org.crosswalk.model.network;

import org.crosswalk.model.value.Tau;

/**
 * How a definition follows another. It is an empty transaction of the whole network: those with later stamps run under it.
 *
 * @param keepsRows whether what came by the mappings and peers that it removes stays
 */
public record Edition(Tau stamp, Network earlier, boolean keepsRows) {
    /** The first stamp after a clock that an edition can have. */
    public static Tau stampAfter(long clock) {
        Tau stamp = Tau.stamp(clock + 1, Tau.EDITIONS);
        return stamp.isRepair() ? stampAfter(clock + 1) : stamp;
    }
}
