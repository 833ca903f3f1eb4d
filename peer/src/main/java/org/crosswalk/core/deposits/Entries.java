package org.crosswalk.core.deposits;

import java.util.function.BiPredicate;
import org.crosswalk.model.value.Tau;

/** One origin's encrypted transactions, in the order of their stamps. */
interface Entries {
    Tau last();

    /** Visits those after this stamp, while the visitor returns true. */
    void scan(Tau after, BiPredicate<Tau, byte[]> visitor);
}
