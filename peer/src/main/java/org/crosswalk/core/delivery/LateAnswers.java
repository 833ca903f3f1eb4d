package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.Deque;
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

    private record Answer(Tau wave, long token, byte[] notices) {}

    private record Look(Answer answer, long dueMs, long pageVersion, int number) {}

    private final Pages pages;
    private final Deque<Look> looks = new ArrayDeque<>();

    LateAnswers(Pages pages) {
        this.pages = pages;
    }

    boolean isEmpty() {
        return looks.isEmpty();
    }

    void add(Tau wave, long token, byte[] notices, long nowMs) {
        lookLater(new Answer(wave, token, notices), 1, nowMs);
    }

    private void lookLater(Answer answer, int number, long nowMs) {
        looks.add(new Look(answer, nowMs + PATIENCE_MS, pages.version(answer.wave.origin()), number));
    }

    /** Returns when to look again. */
    long spread(long nowMs) {
        while (!looks.isEmpty() && looks.getFirst().dueMs <= nowMs) {
            Look look = looks.removeFirst();
            Answer answer = look.answer;
            if (look.number == MOST_LOOKS || look.pageVersion == pages.version(answer.wave.origin())) {
                pages.refine(answer.wave, answer.token, answer.notices);
            } else if (pages.isStuck(answer.wave)) {
                lookLater(answer, look.number + 1, nowMs);
            }
        }
        return looks.isEmpty() ? Long.MAX_VALUE : looks.getFirst().dueMs + GATHER_MS;
    }
}
