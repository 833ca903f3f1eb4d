package org.crosswalk.plan;

import java.util.Map;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * On what terms a change of a row somewhere in the network can affect a table of this peer.
 *
 * @param constants what the row must have in these columns
 * @param subject if not null, a scout must have come for the row's subject
 */
public record Way(
        Relation target,
        Map<Integer, Value> constants,
        @Nullable Subject subject,
        Manner manner) {
    /** How the row has its effect. A later manner is waited for in fewer cases. */
    public enum Manner {
        /** What comes is about the row itself. */
        DIRECT,
        /** It lets another routing row through, which its own transaction may have brought. */
        LETS_THROUGH,
        /** It affects only rows that it is not about, such as the other exams of its course. */
        SPILLS
    }

    public boolean isIndirect() {
        return manner != Manner.DIRECT;
    }

    /** Any change will do. */
    Way open() {
        return new Way(target, Map.of(), null, manner);
    }

    Way to(Relation other) {
        return new Way(other, constants, subject, manner);
    }

    Way indirect(Manner how) {
        return new Way(target, Map.of(), null, how);
    }

    Way about(Subject whom) {
        return new Way(target, Map.of(), whom, Manner.DIRECT);
    }

    Way having(Map<Integer, Value> values) {
        return new Way(target, Map.copyOf(values), null, manner);
    }

    /** Whether this way is open whenever the other is. */
    boolean covers(Way other) {
        return target == other.target
                && manner.compareTo(other.manner) <= 0
                && (subject == null || subject.equals(other.subject))
                && other.constants.entrySet().containsAll(constants.entrySet());
    }
}
