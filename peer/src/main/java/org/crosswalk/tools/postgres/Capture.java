package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Moves the applications' commits into the outbox and the base, and notes in the same transaction how far it has read the log. */
final class Capture {
    /** When more commits than this wait, they share transactions at the peer, each of which waits for its disk. */
    private static final int WAITING_BATCHES = 16;

    private static final int ROWS_A_BATCH = 1_000;
    private static final int ROWS_AT_A_TIME = 16_000;

    private final Session session;
    private final Session marker;
    private final Installation installation;
    private final Slot slot;
    private final Outbox outbox;
    private final Map<RowKey, RowChange> unsent = new HashMap<>();

    Capture(Outbox outbox, Session marker, Slot slot) {
        this.session = outbox.session();
        this.installation = outbox.installation();
        this.marker = marker;
        this.slot = slot;
        this.outbox = outbox;
    }

    /** Goes on in the log if that has all commits since the base. Otherwise it takes the differences between the tables and the base. */
    void start(Reporter reporter) throws SQLException, IOException {
        List<String> lsn = session.texts("""
                SELECT lsn FROM crosswalk.state JOIN pg_replication_slots r ON slot_name = slot
                WHERE wal_status <> 'lost' AND to_jsonb(r) ->> 'invalidation_reason' IS NULL AND shape = ?""", installation.shape());
        if (!lsn.isEmpty()) {
            slot.start(Long.parseLong(lsn.getFirst()));
            return;
        }
        reporter.note("Reading all rows of PostgreSQL, once its open transactions have ended.");
        session.run("UPDATE crosswalk.state SET lsn = NULL");
        session.commit();
        slot.create(session);
        // A first copy is no commit of anybody's, and other campuses may show it as it comes.
        boolean isFirst = session.texts("SELECT shape FROM crosswalk.state").isEmpty();
        int parts = new Differences(session, installation, SharedTable::name, part -> {
                    session.writeBases(RowChange.net(part).values());
                    outbox.add(UUID.randomUUID(), Lists.partition(part, 1));
                })
                .read("Reading PostgreSQL", reporter);
        outbox.setInParts(outbox.isInParts() || (parts > 1 && !isFirst));
        // A table that has been rewritten or truncated meanwhile has looked empty.
        installation.requireSameShape(session);
        session.run("UPDATE crosswalk.state SET lsn = ?, shape = ?", slot.readLsn(), installation.shape());
        for (SharedTable shared : installation.tables().values()) {
            session.run("ANALYZE " + shared.base());
        }
        session.commit();
    }

    /** Takes all commits so far, in transactions of its own, for a caller that sends them next. */
    void takeToSend() throws SQLException {
        unsent.clear();
        take(mark(), true);
    }

    /** Takes all commits so far in the caller's transaction, and remembers them as {@link #unsent}. */
    void takeMore() throws SQLException {
        take(mark(), false);
    }

    @Nullable
    RowChange unsent(RowKey key) {
        return unsent.get(key);
    }

    private String mark() throws SQLException {
        String mark = UUID.randomUUID().toString();
        marker.mark(mark);
        marker.commit();
        return mark;
    }

    private void take(String mark, boolean isCommitting) throws SQLException {
        for (boolean isReached = false; !isReached; ) {
            List<List<Slot.Write>> commits = new ArrayList<>();
            for (double weight = 0; !isReached && weight < ROWS_AT_A_TIME; weight += slot.weight()) {
                List<Slot.Write> writes = slot.next(mark);
                isReached = writes == null;
                if (writes != null && !writes.isEmpty()) {
                    commits.add(writes);
                }
            }
            Collection<RowChange> changes = commits.isEmpty() ? List.of() : store(commits);
            if (isCommitting) {
                session.commit();
                slot.confirm();
            } else {
                changes.forEach(change -> unsent.merge(change.key(), change, RowChange::then));
            }
        }
    }

    private Collection<RowChange> store(List<List<Slot.Write>> logged) throws SQLException {
        Map<RowKey, List<Value>> rows = session.findInBases(
                installation,
                logged.stream()
                        .flatMap(List::stream)
                        .map(Slot.Write::oldKey)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()));
        List<List<RowChange>> commits = new ArrayList<>();
        for (List<Slot.Write> writes : logged) {
            List<RowChange> changes = new ArrayList<>();
            for (Slot.Write write : writes) {
                replay(write, rows, changes);
            }
            commits.add(RowChange.net(changes).values().stream()
                    .filter(change -> !change.isEmpty())
                    .toList());
        }
        commits.removeIf(List::isEmpty);
        Collection<RowChange> net = RowChange.net(Iterables.concat(commits)).values();
        try {
            session.writeBases(net);
        } catch (SQLException e) {
            throw Session.isRefusal(e) ? new Slot.GapException("the log does not fit the rows: " + e.getMessage()) : e;
        }
        int batches = Math.max(
                1 + net.size() / ROWS_A_BATCH, WAITING_BATCHES - outbox.unsent().size());
        for (var batch : Lists.partition(commits, Math.max(1, Math.ceilDiv(commits.size(), batches)))) {
            outbox.add(UUID.randomUUID(), batch);
        }
        session.run("UPDATE crosswalk.state SET lsn = ?", slot.readLsn());
        return net;
    }

    private static void replay(Slot.Write write, Map<RowKey, List<Value>> rows, List<RowChange> changes)
            throws SQLException {
        SharedTable shared = write.shared();
        RowKey oldKey = write.oldKey();
        List<Value> old = oldKey == null ? null : rows.remove(oldKey);
        if (oldKey != null && old == null) {
            throw new Slot.GapException("the log changes a row of " + shared.name() + " that it never inserted");
        }
        List<Value> row = new ArrayList<>();
        for (Value value : Objects.requireNonNullElse(write.row(), List.<Value>of())) {
            row.add(value != null ? value : Objects.requireNonNull(old).get(row.size()));
        }
        RowKey key = row.isEmpty() ? null : shared.keyOf(row);
        boolean staysPut = Objects.equals(key, oldKey);
        if (oldKey != null && !staysPut) {
            changes.add(new RowChange(shared, oldKey, old, null));
        }
        if (key != null) {
            rows.put(key, row);
            changes.add(
                    staysPut
                            ? new RowChange(shared, key, old, row)
                            : new RowChange(shared, key, null, row).from(oldKey));
        }
    }
}
