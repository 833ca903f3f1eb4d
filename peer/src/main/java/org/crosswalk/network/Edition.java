package org.crosswalk.network;

import org.crosswalk.value.Tau;

/**
 * How a definition follows another. It is an empty transaction of the whole network: those with later stamps run under it.
 *
 * @param keepsRows whether what came by the mappings and peers that it removes stays
 */
public record Edition(Tau stamp, Network earlier, boolean keepsRows) {}
