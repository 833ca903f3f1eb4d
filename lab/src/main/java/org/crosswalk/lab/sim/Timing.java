package org.crosswalk.lab.sim;

import java.util.random.RandomGenerator;
import org.crosswalk.completion.Limits;

/**
 * The longest that each kind of delay may last. Each actual delay is drawn anew.
 *
 * @param turnMs from an input to the turn that takes it, during which further inputs pile up
 * @param syncMs one sync
 * @param frameMs the way of one frame; each direction of each connection draws a limit of its own below this
 * @param dialMs until two neighbours that could talk have a connection
 * @param giveUpMs until a connection that has gone silent is closed
 * @param limits how the engines cut up their work
 */
public record Timing(int turnMs, int syncMs, int frameMs, int dialMs, int giveUpMs, Limits limits) {
    public static final Timing USUAL = new Timing(2, 10, 40, 500, 8_000, Limits.USUAL);

    /** Disks and networks from instant to sluggish, so that either may overtake the other. */
    public static Timing drawn(RandomGenerator random) {
        return drawn(random, 0, 1);
    }

    /** The same, where every peer still hears of an outage that leaves this many claims open, and slices are so many times as large. */
    public static Timing drawn(RandomGenerator random, int fewClaims, int sliceScale) {
        return new Timing(
                1 << random.nextInt(5),
                1 << random.nextInt(7),
                1 << random.nextInt(9),
                1 << random.nextInt(11),
                8_000,
                random.nextBoolean() ? Limits.USUAL : tiny(random, fewClaims, sliceScale));
    }

    /** Fast enough to keep up with a steady load, and to converge in the promised time. The pieces are small all the same. */
    public static Timing brisk(RandomGenerator random) {
        Limits small = new Limits(
                4 << random.nextInt(4), 400 << random.nextInt(3), 8_192 << random.nextInt(4), Limits.USUAL.fewClaims());
        return new Timing(
                1 << random.nextInt(4),
                1 << random.nextInt(5),
                1 << random.nextInt(6),
                1 << random.nextInt(10),
                8_000,
                random.nextBoolean() ? Limits.USUAL : small);
    }

    private static Limits tiny(RandomGenerator random, int fewClaims, int sliceScale) {
        int rows = 1 << random.nextInt(4);
        return new Limits(
                rows,
                1 << random.nextInt(8),
                1 << random.nextInt(16),
                fewClaims + random.nextInt(3),
                sliceScale * Math.max(1, rows / 2),
                Math.max(2, rows / 2));
    }
}
