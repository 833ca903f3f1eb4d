package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.delivery.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;

/** Work that is done a slice a turn, and keeps its debt open meanwhile: a fan-out, sending a link's timelines again, or a sweep. */
final class Jobs {
    private static final class Job {
        long id;
        Debt cause;
        int flags;
        long wave;
        /** Null for a sweep of the earlier lives of {@code swept}, which after a restart begins anew. */
        Firing firing;
        Link swept;
        int relAt;
        Key lastSwept;
    }

    private final Core core;
    private final Outboxes outboxes;
    private final Deque<Job> jobs = new ArrayDeque<>();

    Jobs(Core core) {
        this.core = core;
        outboxes = core.post.outboxes;
        core.batch.forEach(Space.JOB.key().octet(0), (key, value) -> {
            Decoder in = new Decoder(value);
            Job job = add(new Decoder(key, 2).fixed64(), outboxes.readCause(in), in.integer(), in.number());
            outboxes.begin(job.cause);
            if (in.flag()) {
                job.swept = core.post.byPeer[in.integer()];
            } else {
                job.firing = Firing.read(core.plan, core.rows, in, new Decoder(core.batch.get(key(job, 1))));
            }
        });
    }

    private static Encoder key(Job job, int part) {
        return Space.JOB.key().octet(part).fixed64(job.id);
    }

    private Job add(long id, Debt cause, int flags, long wave) {
        Job job = new Job();
        job.id = id;
        job.cause = cause;
        job.flags = flags;
        job.wave = wave;
        jobs.add(job);
        return job;
    }

    private Encoder record(Job job) {
        return outboxes.writeCause(job.cause, new Encoder()).number(job.flags).number(job.wave).flag(job.firing == null);
    }

    /** Does the first slice at once. */
    void fire(Firing firing, Debt cause, int flags, long wave, int changes) {
        outboxes.begin(cause);
        if (!slice(firing, cause, flags, wave, 8 * Math.max(core.limits.rowsPerSlice(), 2 * Math.min(changes, core.limits.rowsPerSlice())))) {
            Job job = add(core.replay.nextSerial(), cause, flags, wave);
            job.firing = firing;
            core.batch.put(key(job, 0), firing.write(record(job)));
            core.batch.put(key(job, 1), firing.writeCursor(new Encoder()));
        }
    }

    private boolean slice(Firing firing, Debt cause, int flags, long wave, int work) {
        boolean isDone = firing.run(work);
        core.replay.countStops(firing);
        if (isDone) {
            outboxes.finish(cause);
        }
        // One message a slice: a retraction that travels apart from its replacement chases it round cycles.
        for (Map.Entry<Integer, List<Change>> each : firing.output.entrySet()) {
            Link link = core.post.byPeer[each.getKey()];
            if (!each.getValue().isEmpty() && isWanted(firing, link)) {
                outboxes.send(link, cause, flags, wave, firing.rests.getOrDefault(link.peer, Set.of()), each.getValue());
                core.claimsSent += each.getValue().size();
            }
        }
        if (isDone && firing.resendTo >= 0 && isWanted(firing, core.post.byPeer[firing.resendTo])) {
            core.recovery.hasResent(core.post.byPeer[firing.resendTo]);
        }
        firing.output.clear();
        return isDone;
    }

    /** Sending all again covers the work that was unfinished then. */
    private static boolean isWanted(Firing firing, Link link) {
        return firing.after >= link.resentAt;
    }

    void sweep(Link link, Debt cause, long wave) {
        Job job = add(core.replay.nextSerial(), cause, Message.REPAIR, wave);
        job.swept = link;
        outboxes.begin(cause);
        core.batch.put(key(job, 0), record(job).number(link.peer));
    }

    private boolean sweepSome(Job job) {
        List<Change> changes = new ArrayList<>();
        int links = core.post.links.size();
        int limit = Math.max(17, 4 * core.limits.rowsPerSlice());
        List<Row> page = core.rows.page(core.plan.rels.get(job.relAt), job.lastSwept, limit);
        page.forEach(row -> core.replay.retract(row, feed -> feed >= 2 && feed < job.swept.feed && (job.swept.feed - feed) % links == 0, changes));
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
        if (job.firing == null ? sweepSome(job) : slice(job.firing, job.cause, job.flags, job.wave, 8 * core.limits.rowsPerSlice())) {
            if (job.firing == null) {
                outboxes.finish(job.cause);
            }
            outboxes.announce(job.cause);
            core.batch.delete(key(job, 0));
            core.batch.delete(key(job, 1));
        } else {
            jobs.add(job);
            if (job.firing != null) {
                core.batch.put(key(job, 1), job.firing.writeCursor(new Encoder()));
            }
        }
        return true;
    }

    private Job due() {
        for (Job job : jobs) {
            if (job.cause == null || (job.flags & Message.REPAIR) != 0 || job.cause.openWeight() <= core.limits.unsealedRows() / 2) {
                return job;
            }
        }
        return null;
    }

    boolean isDue() {
        return due() != null;
    }

    boolean isEmpty() {
        return jobs.isEmpty();
    }

    /** Rows must stay readable as of this serial. */
    long oldestRead() {
        long oldest = Long.MAX_VALUE;
        for (Job job : jobs) {
            oldest = job.firing == null ? oldest : Math.min(oldest, job.firing.before);
        }
        return oldest;
    }
}
