package org.crosswalk.core.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.crosswalk.core.admission.holds.Holds;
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

    /** Those that wait for a slow neighbour. The others pass them. */
    private final Deque<Submission> heldBack = new ArrayDeque<>();

    /** Those that give very many rows other ids. The step of the first is drafted before it has a stamp, so nothing can outdate it. */
    private final Deque<Submission> rebinding = new ArrayDeque<>();

    /** The next of those waits for this one's speakers. Else the seals of all later own transactions would wait for ever more of them. */
    private Tau lastRebinding = Tau.NEVER;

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
        return small.isEmpty() && large.isEmpty() && rebinding.isEmpty() && heldBack.isEmpty();
    }

    boolean hasSmallDue(Core core) {
        return (!small.isEmpty() || hasReleased(core)) && hasRoom(core);
    }

    private boolean hasReleased(Core core) {
        return !heldBack.isEmpty() && !heldBack.stream().allMatch(next -> isHeldBack(core, next));
    }

    private static boolean isHeldBack(Core core, Submission submission) {
        return core.delivery.slowNeighbours.holdsBack(submission.edits());
    }

    boolean isDue(Core core) {
        return hasSmallDue(core)
                || hasRebindingDue(core)
                || (running != null ? !running.isEarly() : !large.isEmpty() && hasRoom(core));
    }

    private boolean hasRebindingDue(Core core) {
        return !rebinding.isEmpty() && hasRoom(core) && !core.jobs.hasAny(lastRebinding);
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
        if (hasReleased(core)) {
            heldBack.reversed().forEach(small::addFirst);
            heldBack.clear();
        }
        int edits = 0;
        while (!small.isEmpty()
                && (running == null || !running.isEnding())
                && hasRoom(core)
                && !core.budget.isSpent()
                && edits < EDITS_PER_TURN) {
            Submission next = small.remove();
            if (isHeldBack(core, next)) {
                heldBack.add(next);
                continue;
            }
            try {
                edits +=
                        commit(core, next, rebinding.isEmpty() ? Holds.Patience.FIRST : Holds.Patience.BEHIND, answers);
            } catch (Holds.NotYet _) {
                rebinding.add(next);
                edits += EDITS_PER_TURN;
            }
        }
        if (hasRebindingDue(core) && (running == null || !running.isEnding()) && core.holds.draftRebinding()) {
            rebind(core, answers);
        }
    }

    /** Tries the first of those again. If it has been behind another, that only begins its draft. */
    private void rebind(Core core, List<Ready.Answer> answers) {
        Holds.Patience patience = core.holds.hasRebinding() ? Holds.Patience.HAS_WAITED : Holds.Patience.FIRST;
        Submission first = rebinding.remove();
        core.budget.renew();
        try {
            var _ = commit(core, first, patience, answers);
            core.holds.dropRebinding();
            lastRebinding = core.meta.lastStamp;
        } catch (Holds.NotYet _) {
            rebinding.addFirst(first);
        }
    }

    /** Answers it, or sets it aside as large. Returns for how many edits that counts. */
    private int commit(Core core, Submission next, Holds.Patience patience, List<Ready.Answer> answers) {
        Outcome outcome = knownAnswer(core, next);
        int edits = 0;
        if (outcome == null && next.edits().size() < core.limits.rowsOfLargeCommit()) {
            outcome = core.commits.commit(next, patience);
            edits = outcome == null ? EDITS_PER_TURN : next.edits().size() + 1;
        }
        if (outcome == null) {
            large.add(next);
        } else {
            answers.add(new Ready.Answer(next.request(), outcome));
        }
        return edits;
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
