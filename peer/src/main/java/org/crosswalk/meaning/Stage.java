package org.crosswalk.meaning;

/** When a rule looks at its rows. Most look once a hop, so they never see ids that are half settled. */
public enum Stage {
    NAMING(-1),
    PLACING(Tau.ROUNDS_PER_HOP - 2),
    /** Mappings within this peer. */
    WITHIN(Tau.ROUNDS_PER_HOP - 1),
    /** Mappings to other peers. */
    ONWARD(Tau.ROUNDS_PER_HOP - 1);

    /** The round of each hop in which it looks, or -1 for every round. */
    private final int round;

    Stage(int round) {
        this.round = round;
    }

    /** The first look at or after this tau. What the rule gives arrives one round later. */
    public long lookAt(long tau) {
        return round < 0 ? tau : tau + Math.floorMod(round - tau, Tau.ROUNDS_PER_HOP);
    }

    public long lookBefore(long tau) {
        return lookAt(tau) - (round < 0 ? 1 : Tau.ROUNDS_PER_HOP);
    }
}
