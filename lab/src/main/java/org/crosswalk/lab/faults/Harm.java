package org.crosswalk.lab.faults;

import java.util.List;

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
    WIPE_OFFLINE,
    /** It is cut off from the campus two further on, which is one leg of the diamond that it relays. */
    LEG,
    /** It goes back to a backup that it made a while before. */
    RESTORE;

    /** Those of the plain ring. */
    static final List<Harm> PLAIN = List.of(KILL, FREEZE, ISOLATE, MUTE, SPLIT, WIPE, WIPE_OFFLINE);

    boolean takesTheDisk() {
        return this == WIPE || this == WIPE_OFFLINE || this == RESTORE;
    }
}
