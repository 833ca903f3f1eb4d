package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.value.Tau;

/**
 * This peer's answers to messages that have been stuck. Their origin should pass them on, but may be away, and then this peer does. That
 * costs a section for each message and each follower, so it waits while the origin's page shows that its writer is at work.
 */
final class LateAnswers {
    private static final long PATIENCE_MS = 2_000;

    /** A page may get here by one way while the answers' way back is cut. */
    private static final int MOST_LOOKS = 4;

    /** Answers that are due close together are spread in one turn. */
    private static final long GATHER_MS = 100;

    private record Answer(Tau wave, byte[] notices, long pageVersion, int looks) {}

    private final Pages pages;
    private final Postponed<Long> tokens = new Postponed<>();

    /** The latest answer to each message. */
    private final Map<Long, Answer> byToken = new HashMap<>();

    LateAnswers(Pages pages) {
        this.pages = pages;
    }

    boolean isEmpty() {
        return tokens.isEmpty();
    }

    void add(Tau wave, long token, byte[] notices, long nowMs) {
        lookLater(wave, token, notices, byToken.get(token) instanceof Answer earlier ? earlier.looks : 1, nowMs);
    }

    private void lookLater(Tau wave, long token, byte[] notices, int looks, long nowMs) {
        tokens.add(token, nowMs);
        byToken.put(token, new Answer(wave, notices, pages.version(wave.origin()), looks));
    }

    /** Returns when to look again. */
    long spread(long nowMs) {
        long waitMs = Math.max(PATIENCE_MS, 2 * pages.refinements.patienceMs());
        long dueMs = tokens.takeDue(nowMs, waitMs, token -> look(token, nowMs));
        return tokens.isEmpty() ? dueMs : dueMs + GATHER_MS;
    }

    private void look(long token, long nowMs) {
        Answer answer = Objects.requireNonNull(byToken.remove(token));
        if (answer.looks == MOST_LOOKS || answer.pageVersion == pages.version(answer.wave.origin())) {
            pages.refinements.add(answer.wave, token, answer.notices, nowMs);
        } else if (pages.isStuck(answer.wave)) {
            lookLater(answer.wave, token, answer.notices, answer.looks + 1, nowMs);
        }
    }
}
