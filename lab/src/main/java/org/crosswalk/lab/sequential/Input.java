package org.crosswalk.lab.sequential;

import org.crosswalk.core.meaning.Claim;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * One thing that an item is told.
 *
 * @param source the statement that it starts, changes or ends
 * @param match of a counted claim: who says it. The receiver counts these, and the item hears only of the first and last few
 * @param isFromAbroad whether another peer has sent it
 */
public record Input(
        Item item,
        Tau tau,
        long source,
        int kind,
        Claim body,
        @Nullable Object match,
        boolean isFromAbroad) {
    public boolean isCounted() {
        return match != null;
    }
}
