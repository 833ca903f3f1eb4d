package org.crosswalk.lab.simulation.second;

import java.util.List;
import org.crosswalk.lab.simulation.check.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Has reads judged by some checkers. A wrong one at a peer that an unnoticed old copy has misled is reported under this name, and
 * only at the next quiet phase, so that it does not hide a lost edit or wrong final tables.
 */
final class OldCopiesMisleadNobody implements SightChecker {
    private final List<SightChecker> ofReads;
    private @Nullable Violation first;

    OldCopiesMisleadNobody(List<SightChecker> ofReads) {
        this.ofReads = ofReads;
    }

    @Override
    public void sighted(Sight sight) {
        try {
            ofReads.forEach(checker -> checker.sighted(sight));
        } catch (Violation violation) {
            if (!sight.isMisled()) {
                throw violation;
            }
            first = first == null ? new Violation(this, String.valueOf(violation.getMessage())) : first;
        }
    }

    @Override
    public void settled(long workMs) {
        if (first != null) {
            throw first;
        }
    }
}
