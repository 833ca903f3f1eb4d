package org.crosswalk.core.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.crosswalk.core.boundary.Coroutine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.request.IdMaker;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The own transactions that are still to be answered. Large ones run one at a time, and small ones pass them. */
final class Submissions {
    private static final int EDITS_PER_TURN = 1_000;

    /** A large one that others keep outdating is then done in one turn. */
    private static final int MOST_TRIES = 4;

    /** Once a large one has been overtaken: for how many rows its stamp is drawn a millisecond ahead. */
    private static final int ROWS_PER_MS = 10;

    private static final long LONGEST_LEAD_MS = 60_000;

    private final Identity identity;
    private final LongSupplier nonces;
    private final Function<Runnable, Coroutine> coroutines;
    private final Deque<Submission> small = new ArrayDeque<>();
    private final Deque<Submission> large = new ArrayDeque<>();

    // Of the first large one.
    private @Nullable LargeCommit running;
    private int tries;
    private long leadMs;
    private Tau bound = Tau.NONE;

    Submissions(Identity identity, LongSupplier nonces, Function<Runnable, Coroutine> coroutines) {
        this.identity = identity;
        this.nonces = nonces;
        this.coroutines = coroutines;
    }

    void add(Submission submission) {
        small.add(submission);
    }

    boolean isEmpty() {
        return small.isEmpty() && large.isEmpty();
    }

    boolean hasSmallDue(Core core) {
        return !small.isEmpty() && hasRoom(core);
    }

    boolean isDue(Core core) {
        return running != null ? !running.isEarly() || hasSmallDue(core) : !isEmpty() && hasRoom(core);
    }

    long wakeAtMs() {
        return running == null ? Long.MAX_VALUE : running.dueMs();
    }

    /** A connected origin's commits wait for their window. */
    static boolean hasRoom(Core core) {
        return !core.recovery.firstRead().servesClients()
                || core.delivery.outboxes.ownWeight() <= 2 * core.limits.unsealedRows();
    }

    /** Commits a turn's worth, and sets the large ones aside. */
    void commitSmall(Core core, List<Ready.Answer> answers) {
        core.budget.renew();
        int edits = 0;
        while (!small.isEmpty()
                && (running == null || !running.isEnding())
                && hasRoom(core)
                && !core.budget.isSpent()
                && edits < EDITS_PER_TURN) {
            Submission next = small.remove();
            Outcome outcome = knownAnswer(core, next);
            if (outcome == null && next.edits().size() < core.limits.rowsOfLargeCommit()) {
                outcome = core.commits.commit(next);
                edits += outcome == null ? EDITS_PER_TURN : next.edits().size() + 1;
            }
            if (outcome == null) {
                large.add(next);
            } else {
                answers.add(new Ready.Answer(next.request(), outcome));
            }
        }
    }

    private @Nullable Outcome knownAnswer(Core core, Submission submission) {
        return !core.recovery.firstRead().servesClients()
                ? new Outcome.Unavailable("recovering", identity.name() + " is recovering its data")
                : core.commits.answerTo(submission.id(), submission.edits());
    }

    /** Does a slice of the first large one. It reads the store, so the turn must not have written a row yet. */
    void advanceLarge(Core core, List<Ready.Answer> answers) {
        if (large.isEmpty() || (running == null && !hasRoom(core))) {
            return;
        }
        Outcome outcome = knownAnswer(core, large.element());
        if (outcome == null) {
            outcome = advance(core, running != null ? running : begin(core, large.element()));
        }
        if (outcome != null) {
            cancel();
            answers.add(new Ready.Answer(large.remove().request(), outcome));
        }
    }

    private LargeCommit begin(Core core, Submission first) {
        IdMaker ids = new IdMaker(core.idBlocks, identity.peerKey(), nonces.getAsLong());
        boolean isLast = ++tries == MOST_TRIES;
        return new LargeCommit(
                core, first, isLast ? 0 : leadMs, bound, ids, isLast ? Coroutine::withoutPauses : coroutines);
    }

    private @Nullable Outcome advance(Core core, LargeCommit commit) {
        running = commit;
        if (!commit.advance()) {
            return null;
        }
        running = null;
        if (commit.nextBound().isSome()) { // Others may go on changing its rows, so it gets one more try in the past.
            bound = bound.isNone() ? commit.nextBound() : Tau.NEVER;
            tries--;
        } else if (!commit.isOutdated()) {
            return commit.finish();
        } else if (commit.isOvertaken() && leadMs < LONGEST_LEAD_MS) {
            // Its answer waits for the lead, so that starts small, and finding it uses up no try.
            int edits = large.element().edits().size();
            int rows = edits < core.limits.rowsOfLargeCommit() ? core.limits.rowsOfLargeWave() : edits;
            leadMs = Math.clamp(Math.max(3 * leadMs, rows / ROWS_PER_MS), 8, LONGEST_LEAD_MS);
            tries--;
        }
        commit.drop();
        return null;
    }

    /** Drops what has been done of a large one. */
    void cancel() {
        if (running != null) {
            running.drop();
        }
        running = null;
        tries = 0;
        leadMs = 0;
        bound = Tau.NONE;
    }
}
