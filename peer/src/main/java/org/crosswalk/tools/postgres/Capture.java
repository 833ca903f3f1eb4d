package org.crosswalk.tools.postgres;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Moves the applications' commits into the outbox and the base, and notes in the same transaction how far it has read the log. As a lane
 * it has those that it has taken since the outbox was last sent.
 */
final class Capture implements Lane {
    private static final int ROWS_AT_A_TIME = 16_000;
    private static final Set<String> NO_PUBLICATION_OR_SPARE_SLOT = Set.of("42704", "53400");
    private static final String WAITING = "Reading all rows of PostgreSQL, once its open transactions have ended.";

    private final Session session;
    private final Session marker;
    private final Installation installation;
    private final Slot slot;
    private final Outbox outbox;
    private final PeerRows peer;
    private final Set<Consent> consents;
    private final RowsInDoubt inDoubt;
    private final Map<UUID, Changes> unsent = new LinkedHashMap<>();

    Capture(Outbox outbox, Session marker, Slot slot, PeerRows peer, Set<Consent> consents)
            throws SQLException, IOException {
        inDoubt = new RowsInDoubt(outbox.session(), outbox.installation());
        this.consents = consents;
        this.peer = peer;
        this.session = outbox.session();
        this.installation = outbox.installation();
        this.marker = marker;
        this.slot = slot;
        this.outbox = outbox;
    }

    RowsInDoubt inDoubt() {
        return inDoubt;
    }

    /** Goes on in the log if that has all commits since the base. Otherwise it takes the differences between the tables and the base. */
    void start(Reporter reporter) throws SQLException, IOException, InterruptedException {
        List<String> shape = session.texts("SELECT shape FROM crosswalk.state");
        List<String> lsn = session.texts("SELECT lsn FROM crosswalk.state");
        boolean hasLog = !lsn.isEmpty() && slot.resume(Long.parseLong(lsn.getFirst()));
        if (shape.isEmpty()) {
            compareWithoutTheLog(Outbox.Source.FIRST_COPY, reporter);
        } else if (!hasLog || !shape.contains(installation.shape().rows())) {
            reporter.note("All rows will be compared, since the log "
                    + (hasLog ? "does not tell all that has become of them." : "is lost."));
            if (hasLog && salvageTheLog(reporter) instanceof KeyTrail trail) {
                compare(Outbox.Source.APPLICATIONS, trail, reporter);
            } else {
                compareWithoutTheLog(Outbox.Source.LOST_LOG, reporter);
            }
        }
        Alterations.forget(session, installation);
    }

    /**
     * Takes what commits it can, and starts a transaction that sees all others. Gives what the log says of their keys, or null if it cannot be
     * read, as when the publication was dropped.
     */
    private @Nullable KeyTrail salvageTheLog(Reporter reporter) throws SQLException {
        Alterations alterations = new Alterations(session, installation);
        try {
            takeWhileItFits(mark(), alterations);
            if (!slot.resume(Long.parseLong(
                    session.texts("SELECT lsn FROM crosswalk.state").getFirst()))) {
                return null;
            }
            session.commit();
            reporter.note(WAITING);
            KeyTrail trail = alterations.newTrail();
            slot.skipToNow(session, trail);
            return trail;
        } catch (SQLException e) {
            if (!(e instanceof Slot.GapException)
                    && !NO_PUBLICATION_OR_SPARE_SLOT.contains(String.valueOf(e.getSQLState()))) {
                throw e;
            }
            session.rollback();
            return null;
        }
    }

    /** These commits may have done more than the log tells, so other campuses show them together with the comparison. */
    private void takeWhileItFits(String mark, Alterations alterations) throws SQLException {
        try {
            while (slot.next(mark) instanceof Slot.Commit commit
                    && commit.writes().stream().noneMatch(write -> alterations.mayMislead(write.shared()))) {
                if (!commit.writes().isEmpty()) {
                    var _ = store(List.of(commit));
                    outbox.setInParts(true);
                    session.commit();
                }
            }
        } catch (Slot.GapException _) {
            session.rollback();
        }
    }

    private void compareWithoutTheLog(Outbox.Source source, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        reporter.note(WAITING);
        session.run("UPDATE crosswalk.state SET lsn = NULL");
        outbox.doubtAll();
        session.commit();
        slot.create(session);
        compare(source, new KeyTrail(Map.of()), reporter);
    }

    /** In the transaction that the slot has started. */
    private void compare(Outbox.Source source, KeyTrail trail, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        List<String> truncatedBefore = session.texts("SELECT unnest(truncated) FROM crosswalk.state");
        for (SharedTable shared : installation.tables().values()) {
            if (inDoubt.areIn(shared)) {
                trail.noteDoubts(shared.table().name());
            }
            if (truncatedBefore.contains(String.valueOf(shared.oid()))) {
                trail.noteTruncated(shared.table().name());
            }
        }
        inDoubt.clear(consents.contains(Consent.IN_PARTS));
        Pairing pairing = new Pairing(
                session, shared -> shared, shared -> Pairing.inPostgres(shared, trail.wasTruncated(shared)), trail);
        Differences differences = new Differences(session, installation, pairing);
        if (source == Outbox.Source.FIRST_COPY) {
            differences.inSmallParts();
        } else if (!consents.contains(Consent.PAIR_BY_NAMES)) {
            Set<RowKey> leftToTheSteps = new HashSet<>();
            differences.checkedBy(
                    (shared, pairs) ->
                            new DoubtfulPairs(outbox, peer, trail, inDoubt, leftToTheSteps, shared, pairs).findAll(),
                    inDoubt);
        }
        int parts = differences.read("Reading PostgreSQL", reporter, part -> {
            Changes whole = Changes.inTurn(part);
            session.writeBases(whole.list());
            // Nothing says which of the differences were one commit. So a refusal holds them all.
            outbox.add(UUID.randomUUID(), source == Outbox.Source.FIRST_COPY ? part : List.of(whole), source);
        });
        // A first copy is no commit of anybody's, and other campuses may show it as it comes.
        boolean isInParts = parts > 1 && source != Outbox.Source.FIRST_COPY;
        if (isInParts && !consents.contains(Consent.IN_PARTS)) {
            throw Consent.toPartsIsLacking("more has changed at once than one transaction can have (%,d rows or %,d MB)"
                    .formatted(installation.mostRows(), (long)
                            (installation.mostRows() * RowChange.CHARS_OF_A_ROW / 1e6)));
        }
        outbox.setInParts(outbox.isInParts() || isInParts);
        // A table that has been rewritten or truncated meanwhile has looked empty.
        installation.requireSameShape(session);
        Optional<String> doubts = inDoubt.conclude();
        // The next comparison has to know of these as well.
        String[] truncated = installation.tables().values().stream()
                .filter(shared -> trail.wasTruncated(shared) && inDoubt.areIn(shared))
                .map(shared -> String.valueOf(shared.oid()))
                .toArray(String[]::new);
        session.run(
                "UPDATE crosswalk.state SET lsn = ?, shape = ?, truncated = ?::bigint[]",
                slot.readLsn(),
                installation.shape().rows(),
                truncated);
        for (SharedTable shared : installation.tables().values()) {
            session.run("ANALYZE " + shared.base());
        }
        session.commit();
        doubts.ifPresent(reporter::note);
    }

    /** Takes all commits so far, in transactions of its own, for a caller that sends them next. */
    void takeToSend() throws SQLException {
        unsent.clear();
        if (slot.mayHaveMore()) {
            take(mark(), true);
        }
        if (slot.isDueToBeFreed()) {
            session.run("UPDATE crosswalk.state SET lsn = ?", slot.readLsn());
            session.commit();
            slot.free();
        }
    }

    /** Takes all commits so far in the caller's transaction. */
    void takeMore() throws SQLException {
        take(mark(), false);
    }

    @Override
    public Map<UUID, Changes> waiting() {
        return unsent;
    }

    @Override
    public void replace(UUID id, Changes commit) throws SQLException {
        unsent.put(id, commit);
        outbox.replace(id, commit);
    }

    private String mark() throws SQLException {
        String mark = UUID.randomUUID().toString();
        marker.mark(mark);
        marker.commit();
        return mark;
    }

    private void take(String mark, boolean isCommitting) throws SQLException {
        for (boolean isReached = false; !isReached; ) {
            List<Slot.Commit> commits = new ArrayList<>();
            for (double weight = 0; !isReached && weight < ROWS_AT_A_TIME; weight += slot.weight()) {
                Slot.Commit commit = slot.next(mark);
                isReached = commit == null;
                if (commit != null && !commit.writes().isEmpty()) {
                    commits.add(commit);
                }
            }
            // One of these commits may have done more than the log tells.
            if (!commits.isEmpty() || !isCommitting) {
                installation.requireSameShape(session);
            }
            Map<UUID, Changes> stored = commits.isEmpty() ? Map.of() : store(commits);
            if (isCommitting) {
                session.commit();
            } else {
                unsent.putAll(stored);
            }
        }
    }

    private Map<UUID, Changes> store(List<Slot.Commit> logged) throws SQLException {
        Map<RowKey, List<Value>> rows = session.findInBases(
                installation,
                logged.stream()
                        .flatMap(commit -> commit.writes().stream())
                        .map(Slot.Write::oldKey)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()));
        Map<UUID, Changes> commits = new LinkedHashMap<>();
        for (Slot.Commit commit : logged) {
            Changes changes = inDoubt.holdBack(commit.writes(), rows) ? Changes.NONE : replay(commit.writes(), rows);
            if (!changes.isEmpty()) {
                commits.put(commit.id(), changes);
            }
        }
        outbox.addCommits(commits, Maps.transformValues(Maps.uniqueIndex(logged, Slot.Commit::id), Slot.Commit::time));
        var refusal = session.attempt(() ->
                session.writeBases(Changes.inTurn(List.copyOf(commits.values())).list()));
        if (refusal.isPresent()) {
            throw new Slot.GapException(
                    "the log does not fit the rows: " + refusal.get().getMessage());
        }
        session.run("UPDATE crosswalk.state SET lsn = ?", slot.readLsn());
        return commits;
    }

    private static Changes replay(List<Slot.Write> writes, Map<RowKey, List<Value>> rows) throws SQLException {
        List<RowChange> changes = new ArrayList<>();
        for (Slot.Write write : writes) {
            List<Value> old = rows.remove(write.oldKey());
            if (write.oldKey() != null && old == null) {
                throw new Slot.GapException(
                        "the log changes a row of " + write.shared().name() + " that it never inserted");
            }
            List<Value> row = new ArrayList<>();
            for (Value value : Objects.requireNonNullElse(write.row(), List.<Value>of())) {
                row.add(value != null ? value : Objects.requireNonNull(old).get(row.size()));
            }
            RowChange change = new RowChange(write.shared(), old, row.isEmpty() ? null : row);
            if (change.newKey() instanceof RowKey key && rows.put(key, row) != null) {
                throw new Slot.GapException(
                        "the log inserts a row of " + write.shared().name() + " twice");
            }
            if (!changes.isEmpty() && changesPartition(changes.getLast(), change)) {
                change = change.with(changes.removeLast().before(), row);
            }
            changes.add(change);
        }
        return Changes.inTurn(changes.stream()
                .filter(change -> !change.isEmpty())
                .map(change -> Changes.of(List.of(change)))
                .toList());
    }

    /**
     * For an update across partitions that {@link PartitionMoves} has not marked, as in the log that an earlier release has left. It looks like a
     * DELETE and an INSERT, and therefore it must keep a generated id. Or else nothing but the partition may differ, and that may not be who the row is or whose.
     */
    private static boolean changesPartition(RowChange delete, RowChange insert) {
        SharedTable shared = insert.shared();
        if (delete.after() != null || insert.before() != null || delete.shared().oid() != shared.oid()) {
            return false;
        }
        RowChange move = insert.with(delete.before(), insert.after());
        List<Integer> changed = move.changedColumns();
        Predicate<Integer> isOfThePartition = i -> shared.columns().get(i).isPartitionKey();
        boolean keepsItsId = shared.key().stream()
                .anyMatch(i -> shared.columns().get(i).generator() != null
                        && !shared.table().isByClock(i)
                        && !changed.contains(i));
        return move.isMove()
                && !changed.containsAll(shared.key())
                && (keepsItsId
                        ? changed.stream().filter(shared.key()::contains).allMatch(isOfThePartition)
                        : changed.stream().allMatch(isOfThePartition)
                                && move.newParents().isEmpty());
    }
}
