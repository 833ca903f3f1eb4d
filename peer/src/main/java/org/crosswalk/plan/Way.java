package org.crosswalk.plan;

import java.util.Map;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * On what terms a change of a row somewhere in the network can affect a table of this peer.
 *
 * @param constants what the row must have in these columns
 * @param subject if not null, a scout must have come for the row's subject
 * @param isIndirect whether it affects only rows that it is not about, such as the other exams of its course
 */
public record Way(
        Relation target,
        Map<Integer, Value> constants,
        @Nullable Subject subject,
        boolean isIndirect) {
    /** Any change will do. */
    Way open() {
        return new Way(target, Map.of(), null, isIndirect);
    }

    Way indirect() {
        return new Way(target, Map.of(), null, true);
    }

    Way about(Subject whom) {
        return new Way(target, Map.of(), whom, false);
    }

    Way having(Map<Integer, Value> values) {
        return new Way(target, Map.copyOf(values), null, isIndirect);
    }

    /** Whether this way is open whenever the other is. */
    boolean covers(Way other) {
        return target == other.target
                && (!isIndirect || other.isIndirect)
                && (subject == null || subject.equals(other.subject))
                && other.constants.entrySet().containsAll(constants.entrySet());
    }
}
