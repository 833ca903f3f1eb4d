package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;

/**
 * Moves the applications' commits into the outbox and the base, and notes in the same transaction how far it has read the log. As a lane
 * it has those that it has taken since the outbox was last sent.
 */
final class Capture implements Lane {
    private static final int ROWS_AT_A_TIME = 16_000;

    /** A column's version changes with ALTER COLUMN, which may give the rows other keys, and not with VACUUM FULL. */
    private static final String KEY_VERSIONS = """
            SELECT conrelid, concat_ws(' ', conrelid, attnum, a.xmin) AS version FROM pg_constraint
              JOIN pg_attribute a ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE contype = 'p' AND conrelid IN (SELECT prrelid FROM pg_publication_rel)""";

    /** The tables whose keys may have been rewritten since the last start, and those that refer to them. */
    private static final String REKEYED = "WITH k AS (" + KEY_VERSIONS + "), " + """
            altered AS (SELECT conrelid FROM k, crosswalk.state WHERE (version = ANY (key_versions)) IS NOT TRUE)
            TABLE altered UNION SELECT conrelid FROM pg_constraint WHERE confrelid IN (TABLE altered)""";

    private final Session session;
    private final Session marker;
    private final Installation installation;
    private final Slot slot;
    private final Outbox outbox;
    private final Map<UUID, Changes> unsent = new LinkedHashMap<>();

    Capture(Outbox outbox, Session marker, Slot slot) {
        this.session = outbox.session();
        this.installation = outbox.installation();
        this.marker = marker;
        this.slot = slot;
        this.outbox = outbox;
    }

    /** Goes on in the log if that has all commits since the base. Otherwise it takes the differences between the tables and the base. */
    void start(Reporter reporter) throws SQLException, IOException, InterruptedException {
        List<String> shape = session.texts("SELECT shape FROM crosswalk.state");
        List<String> lsn = session.texts("SELECT lsn FROM crosswalk.state");
        boolean hasLog = !lsn.isEmpty() && slot.resume(Long.parseLong(lsn.getFirst()));
        if (shape.isEmpty()) {
            compare(Outbox.Source.FIRST_COPY, reporter);
        } else if (!hasLog || !shape.contains(installation.shape().rows())) {
            reporter.note("All rows will be compared, since the log "
                    + (hasLog ? "does not tell all that has become of them." : "is lost."));
            compare(hasLog && salvageTheLog() ? Outbox.Source.APPLICATIONS : Outbox.Source.LOST_LOG, reporter);
        }
        session.run("UPDATE crosswalk.state SET key_versions = ARRAY(SELECT version FROM (" + KEY_VERSIONS + ") k)");
        session.commit();
    }

    /** Takes what commits it can, and notes the tables that were truncated after those. Tells whether the log can be read, which it cannot if the publication was dropped. */
    private boolean salvageTheLog() throws SQLException {
        Set<Long> tables;
        try {
            takeWhileItFits(mark());
            if (!slot.resume(Long.parseLong(
                    session.texts("SELECT lsn FROM crosswalk.state").getFirst()))) {
                return false;
            }
            tables = slot.truncatedBefore(mark());
        } catch (SQLException e) {
            if (!"42704".equals(e.getSQLState())) {
                throw e;
            }
            return false;
        }
        session.run("UPDATE crosswalk.state SET truncated = truncated || ?::bigint[]", (Object)
                tables.toArray(Long[]::new));
        return true;
    }

    /**
     * Only the log can tell a corrected name from another row. These commits may have done more than it tells, so other campuses show them
     * together with the comparison. It says nothing of what is done to partitions or by ALTER COLUMN, so those keys may be other rows' by now.
     */
    private void takeWhileItFits(String mark) throws SQLException {
        List<String> rekeyed = session.texts(REKEYED);
        try {
            while (slot.next(mark) instanceof Slot.Commit commit
                    && commit.writes().stream()
                            .noneMatch(write -> write.shared().isPartitioned()
                                    || rekeyed.contains(
                                            String.valueOf(write.shared().oid())))) {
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

    private void compare(Outbox.Source source, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        reporter.note("Reading all rows of PostgreSQL, once its open transactions have ended.");
        session.run("UPDATE crosswalk.state SET lsn = NULL");
        List<String> truncated = session.texts("SELECT unnest(truncated) FROM crosswalk.state");
        session.commit();
        slot.create(session);
        Pairing pairing = new Pairing(
                session,
                shared -> shared,
                shared -> Pairing.inPostgres(shared, truncated.contains(String.valueOf(shared.oid()))));
        Differences differences = new Differences(session, installation, pairing, part -> {
            session.writeBases(Changes.inTurn(part).list());
            outbox.add(UUID.randomUUID(), part, source);
        });
        int parts = (source == Outbox.Source.FIRST_COPY ? differences.inSmallParts() : differences)
                .read("Reading PostgreSQL", reporter);
        // A first copy is no commit of anybody's, and other campuses may show it as it comes.
        outbox.setInParts(outbox.isInParts() || (parts > 1 && source != Outbox.Source.FIRST_COPY));
        // A table that has been rewritten or truncated meanwhile has looked empty.
        installation.requireSameShape(session);
        session.run(
                "UPDATE crosswalk.state SET lsn = ?, shape = ?, truncated = '{}'",
                slot.readLsn(),
                installation.shape().rows());
        for (SharedTable shared : installation.tables().values()) {
            session.run("ANALYZE " + shared.base());
        }
        session.commit();
    }

    /** Takes all commits so far, in transactions of its own, for a caller that sends them next. */
    void takeToSend() throws SQLException {
        unsent.clear();
        take(mark(), true);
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
            Changes changes = replay(commit.writes(), rows);
            if (!changes.isEmpty()) {
                commits.put(commit.id(), changes);
                outbox.add(commit.id(), List.of(changes), Outbox.Source.APPLICATIONS);
            }
        }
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
     * The log has an update that takes a row to another partition as a delete and then an insert. So are two statements, and therefore nothing
     * but the partition may differ, and that may not be who the row is or whose.
     */
    private static boolean changesPartition(RowChange delete, RowChange insert) {
        SharedTable shared = insert.shared();
        if (delete.after() != null || insert.before() != null || delete.shared().oid() != shared.oid()) {
            return false;
        }
        RowChange move = insert.with(delete.before(), insert.after());
        return move.isMove()
                && !move.changedColumns().containsAll(shared.key())
                && move.changedColumns().stream()
                        .allMatch(i -> shared.columns().get(i).isPartitionKey())
                && move.newParents().isEmpty();
    }
}
