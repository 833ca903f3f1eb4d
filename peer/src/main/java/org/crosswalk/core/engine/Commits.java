package org.crosswalk.core.engine;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.holds.Holds;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.request.Memo;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Signature;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Runs this peer's own transactions. Each but a {@link LargeCommit} is checked, shown and logged in one turn, and what it says to other peers follows in slices. */
final class Commits {
    private final Core core;

    Commits(Core core) {
        this.core = core;
    }

    /** The answer that a request with this id has had, or null. */
    @Nullable
    Outcome answerTo(@Nullable String id, List<Edit> edits) {
        if (id == null || !(core.batch.get(Space.REQUEST.key().text(id)) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        Tau stamp = in.tau();
        String text =
                stamp.isOld() ? OldIds.stamp(stamp.clock(), core.plan.peers.get(core.plan.self)) : stamp.sortable();
        return Memo.read(id, in).answer(edits, core.plan.name(stamp), text, definitions());
    }

    /** Whether one of the requests with these ids has made this transaction. */
    boolean isOfAny(String transaction, List<String> ids) {
        return ids.reversed().stream()
                .anyMatch(id -> core.batch.get(Space.REQUEST.key().text(id)) instanceof byte[] record
                        && core.plan.name(new Decoder(record).tau()).equals(transaction));
    }

    /** Each that this peer has had. */
    private Stream<Peer> definitions() {
        String self = core.plan.peers.get(core.plan.self);
        return Stream.iterate(
                        core.plan.network.edition(),
                        Objects::nonNull,
                        edition -> edition.earlier().edition())
                .flatMap(edition -> Stream.ofNullable(edition.earlier().peers().get(self)))
                .distinct();
    }

    /** Returns null if it has turned out to be too large for one turn. Then, as after a refusal, nothing of it is left. Nor is after {@link Holds.NotYet}. */
    @Nullable
    Outcome commit(Submission submission, Holds.Patience patience) {
        Tau last = core.meta.lastStamp;
        Tau bound = Tau.NONE;
        while (datedBack(submission, bound) instanceof Tau stamp) {
            core.clock.use(stamp);
            Attempt attempt = attemptAt(stamp);
            try {
                if (commit(submission, attempt, patience) instanceof Outcome.Committed committed) {
                    return committed;
                }
            } catch (Holds.NotYet e) {
                core.meta.lastStamp = last;
                throw e;
            }
            core.meta.lastStamp = last;
            bound = attempt.nextBound(bound);
        }
        Outcome outcome = commit(submission, attemptAt(core.clock.forTransaction(core.delivery.wallMs())), patience);
        if (outcome instanceof Outcome.Refused
                && !Edit.Terms.in(submission.edits()).equals(Edit.Terms.USUAL)) {
            core.meta.lastStamp = last;
        }
        return outcome;
    }

    /** The unused stamp of a transaction that has waited. Null if it is to have that of now. */
    @Nullable
    Tau datedBack(Submission submission, Tau bound) {
        long waitedMs = Edit.Terms.in(submission.edits()).waitedMs();
        Tau defined = core.plan.network.edition() instanceof Edition edition ? edition.stamp() : Tau.NONE;
        return waitedMs > 0 && !bound.equals(Tau.NEVER) && mayDateBack()
                ? core.clock.datedBack(core.delivery.wallMs(), waitedMs, Tau.max(bound, defined))
                : null;
    }

    /** An old copy of the disk would not know its last stamp. A campus judges a laptop's edit by what that had been sent. */
    private boolean mayDateBack() {
        return core.delivery.hasMetNeighbour()
                && !core.delivery.isOldCopy()
                && core.plan.network.peer(core.plan.peers.get(core.plan.self)).link() != null;
    }

    private Attempt attemptAt(Tau stamp) {
        return new Attempt(core, core.replay, core.visibility, core.holds.constraints(), stamp);
    }

    private @Nullable Outcome commit(Submission submission, Attempt attempt, Holds.Patience patience) {
        core.batch.mark();
        core.batch.paceBy(new Effort(core.rows, core.limits.rowsOfLargeWave(), () -> {
            throw new TooLarge();
        }));
        Outcome.Refused refusal = null;
        boolean isAccepted;
        try {
            refusal = attempt.run(submission, core.ids, (write, orHold) -> core.holds.tryOwn(write, orHold, patience));
            isAccepted = refusal == null;
        } catch (TooLarge _) {
            isAccepted = false;
        } catch (Holds.NotYet e) {
            core.batch.paceBy(() -> {});
            undo(attempt);
            throw e;
        }
        core.batch.paceBy(() -> {});
        if (isAccepted) {
            refusal = core.holds.settleOwn(
                    attempt.result().arrival().main(),
                    attempt.result().request().terms().orHold());
            isAccepted = refusal == null;
        }
        if (!isAccepted) {
            undo(attempt);
            return refusal;
        }
        core.batch.keep();
        return publish(attempt.result(), attempt.result().firing(), core.holds::showOwn);
    }

    private void undo(Attempt attempt) {
        core.holds.dropOwn();
        attempt.undo(core.gate);
        core.batch.undo();
    }

    /** Breaks off an {@link Attempt}. */
    static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooLarge() {
            super(null, null, false, false);
        }
    }

    /** Shows and logs a transaction that nothing has refused, and begins to send it. */
    Outcome publish(Attempt.Result done, Firing firing, Consumer<PendingWrite> show) {
        Tau stamp = done.stamp();
        core.laptops.changedAt(stamp);
        core.gate.file(done.arrival(), false);
        if (done.request().terms().more() instanceof Boolean more) {
            core.delivery.outboxes.notePart(stamp, more);
        }
        show.accept(done.arrival().main());
        log(
                stamp,
                done.changes(),
                done.request().memo(),
                done.request().signature(),
                done.request().terms().more());
        keepWaysBack(stamp, done.changes(), firing);
        core.jobs.fireOwn(firing, stamp, done.changes().size());
        return new Outcome.Committed(
                core.plan.name(stamp), stamp.sortable(), done.request().generated());
    }

    /** What is kept goes out with the transaction, and shows here like its echo. */
    private void keepWaysBack(Tau stamp, List<Change> changes, Firing firing) {
        List<Change> kept = KeptWaysBack.toLog(core, changes);
        if (!kept.isEmpty()) {
            Arrival arrival = new Arrival(core.gate, core.replay, stamp, Arrival.Kind.REMOTE, 0);
            KeptCorrections.keep(core, kept, arrival, firing);
            core.gate.file(arrival, true);
        }
    }

    /** Runs a transaction that has been acknowledged already. It cannot be refused, only held. */
    void enter(Tau stamp, List<Change> changes, @Nullable Memo memo) {
        core.meta.lastStamp = stamp;
        core.meta.clock = Math.max(core.meta.clock, stamp.clock());
        Arrival arrival = new Arrival(core.gate, core.replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = core.replay.apply(changes, arrival);
        core.gate.file(arrival, false);
        core.holds.show(List.of(arrival.main()));
        log(stamp, changes, memo, Signatures.at(stamp.clock(), core.batch));
        core.jobs.fire(firing, core.delivery.outboxes.newRoot(stamp), 0, stamp, changes.size());
    }

    /** An entry without changes, which ends with a page of kept history, and perhaps one of aliases. */
    void logPages(Tau stamp, byte[] history, byte[] aliases) {
        Encoder entry = Signatures.appendNone(
                        new Encoder().tau(core.meta.lastLogged).number(0))
                .bytes(history);
        core.delivery.deposits.log().append(stamp, (aliases.length == 0 ? entry : entry.bytes(aliases)).toBytes());
    }

    void log(Tau stamp, List<Change> changes, @Nullable Memo memo, Signature signature) {
        log(stamp, changes, memo, signature, null);
    }

    private void log(
            Tau stamp, List<Change> changes, @Nullable Memo memo, Signature signature, @Nullable Boolean more) {
        Encoder entry =
                new Encoder(96 + 64 * changes.size()).tau(core.meta.lastLogged).number(changes.size());
        for (Change change : changes) {
            change.write(entry, stamp);
        }
        if (memo != null) {
            byte[] record = memo.write(new Encoder().tau(stamp)).toBytes();
            core.batch.put(Space.REQUEST.key().text(memo.id()), record);
            entry.text(memo.id()).bytes(record);
        }
        Signatures.put(stamp.clock(), signature, core.batch);
        if (more == null) {
            Signatures.appendTo(entry, memo != null, signature);
        } else {
            // It comes after the pages of history and of aliases.
            Signatures.appendEvenIfNone(entry, memo != null, signature)
                    .bytes(Batch.NOTHING)
                    .bytes(Batch.NOTHING)
                    .number(more ? 1 : 0);
        }
        core.delivery.deposits.log().append(stamp, entry.toBytes());
    }
}
