package org.crosswalk.lab.simulation.second;

import java.util.List;
import org.crosswalk.lab.simulation.check.Checker;

/** A checker that a {@link Lookout} tells what it sees. */
interface SightChecker extends Checker {
    static List<SightChecker> all(ReferenceScene scene) {
        return List.of(
                new ShownTransactionsStay(scene),
                new ReadsAreExact(scene),
                new ReadsKeepToTheLimit(scene),
                new NothingIsOvertaken(scene));
    }

    /** A peer has taken a step, or has become exact. */
    void sighted(Sight sight);
}
