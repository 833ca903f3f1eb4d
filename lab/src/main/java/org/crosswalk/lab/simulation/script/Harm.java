package org.crosswalk.lab.simulation.script;

import java.util.Arrays;
import java.util.List;

/** The kinds of fault. */
public enum Harm {
    OFFLINE(Feature.OFFLINE),
    CUT(Feature.CUTS),
    CUT_ONE_WAY(Feature.CUTS),
    FLAP(Feature.CUTS),
    HANG_UP(Feature.CUTS),
    PAUSE(Feature.PAUSES),
    /** The peer goes on working, but all that it does comes seconds late. */
    LAG(Feature.PAUSES),
    KILL(Feature.CRASHES),
    CUT_POWER(Feature.CRASHES),
    WIPE(Feature.WIPES),
    /** Puts back the disk as it was at an earlier quiet phase. */
    RESTORE(Feature.RESTORES),
    /** A few more writes fit, and then all fail. */
    FILL_DISK(Feature.FULL_DISKS),
    /** Restarts a peer with a definition that differs, and means the same. The others follow before the quiet phase. */
    REDEFINE(Feature.REDEFINITIONS),
    /** Both peers lose their disks, whatever others are lost, if every transaction is still on some disk then. */
    WIPE_BOTH(Feature.SEVERAL_DISKS),
    /** The same, and each is restored from a backup. */
    RESTORE_BOTH(Feature.SEVERAL_DISKS);

    private final Feature feature;

    Harm(Feature feature) {
        this.feature = feature;
    }

    static List<Harm> allowedBy(Dice dice) {
        return Arrays.stream(values()).filter(harm -> dice.has(harm.feature)).toList();
    }

    Feature feature() {
        return feature;
    }
}
