package org.crosswalk.lab.sim;

import java.util.random.RandomGenerator;
import org.crosswalk.core.storage.Limits;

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
        return drawn(random, 1);
    }

    /** The same, with slices that are so many times as large. */
    public static Timing drawn(RandomGenerator random, int sliceScale) {
        return new Timing(
                1 << random.nextInt(5),
                1 << random.nextInt(7),
                1 << random.nextInt(9),
                1 << random.nextInt(11),
                8_000,
                random.nextBoolean() ? Limits.USUAL : tiny(random, sliceScale));
    }

    /** Fast enough to keep up with a steady load, and to converge in the promised time. The pieces are small all the same. */
    public static Timing brisk(RandomGenerator random) {
        skip(random, 4);
        Limits small = new Limits(400 << random.nextInt(3), 8_192 << random.nextInt(4), Limits.USUAL.rowsPerSlice());
        return new Timing(
                1 << random.nextInt(4),
                1 << random.nextInt(5),
                1 << random.nextInt(6),
                1 << random.nextInt(10),
                8_000,
                random.nextBoolean() ? Limits.USUAL : small);
    }

    private static Limits tiny(RandomGenerator random, int sliceScale) {
        int rows = 1 << random.nextInt(4);
        Limits tiny = new Limits(1 << random.nextInt(8), 1 << random.nextInt(16), sliceScale * Math.max(1, rows / 2));
        skip(random, 3);
        return tiny;
    }

    /** The seeds of the kept cases count on this draw. */
    private static void skip(RandomGenerator random, int bound) {
        random.nextInt(bound);
    }
}
