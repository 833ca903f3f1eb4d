package org.crosswalk.lab.simulation;

/** Puts the tests of other packages under a {@link WorkLimit}. */
public final class LimitedWork {
    private LimitedWork() {}

    /** How often the engines' loops go round for the work. */
    public static long iterations(Runnable work) {
        return WorkLimit.AMPLE.run(() -> {
            work.run();
            return WorkLimit.AMPLE.used();
        });
    }

    /** Within {@link #iterations}, how many there have been so far. */
    public static long used() {
        return WorkLimit.AMPLE.used();
    }

    /** Whether the work ends within what a drawn case may take. Any other failure is thrown. */
    public static boolean ends(Runnable work) {
        return WorkLimit.USUAL.allows(work);
    }
}
