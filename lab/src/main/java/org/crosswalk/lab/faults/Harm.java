package org.crosswalk.lab.faults;

/** What is done to a peer. */
enum Harm {
    KILL,
    FREEZE,
    /** All its lines are cut, both ways. */
    ISOLATE,
    /** One neighbour no longer hears it. */
    MUTE,
    /** It and the next campus are cut off from the rest, but not from each other. */
    SPLIT,
    /** It loses its disk while it is connected. */
    WIPE,
    /** It loses its disk after working offline, so some entries go with it. */
    WIPE_OFFLINE
}
