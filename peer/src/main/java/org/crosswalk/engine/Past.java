package org.crosswalk.engine;

import org.crosswalk.network.FirstDefaults;
import org.crosswalk.recovery.FormerNeighbours;

/** What a peer needs to know of the definitions before today's, even on an empty disk. */
public record Past(FormerNeighbours neighbours, FirstDefaults defaults) {
    public static final Past NONE = new Past(FormerNeighbours.NONE, FirstDefaults.NONE);
}
