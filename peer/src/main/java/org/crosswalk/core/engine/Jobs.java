package org.crosswalk.core.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Horizon;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.Outboxes;
import org.crosswalk.core.delivery.Rewrites;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** Work that is done a slice a turn, and keeps its debt open meanwhile: a fan-out, sending a link's timelines again, or a sweep. */
final class Jobs {
    private static final class Job {
        long id;

        @Nullable
        Debt cause;

        int flags;
        Tau wave = Tau.NONE;
        /** Null for a sweep of the earlier lives of {@code swept}, which after a restart begins anew. */
        Firing firing;

        Link swept;
        /** If it is paced, the tau that the horizon must reach. */
        Tau pacedAt = Horizon.NONE;
        /** If a recursion has put it off, when its lull ends. */
        long releaseMs;

        int relAt;
        Key lastSwept;

        void setFiring(Firing left) {
            firing = left;
            pacedAt = Message.isPaced(flags) && !left.isPutOff ? left.earliest() : Horizon.NONE;
        }
    }

    private static final int FREE_REWRITES = 2;
    private static final int FREE_REWRITES_OF_A_REPAIR = 5;
    private static final int LAPS_TO_PACE = 8;
    private static final int LAPS_TO_JOIN = 5;

    private final Core core;
    private final Outboxes outboxes;
    private final Laps laps = new Laps();
    private final Deque<Job> jobs = new ArrayDeque<>();
    private final Lulls lulls = new Lulls();

    Jobs(Core core) {
        this.core = core;
        outboxes = core.delivery.outboxes;
        core.batch.forEach(Space.JOB.key().octet(0), (key, value) -> {
            Decoder in = new Decoder(value);
            Job job = add(new Decoder(key, 2).fixed64(), outboxes.readCause(in), in.integer(), in.tau());
            outboxes.begin(job.cause);
            if (in.flag()) {
                job.swept = core.delivery.link(in.integer());
            } else {
                job.setFiring(Firing.read(core.replay, in, new Decoder(core.batch.get(key(job, 1)))));
            }
        });
    }

    private static Encoder key(Job job, int part) {
        return Space.JOB.key().octet(part).fixed64(job.id);
    }

    private Job add(long id, @Nullable Debt cause, int flags, Tau wave) {
        Job job = new Job();
        job.id = id;
        job.cause = cause;
        job.flags = flags;
        job.wave = wave;
        jobs.add(job);
        return job;
    }

    private Encoder record(Job job) {
        return outboxes.writeCause(job.cause, new Encoder())
                .number(job.flags)
                .tau(job.wave)
                .flag(job.firing == null);
    }

    /** Does the first slice at once. */
    void fire(Firing firing, @Nullable Debt cause, int itsFlags, Tau wave, int changes) {
        int flags = cause == null ? itsFlags : pace(itsFlags, wave);
        // A recovery has one job, so that each speaker says its timeline once and in order. It does not outlast a
        // restart.
        for (Job job : core.meta.isRecovering && cause != null && !Message.isPaced(flags) ? jobs : List.<Job>of()) {
            if (job.cause == cause && job.firing != null && !job.firing.isPutOff && !Message.isPaced(job.flags)) {
                job.firing.absorb(firing);
                return;
            }
        }
        outboxes.begin(cause);
        if ((cause != null && core.recovery.isGathering())
                || !slice(
                        firing,
                        cause,
                        flags,
                        wave,
                        8 * Math.max(core.limits.rowsPerSlice(), 2 * Math.min(changes, core.limits.rowsPerSlice())))) {
            putOff(firing, cause, flags, wave);
        }
        // Only the first slice counts, or a wide fan-out would look like a cycle.
        if (firing.hasRetracted && Message.rewrites(flags) >= FREE_REWRITES) {
            laps.note(wave);
        }
    }

    /**
     * All paced work of the network is done one tau at a time, so ordinary work must never join it: only a wave that keeps coming back here.
     * A repair does not join: it has all of history, and would take a round trip for each tau of that.
     */
    private int pace(int flags, Tau wave) {
        int rewrites = Message.rewrites(flags);
        if ((flags & Message.REPAIR) != 0) {
            return rewrites >= FREE_REWRITES_OF_A_REPAIR ? flags | Message.PACED : flags;
        }
        boolean isRunaway = rewrites >= FREE_REWRITES && laps.of(wave) >= LAPS_TO_PACE;
        return isRunaway
                        || (mayJoin(flags, wave)
                                && (rewrites > 0 || isPacing(wave))
                                && !horizon().equals(Horizon.NONE))
                ? flags | Message.PACED
                : flags;
    }

    private boolean mayJoin(int flags, Tau wave) {
        return (flags & Message.REPAIR) == 0 && laps.of(wave) >= LAPS_TO_JOIN;
    }

    private boolean isPacing(Tau wave) {
        return !jobs.isEmpty()
                && jobs.stream().anyMatch(job -> job.wave.equals(wave) && !job.pacedAt.equals(Horizon.NONE));
    }

    private Job putOff(Firing firing, @Nullable Debt cause, int flags, Tau wave) {
        Job job = add(core.replay.nextSerial(), cause, flags, wave);
        job.setFiring(firing);
        core.batch.put(key(job, 0), firing.write(record(job)));
        core.batch.put(key(job, 1), firing.writeCursor(new Encoder()));
        return job;
    }

    /** What a recursion has put off waits until this peer has lost no support of the wave for a while. */
    private void awaitLull(Firing firing, @Nullable Debt cause, int flags, Tau wave) {
        long releaseMs = core.delivery.nowMs() + lulls.lullMs(wave, firing.isPutOff);
        if (firing.putOff != null) {
            outboxes.begin(cause);
            putOff(firing.putOff, cause, flags, wave).releaseMs = releaseMs;
        }
        if (firing.hasLost) {
            jobs.stream()
                    .filter(job -> job.wave.equals(wave) && job.firing != null && job.firing.isPutOff)
                    .forEach(job -> job.releaseMs = releaseMs);
        }
    }

    /** The earliest tau of this peer's paced jobs. */
    Tau floor() {
        Tau floor = Horizon.NONE;
        for (Job job : jobs) {
            floor = Tau.min(floor, job.pacedAt);
        }
        return floor;
    }

    private Tau horizon() {
        return Tau.min(floor(), core.delivery.horizon.elsewhere(core.delivery.nowMs()));
    }

    private void awaitHorizon(Tau tau, Firing rest, @Nullable Debt cause, int flags, Tau wave) {
        jobs.stream()
                .filter(job -> job.pacedAt.equals(tau) && job.wave.equals(wave))
                .forEach(job -> rest.leaveTo(job.firing));
        if (!rest.isEmpty()) {
            outboxes.begin(cause);
            putOff(rest, cause, flags, wave);
        }
    }

    /** Unless it is paced, a wave never waits for the horizon with its own transaction. */
    private boolean slice(Firing firing, @Nullable Debt cause, int itsFlags, Tau wave, int work) {
        boolean isPaced = Message.isPaced(itsFlags);
        boolean isDone = firing.run(
                work,
                isPaced
                        ? Tau.min(horizon(), firing.earliest())
                        : mayJoin(itsFlags, wave) ? Tau.max(horizon(), wave.inRound(Tau.ROUNDS - 1)) : Horizon.NONE);
        firing.later.forEach((tau, rest) -> awaitHorizon(tau, rest, cause, itsFlags | Message.PACED, wave));
        if (firing.isPutOff || firing.putOff != null) {
            awaitLull(firing, cause, itsFlags, wave);
        }
        if (isDone) {
            outboxes.finish(cause);
        }
        // The count stops short of the value that means "paced".
        int flags = firing.hasRetracted && !isPaced && !Message.isPaced(itsFlags + Message.REWRITE)
                ? itsFlags + Message.REWRITE
                : itsFlags;
        // One message a slice: a retraction that travels apart from its replacement chases it round cycles.
        for (Map.Entry<Integer, List<Change>> each : firing.output.entrySet()) {
            Link link = core.delivery.link(each.getKey());
            if (firing.resendTo < 0) {
                leaveToTheirJobs(link, flags, wave, each.getValue());
            }
            if (!each.getValue().isEmpty() && isWanted(firing, link)) {
                outboxes.send(
                        link, cause, flags, wave, firing.rests.getOrDefault(link.peer, Set.of()), each.getValue());
                core.claimsSent += each.getValue().size();
                keepRewrites(link, firing, flags, wave, each.getValue());
            }
        }
        firing.spared.forEach((peer, changes) -> {
            changes.removeIf(change -> change.tau.isBefore(wave)
                    && jobs.stream().anyMatch(job -> job.firing != null && job.wave.equals(change.tau.txn())));
            keepRewrites(core.delivery.link(peer), firing, flags, wave, changes);
        });
        if (isDone && firing.resendTo >= 0 && isWanted(firing, core.delivery.link(firing.resendTo))) {
            core.recovery.hasResent(core.delivery.link(firing.resendTo));
        }
        firing.output.clear();
        return isDone;
    }

    void keepRewrites(Link link, Firing firing, int flags, Tau wave, List<Change> changes) {
        List<Change> rewrites = Rewrites.among(changes, core.plan.self, wave);
        if (!rewrites.isEmpty()) {
            core.delivery.rewrites.keep(
                    link,
                    core.replay.nextSerial(),
                    new Message(
                            flags & ~Message.PACED,
                            wave,
                            Tau.NONE,
                            firing.rests.getOrDefault(link.peer, Set.of()),
                            rewrites));
        }
    }

    /** A speaker that an unfinished job has yet to come to does that job's work too. That is sent as part of the job's wave. */
    private void leaveToTheirJobs(Link link, int flags, Tau wave, List<Change> changes) {
        for (Job job : jobs) {
            List<Change> theirs = job.wave.equals(wave) || job.firing == null
                    ? List.of()
                    : changes.stream()
                            .filter(change -> change.tau.txn().equals(job.wave))
                            .toList();
            if (!theirs.isEmpty() && job.wave.isBefore(wave)) {
                changes.removeIf(change -> change.tau.txn().equals(job.wave));
                outboxes.send(
                        link,
                        job.cause,
                        (job.flags & ~Message.PACED) | (flags & Message.PACED),
                        job.wave,
                        Set.of(),
                        theirs);
            }
        }
    }

    /** Sending all again replaces an earlier attempt. */
    private static boolean isWanted(Firing firing, Link link) {
        return firing.resendTo < 0 || firing.after >= link.resentAt;
    }

    void sweep(Link link, @Nullable Debt cause, Tau wave) {
        Job job = add(core.replay.nextSerial(), cause, Message.REPAIR, wave);
        job.swept = link;
        outboxes.begin(cause);
        core.batch.put(key(job, 0), record(job).number(link.peer));
    }

    private boolean sweepSome(Job job) {
        List<Change> changes = new ArrayList<>();
        int limit = Math.max(17, 4 * core.limits.rowsPerSlice());
        List<Row> page = core.rows.page(core.plan.rels.get(job.relAt), job.lastSwept, limit);
        page.forEach(row -> core.replay.retract(
                row,
                feed -> feed >= 2
                        && (feed < job.swept.feed || job.swept.isClosed)
                        && (job.swept.feed - feed) % Link.MOST == 0,
                job.swept.feed,
                changes));
        if (!changes.isEmpty()) {
            core.apply(changes, Set.of(), job.wave, Message.REPAIR, job.cause);
        }
        job.lastSwept = page.size() < limit ? null : page.getLast().id;
        return job.lastSwept == null && ++job.relAt == core.plan.rels.size();
    }

    /** One slice of the first job whose earlier slices are mostly answered. */
    boolean work() {
        Job job = due();
        if (job == null) {
            return false;
        }
        jobs.remove(job);
        job.flags = job.firing == null || job.cause == null ? job.flags : pace(job.flags, job.wave);
        if (job.firing == null
                ? sweepSome(job)
                : slice(job.firing, job.cause, job.flags, job.wave, 8 * core.limits.rowsPerSlice())) {
            if (job.firing == null) {
                outboxes.finish(job.cause);
            }
            outboxes.announce(job.cause);
            core.batch.delete(key(job, 0));
            core.batch.delete(key(job, 1));
        } else {
            jobs.add(job);
            if (job.firing != null) {
                job.setFiring(job.firing);
                core.batch.put(key(job, 1), job.firing.writeCursor(new Encoder()));
            }
        }
        return true;
    }

    /** A paced job does not wait for room: the answers that would make it may be waiting for this very job. Others get a slice when the horizon moves. */
    private Job due() {
        if (jobs.isEmpty() || core.recovery.isGathering()) {
            return null;
        }
        Tau horizon = horizon();
        for (Job job : jobs) {
            boolean hasRoom = job.cause == null
                    || (job.flags & Message.REPAIR) != 0
                    || job.cause.openWeight() <= core.limits.unsealedRows() / 2;
            if (job.releaseMs <= core.delivery.nowMs()
                    && (job.pacedAt.equals(Horizon.NONE)
                            ? hasRoom || core.delivery.horizon.hasMoved
                            : job.pacedAt.isAtMost(horizon))) {
                return job;
            }
        }
        return null;
    }

    boolean isDue() {
        return due() != null;
    }

    long wakeAtMs() {
        long wakeAtMs = Long.MAX_VALUE;
        for (Job job : jobs) {
            wakeAtMs = job.releaseMs > core.delivery.nowMs() ? Math.min(wakeAtMs, job.releaseMs) : wakeAtMs;
        }
        return wakeAtMs;
    }

    boolean isEmpty() {
        return jobs.isEmpty();
    }
}
