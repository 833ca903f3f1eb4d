package org.crosswalk.lab.simulation;

import com.google.common.base.Throwables;
import java.util.concurrent.Executors;

/** Puts the tests of other packages under a {@link WorkLimit}. */
public final class LimitedWork {
    private LimitedWork() {}

    /** Whether the work ends within what a drawn case may take. Any other failure is thrown. */
    public static boolean ends(Runnable work) {
        try {
            WorkLimit.USUAL.run(Executors.callable(work));
            return true;
        } catch (IllegalStateException e) {
            if (Throwables.getRootCause(e) instanceof WorkLimit.Exceeded) {
                return false;
            }
            throw e;
        }
    }
}
