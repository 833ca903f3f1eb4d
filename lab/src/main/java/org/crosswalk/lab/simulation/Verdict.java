package org.crosswalk.lab.simulation;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.lab.simulation.check.Undecided;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.lab.simulation.script.Case;
import org.jspecify.annotations.Nullable;

/**
 * How one run ended.
 *
 * @param played the case as far as it was played, with the edits that were drawn; it replays exactly
 * @param failure what was wrong, if anything
 * @param tally what the run got to test, for telling a strong run from an idle one
 */
record Verdict(
        Case played, List<Attempt> attempts, @Nullable Throwable failure, Map<String, Long> tally) {
    /** Why the case is neither a pass nor a failure; empty if it is one of them. */
    Optional<String> undecided() {
        // Within a turn, the cluster wraps what a checker throws.
        return Optional.ofNullable(failure)
                .map(Throwables::getRootCause)
                .filter(Undecided.class::isInstance)
                .map(Throwable::getMessage);
    }

    /** Whether the engines did more work than is allowed, with nothing wrong until then. */
    boolean isSlow() {
        return failure instanceof WorkLimit.Exceeded;
    }

    /** The checker that objected, or where the engine threw. Shrinking keeps to one kind. Empty if nothing failed. */
    String kind() {
        if (failure == null || undecided().isPresent()) {
            return "";
        } else if (failure instanceof Violation violation) {
            return violation.checker();
        } else if (isSlow()) {
            return "TooSlow";
        }
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        return cause.getClass().getSimpleName() + " in "
                + Violation.frames(failure).findFirst().orElse("the JDK");
    }

    String describe() {
        StringBuilder text = new StringBuilder(played.toString());
        text.append("answers: ")
                .append(attempts.stream()
                        .map(attempt -> attempt.transaction().orElse(attempt.isAnswered() ? "refused" : "none"))
                        .toList());
        if (failure != null && !kind().isEmpty()) {
            text.append('\n').append(kind()).append(": ").append(Objects.toString(failure.getMessage(), ""));
            if (!(failure instanceof Violation)) {
                Violation.frames(failure)
                        .limit(8)
                        .forEach(frame -> text.append("\n  at ").append(frame));
            }
        }
        return text.toString();
    }
}
