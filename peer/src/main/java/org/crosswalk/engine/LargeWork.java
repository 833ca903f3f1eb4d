package org.crosswalk.engine;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.crosswalk.admission.Admission;
import org.crosswalk.exchange.FanOut;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Runs large commits and admissions as jobs, one at a time. Small work never waits for a job. If it changes what the job has
 * read, the job begins again, and after a few such tries its work is done in one turn.
 */
final class LargeWork {
    private static final int TRIES = 3;

    /** Small transactions are stamped while a large one runs, and must come before it. So its stamp is this far ahead. */
    private static final long LEAD_US = 1_000_000;

    private static final long LEAD_US_PER_EDIT = 300;

    private final Core core;
    private final Function<Runnable, Coroutine> coroutines;
    private @Nullable Job<Optional<Admission.Result>> admitting;
    private @Nullable Job<Workspace.Attempt> committing;
    private @Nullable Stamp lastAdmitted;
    private int failedAdmissions;
    private int failedCommits;

    LargeWork(Core core, Function<Runnable, Coroutine> coroutines) {
        this.coroutines = coroutines;
        this.core = core;
    }

    /** Whether a transaction waits to be admitted. */
    boolean isDue() {
        return core.visibility.nextLarge() != null;
    }

    /** Does a slice of the admission that is due, unless a commit is under way, and returns whether it has. */
    boolean admit(long nowMs) {
        Stamp next = core.visibility.nextLarge();
        if (admitting != null && !admitting.stamp.equals(next)) {
            close();
        }
        if (next == null || committing != null) {
            return false;
        }
        failedAdmissions = next.equals(lastAdmitted) ? failedAdmissions : 0;
        lastAdmitted = next;
        core.save();
        Job<Optional<Admission.Result>> job = admitting != null
                ? admitting
                : new Job<>(core, coroutines, next, each -> LargeAdmission.run(each, core.visibility, core.mostInAJob));
        admitting = job;
        boolean mayGoOn = !job.isOutdated() && !core.recovery.isChanging();
        if (mayGoOn && !job.advance()) {
            return true;
        }
        close();
        if (mayGoOn && job.result().isPresent()) {
            job.merge();
            core.addStep(job.result().get());
            core.visibility.release(next, true);
        } else if (++failedAdmissions == TRIES) {
            core.visibility.release(next, false);
        }
        core.show(nowMs);
        return true;
    }

    /** Does a slice of a commit, which is the same until it is answered. Returns null until then. */
    @Nullable
    Outcome commit(@Nullable String id, List<Edit> edits, long wallMs) {
        if (failedCommits == TRIES || core.recovery.isChanging()) {
            close();
            failedCommits = 0;
            return core.commit(id, edits, wallMs);
        }
        core.save();
        Job<Workspace.Attempt> job = committing != null ? committing : beginCommit(id, edits, wallMs);
        committing = job;
        boolean mayGoOn = !job.isOutdated() && core.log.clock() < job.stamp.clock();
        if (mayGoOn && !job.advance()) {
            return null;
        }
        close();
        if (!mayGoOn || !job.takeOvertaken().isEmpty()) {
            failedCommits++;
            return null;
        }
        failedCommits = 0;
        if (job.result() instanceof Workspace.Applied applied) {
            core.exchange.requireInTime(applied.exchanged());
            job.merge();
            core.log.observe(job.stamp.clock());
            applied.exchanged().unfinished().forEach(FanOut::rewind);
        }
        return core.conclude(job.result());
    }

    /** Drops the job that is under way. */
    void close() {
        if (admitting != null) {
            admitting.close();
        }
        if (committing != null) {
            committing.close();
        }
        admitting = null;
        committing = null;
    }

    private Job<Workspace.Attempt> beginCommit(@Nullable String id, List<Edit> edits, long wallMs) {
        long leadUs = (LEAD_US + LEAD_US_PER_EDIT * edits.size()) << failedCommits;
        return new Job<>(core, coroutines, core.log.drawAhead(wallMs, leadUs, failedCommits > 0), job -> {
            Workspace.Attempt attempt = job.workspace().apply(id, edits, () -> job.stamp, job);
            job.workspace().parts.rows().save();
            return attempt;
        });
    }
}
