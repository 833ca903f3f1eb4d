package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Holds;
import org.crosswalk.core.boundary.Coroutine;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.request.IdMaker;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Branch;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * One try at an own transaction that is too large for a turn. It runs as a coroutine on a branch of the store, so until its last turn nothing
 * of it is on disk or shows. If nothing that it has read has changed by then, it is just as if all of it had been done in that turn.
 *
 * <p>Its stamp may be drawn ahead, since the small transactions that are answered meanwhile must come before it. It then does not end
 * before that time has come, or the peer's next edits would beat later ones of other peers.
 */
final class LargeCommit {
    // It may yet be refused, so unlike a neighbour's transaction it has to fit in the heap.
    private static final int MOST_ROWS = 400_000;
    private static final long MOST_BYTES = 400L << 20;

    private final Core core;
    private final Tau stamp;
    private final boolean isDatedBack;
    private final long dueMs;
    private final Branch branch;
    private final Batch batch;
    private final Replay replay;
    private final Visibility visibility;
    private final Holds.OnBranch holds;
    private final Coroutine coroutine;
    private Attempt.@Nullable Result result;
    private @Nullable Outcome answer;
    private boolean hasRun;
    private Tau nextBound = Tau.NONE;

    LargeCommit(
            Core core,
            Submission submission,
            long leadMs,
            Tau bound,
            IdMaker ids,
            Function<Runnable, Coroutine> coroutines) {
        this.core = core;
        Tau past = leadMs > 0 ? null : core.commits.datedBack(submission, bound);
        isDatedBack = past != null;
        stamp = past != null ? past : core.clock.ahead(core.delivery.wallMs(), leadMs);
        dueMs = core.delivery.nowMs() + leadMs;
        branch = core.trunk.branch();
        batch = new Batch(branch);
        replay = core.replay.branch(batch, core.limits);
        replay.rows.hiding = visibility = new Visibility(core.visibility, replay.rows);
        holds = core.holds.new OnBranch(replay.rows, visibility);
        coroutine = coroutines.apply(() -> run(submission, bound, ids));
        batch.paceBy(new Effort(replay.rows, core.limits.rowsOfLargeCommit() / 2, this::pause));
    }

    private void run(Submission submission, Tau bound, IdMaker ids) {
        Attempt attempt = new Attempt(core, replay, visibility, holds.constraints(), stamp);
        try {
            answer = attempt.run(submission, ids, holds::tryOwn);
            if (answer == null) {
                replay.rows.flush();
                hasRun = true;
                if (isEarly()) {
                    coroutine.pause();
                }
                result = attempt.result();
            } else if (isDatedBack) {
                nextBound = attempt.nextBound(bound);
            }
        } catch (Commits.TooLarge _) {
            answer = new Outcome.Refused(
                    Outcome.Refused.TOO_LARGE,
                    Phrase.of(
                            "with its cascades and this peer's own mappings, a transaction may read up to 400,000 rows with ten million"
                                    + " cells, and read or write 200 MB of text; nothing changed, so change them in several, or first delete some of the rows that repeat a text"));
        }
    }

    private void pause() {
        if (replay.rows.inHand() > MOST_ROWS
                || replay.rows.bytesInHand() > MOST_BYTES
                || batch.bytesPut() > MOST_BYTES) {
            throw new Commits.TooLarge();
        }
        coroutine.pause();
    }

    /** Does a slice, while the turn has written no row yet. Returns whether it is over: then {@link #finish} or {@link #drop} follows. */
    boolean advance() {
        if (isOvertaken() || branch.isOutdated()) {
            return true;
        }
        try {
            return !isEarly() && coroutine.resume();
        } catch (RuntimeException e) {
            // Rows from before and after a step need not fit together.
            if (visibility.isOutdated()) {
                return true;
            }
            throw e;
        }
    }

    /** Whether it has nothing to do until {@link #dueMs}. */
    boolean isEarly() {
        return hasRun && core.delivery.nowMs() < dueMs && core.clock.isBefore(stamp, core.delivery.wallMs());
    }

    /** Whether its next slice is the last. A transaction that came before that would overtake it. */
    boolean isEnding() {
        return hasRun && !isEarly();
    }

    long dueMs() {
        return dueMs;
    }

    /** Whether an own transaction has got a later stamp, or it could still read the rows of another peer's that has one. */
    boolean isOvertaken() {
        return core.meta.lastStamp.isAtLeast(stamp) || (!hasRun && !isDatedBack && core.meta.clock >= stamp.clock());
    }

    /** None unless it is to be tried again with a later stamp: see {@link Attempt#nextBound}. */
    Tau nextBound() {
        return nextBound;
    }

    boolean isOutdated() {
        return isOvertaken()
                || branch.isOutdated()
                || visibility.isOutdated()
                || (result != null && result.arrival().isOutdated());
    }

    /** Unless it is outdated. */
    Outcome finish() {
        if (result == null) {
            drop();
            return requireNonNull(answer);
        }
        core.trunk.dropBranch();
        core.batch.takeOver(batch);
        visibility.merge();
        core.clock.use(stamp);
        return core.commits.publish(result, core.replay.takeOver(result.firing()), holds::show);
    }

    void drop() {
        coroutine.cancel();
        core.trunk.dropBranch();
        holds.drop();
    }
}
