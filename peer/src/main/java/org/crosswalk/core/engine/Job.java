package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Horizon;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Resend;
import org.crosswalk.core.replay.Side;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Work that is done a slice a turn. Its record is written once, and its cursor after each slice. */
abstract sealed class Job {
    /** Speakers to be run again: a fan-out, or what waits for the horizon or for a lull. */
    static final class Rerunning extends Job {
        final Firing firing;
        /** The tau that the horizon must reach. */
        Tau pacedAt = Horizon.NONE;
        /** If a recursion has put it off, when its lull ends. */
        long releaseMs;

        Rerunning(long id, Cause cause, Firing firing) {
            super(id, cause);
            this.firing = firing;
            notePace();
        }

        /** A job that waits for a lull holds no horizon back, or losses would wait for the gains that wait for them. */
        void notePace() {
            pacedAt = cause.isPaced() && !firing.followsLull() ? firing.earliest() : Horizon.NONE;
        }

        boolean waitsForHorizon() {
            return !pacedAt.equals(Horizon.NONE);
        }
    }

    /** Lists what has come from a neighbour that has lost its disk, anew after a restart, and sends it all that it was ever sent. */
    static final class Resending extends Job {
        final Sweep inventory;
        final Resend resend;
        /** The last message that was queued for the neighbour after its latest slice. */
        long lastQueued;

        Resending(Core core, long id, Cause cause, Resend resend) {
            super(id, cause);
            inventory = new Sweep(core.plan, core.rows, core.delivery.link(resend.peer()));
            this.resend = resend;
        }
    }

    /** Takes back what a recovered neighbour no longer says, or all of a retired one. After a restart it begins anew. */
    static final class Sweeping extends Job {
        final Sweep sweep;

        Sweeping(long id, Cause cause, Sweep sweep) {
            super(id, cause);
            this.sweep = sweep;
        }
    }

    /** A message that has been taken, and lands on more rows than fit into a turn. {@link Inbound} runs it, before any later one. */
    static final class Applying extends Job {
        final Link link;
        final Message message;

        /** So many of its changes are stored. */
        int done;

        Applying(long id, @Nullable Debt debt, Link link, Message message, int done) {
            super(id, new Cause(debt, message.inherited(), message.wave()));
            this.link = link;
            this.message = message;
            this.done = done;
        }
    }

    /** Speakers within this peer that a message has woken, and that did not fit into its turn. {@link Inbound} runs them, before all else. */
    static final class Deriving extends Job {
        final Firing firing;

        Deriving(long id, Cause cause, Firing firing) {
            super(id, cause);
            this.firing = firing;
        }
    }

    private static final int RECORD = 0;
    private static final int CURSOR = 1;
    private static final int RERUNNING = 0;
    private static final int RESENDING = 1;
    private static final int SWEEPING = 2;
    private static final int APPLYING = 3;
    private static final int DERIVING = 4;

    private final long id;
    Cause cause;

    private Job(long id, Cause cause) {
        this.id = id;
        this.cause = cause;
    }

    private static Encoder key(int part, long id) {
        return Space.JOB.key().octet(part).fixed64(id);
    }

    void save(Core core) {
        Encoder out = core.delivery
                .outboxes
                .writeCause(cause.debt(), new Encoder())
                .number(cause.flags())
                .tau(cause.wave());
        core.batch.put(
                key(RECORD, id),
                switch (this) {
                    case Rerunning job -> job.firing.write(out.octet(RERUNNING));
                    case Deriving job -> job.firing.write(out.octet(DERIVING));
                    case Applying job ->
                        out.octet(APPLYING).number(job.link.peer).bytes(job.message.encode());
                    case Resending _ -> out.octet(RESENDING);
                    case Sweeping job -> out.octet(SWEEPING).number(job.sweep.link().peer);
                });
        saveCursor(core.batch);
    }

    void saveCursor(Batch batch) {
        batch.put(
                key(CURSOR, id),
                switch (this) {
                    case Rerunning job -> job.firing.writeCursor(new Encoder());
                    case Deriving job -> job.firing.writeCursor(new Encoder());
                    case Resending job -> job.resend.write(new Encoder());
                    case Applying job -> new Encoder().number(job.done);
                    case Sweeping _ -> new Encoder();
                });
    }

    void delete(Batch batch) {
        batch.delete(key(RECORD, id));
        batch.delete(key(CURSOR, id));
    }

    /** In the order in which they were made. */
    static List<Job> loadAll(Core core) {
        List<Job> jobs = new ArrayList<>();
        core.batch.forEach(
                Space.JOB.key().octet(RECORD),
                (key, record) -> jobs.add(read(core, new Decoder(key, 2).fixed64(), new Decoder(record))));
        return jobs;
    }

    private static Job read(Core core, long id, Decoder in) {
        Cause cause = new Cause(core.delivery.outboxes.readCause(in), in.integer(), in.tau());
        if (cause.debt() instanceof Debt debt) {
            debt.resume(cause.wave());
        }
        Decoder cursor = new Decoder(requireNonNull(core.batch.get(key(CURSOR, id))));
        return switch (in.octet()) {
            case RERUNNING -> new Rerunning(id, cause, Firing.read(core.replay, Side.REMOTE, in, cursor));
            case DERIVING -> new Deriving(id, cause, Firing.read(core.replay, Side.LOCAL, in, cursor));
            case RESENDING -> new Resending(core, id, cause, Resend.read(core.replay, cursor));
            case APPLYING ->
                new Applying(
                        id,
                        cause.debt(),
                        core.delivery.link(in.integer()),
                        Message.decode(in.bytes()),
                        cursor.integer());
            default -> new Sweeping(id, cause, new Sweep(core.plan, core.rows, core.delivery.link(in.integer())));
        };
    }
}
