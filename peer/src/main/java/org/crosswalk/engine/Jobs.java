package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.delivery.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;

/** Work that is done a slice a turn, and keeps its debt open meanwhile: a fan-out, or sending a link's timelines again. */
final class Jobs {
    private static final class Job {
        long id;
        Debt cause;
        int flags;
        long wave;
        Firing firing;
    }

    private final Core core;
    private final Outboxes outboxes;
    private final Deque<Job> jobs = new ArrayDeque<>();

    Jobs(Core core) {
        this.core = core;
        outboxes = core.post.outboxes;
        core.batch.forEach(Space.JOB.key().octet(0), (key, value) -> {
            Decoder in = new Decoder(value);
            int era = in.integer();
            long cause = in.number();
            Job job = add(new Decoder(key, 2).fixed64(), null, in.integer(), in.number());
            outboxes.begin(job.cause = outboxes.cause(era, cause, job.wave));
            byte[] riders = in.bytes();
            if (job.cause != null) {
                job.cause.riders = riders;
            }
            job.firing = Firing.read(core.plan, core.rows, in, new Decoder(core.batch.get(key(job, 1))));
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
        return outboxes.writeCause(job.cause, new Encoder()).number(job.flags).number(job.wave).bytes(job.cause == null ? Batch.NOTHING : job.cause.riders);
    }

    /** Does the first slice at once. */
    void fire(Firing firing, Debt cause, int flags, long wave, int changes) {
        outboxes.begin(cause);
        if (!slice(firing, cause, flags, wave, 8 * Math.max(core.limits.rowsPerSlice(), 2 * Math.min(changes, core.limits.rowsPerSlice())))) {
            queue(firing, cause, flags, wave);
        }
    }

    void queue(Firing firing, Debt cause, int flags, long wave) {
        Job job = add(core.replay.nextSerial(), cause, flags, wave);
        job.firing = firing;
        core.batch.put(key(job, 0), firing.write(record(job)));
        core.batch.put(key(job, 1), firing.writeCursor(new Encoder()));
    }

    private boolean slice(Firing firing, Debt cause, int flags, long wave, int work) {
        if (firing.resendTo >= 0 && isCovered(firing, core.post.byPeer[firing.resendTo])) {
            return true;
        }
        boolean isDone = firing.run(work);
        if (cause != null && cause.inserts != null) {
            addRiders(firing, cause);
        }
        if (isDone) {
            outboxes.finish(cause);
        }
        // One message a slice: a retraction that travels apart from its replacement chases it round cycles.
        for (Map.Entry<Integer, List<Change>> each : firing.output.entrySet()) {
            Link link = core.post.byPeer[each.getKey()];
            if (!each.getValue().isEmpty()) {
                outboxes.send(link, cause, flags | (isCovered(firing, link) ? Message.COVERED : 0), wave, firing.rests.getOrDefault(link.peer, Set.of()), each.getValue());
                core.claimsSent += each.getValue().size();
            }
        }
        if (isDone && firing.resendTo >= 0) {
            outboxes.send(core.post.byPeer[firing.resendTo], null, Message.END, 0, Set.of(), List.of());
        }
        firing.output.clear();
        return isDone;
    }

    /** Sending all again covers the work that was unfinished then. */
    private static boolean isCovered(Firing firing, Link link) {
        return firing.after < link.resentAt;
    }

    /** An edit may come to rest at a relay beside its row's insert, and be stuck on no link. So the whole wave says what it is. */
    private void addRiders(Firing firing, Debt root) {
        Encoder out = new Encoder();
        firing.output.forEach((to, changes) -> {
            Map<Long, List<Change>> byInsert = new TreeMap<>();
            changes.stream().filter(change -> root.inserts.containsKey(change.edit))
                    .forEach(change -> byInsert.computeIfAbsent(root.inserts.get(change.edit), _ -> new ArrayList<>()).add(change));
            byInsert.forEach((insert, some) -> Notice.write(insert, Notice.of(core.plan, to, some), out));
        });
        root.riders = out.toBytes();
    }

    /** The neighbour has lost its disk. */
    void orphan(Link link) {
        for (Job job : jobs) {
            if (job.cause != null && job.cause.from == link) {
                outboxes.begin(job.cause = outboxes.orphan(link, job.wave));
            }
        }
    }

    /** One slice of the first job whose earlier slices are mostly answered. */
    boolean work() {
        Job job = due();
        if (job == null) {
            return false;
        }
        jobs.remove(job);
        if (slice(job.firing, job.cause, job.flags, job.wave, 8 * core.limits.rowsPerSlice())) {
            outboxes.announce(job.cause);
            core.batch.delete(key(job, 0));
            core.batch.delete(key(job, 1));
        } else {
            jobs.add(job);
            core.batch.put(key(job, 1), job.firing.writeCursor(new Encoder()));
        }
        return true;
    }

    private Job due() {
        for (Job job : jobs) {
            if (job.firing.resendTo >= 0 ? jobs.stream().noneMatch(other -> other.firing.after < job.firing.after)
                    : job.cause == null || job.cause.openWeight() <= core.limits.unsealedRows() / 2) {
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
            oldest = Math.min(oldest, job.firing.before);
        }
        return oldest;
    }
}
