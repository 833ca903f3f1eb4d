package org.crosswalk.tools.postgres;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.jspecify.annotations.Nullable;

/** Finds what PostgreSQL lacks of the peer's tables: from the stream of changes, or else by comparing all rows. */
final class Arrivals implements AutoCloseable {
    private static final int REFUSED_FILLS = 10;
    private static final int TRIES_WHILE_OTHERS_WAIT = 5;

    private final Database database;
    private final Session session;
    private final Installation installation;
    private final Outbox outbox;
    private final PeerWriter sent;
    private final RowWriter writer;
    private final RefusedTransactions holds;
    private final Reporter reporter;
    private final RemoteTables remote;
    private final Placeholders placeholders;
    private final PendingSteps pending;
    private @Nullable PeerChanges stream;

    Arrivals(Database database, Outbox outbox, PeerWriter sent, RowWriter writer, Reporter reporter)
            throws SQLException, IOException {
        this.database = database;
        this.outbox = outbox;
        this.sent = sent;
        this.writer = writer;
        this.reporter = reporter;
        session = outbox.session();
        installation = outbox.installation();
        pending = new PendingSteps(2 * PeerChanges.mostRows(installation));
        remote = sent.remote();
        holds = new RefusedTransactions(session, installation, "PostgreSQL", reporter);
        placeholders = new Placeholders(session, sent);
    }

    /** Opens the stream where the last arrival has left it, if the peer still has that place. */
    void resume() throws SQLException, IOException, InterruptedException {
        for (String place : session.texts("SELECT event FROM crosswalk.state")) {
            try {
                stream = new PeerChanges(remote.client(), installation, place);
                for (Outbox.Batch batch : outbox.sentInThisRound()) {
                    outbox.commits(batch.id()).forEach(sent::noteSent);
                }
            } catch (ApiException e) {
                if (e.status() != 410) {
                    throw e;
                }
                if (!PeerChanges.isAfter(remote.client().lastEventId(), place)) {
                    new PeerLosses(remote.client()).requireNeighbour();
                }
            }
        }
    }

    void requireUnbroken() throws IOException {
        if (stream != null) {
            stream.requireUnbroken();
        }
    }

    /** Each commit in the base must have been sent or held. Tells whether PostgreSQL has all now. */
    boolean write() throws SQLException, IOException, InterruptedException {
        try {
            follow(stream != null ? stream : compareAll());
            return true;
        } catch (RowWriter.BusyException _) {
            session.commit();
            return false;
        }
    }

    private void follow(PeerChanges changes) throws SQLException, IOException, InterruptedException {
        Map<RowKey, Boolean> sentKeys = sent.takeSentKeys();
        if (sentKeys == null) {
            throw new PeerChanges.GapException();
        }
        pending.add(changes.read());
        List<RowKey> keys = sentKeys.keySet().stream()
                .filter(key -> !pending.has(key) && key.isReal())
                .toList();
        if (!keys.isEmpty()) {
            var found = new PeerRows(remote).find(keys);
            for (RowKey key : keys) {
                pending.add(new RowChange(installation.table(key.table()), key, null, found.get(key)));
            }
            pending.add(changes.read());
        }
        fillIds(changes);
        if (!pending.isEmpty()) {
            var base = session.findInBases(installation, Collections2.transform(pending.latest(), RowChange::key));
            List<PeerChanges.Step> steps = pending.changes(
                    key -> holds.changeOf(key) instanceof RowChange held
                            ? held.appliedTo(base.get(key))
                            : base.get(key),
                    key -> sentKeys.getOrDefault(key, false));
            keepEntriesOfThePeer(steps);
            settle(Lists.transform(steps, PeerChanges.Step::rows));
            session.run("UPDATE crosswalk.state SET event = ?, round = round + 1", changes.place());
            session.commit();
            pending.clear();
        }
        if (holds.isDue()) {
            holds.retry(writer);
        }
    }

    /** What other clients have entered at the peer is in PostgreSQL from now on, and so it outlasts the peer's disk too. */
    private void keepEntriesOfThePeer(List<PeerChanges.Step> steps) throws SQLException, IOException {
        Set<String> known = steps.isEmpty() ? Set.of() : Set.copyOf(outbox.transactionsOfThisRound());
        String origin = remote.peer().name() + ":";
        List<RowChange> entered = new ArrayList<>();
        String last = null;
        for (PeerChanges.Step step : steps) {
            List<String> names = step.transactions();
            if (!names.isEmpty() && names.stream().allMatch(name -> name.startsWith(origin) && !known.contains(name))) {
                entered.addAll(step.rows());
                last = names.getLast();
            }
        }
        if (last != null && new PeerLosses(remote.client()).isKnown(last)) {
            outbox.markSent(UUID.randomUUID(), RowChange.net(entered).values(), last);
        }
    }

    /** As one transaction if that can be done, and otherwise in halves. */
    private void settle(List<List<RowChange>> steps) throws SQLException, IOException {
        boolean isSettled = false;
        try {
            isSettled = steps.isEmpty() || holds.settle(UUID.randomUUID(), steps, writer);
        } catch (RowWriter.BusyException e) {
            if (steps.size() == 1) {
                throw e;
            }
        }
        session.commit();
        if (!isSettled) {
            settle(steps.subList(0, steps.size() / 2));
            settle(steps.subList(steps.size() / 2, steps.size()));
        }
    }

    private void fillIds(PeerChanges changes) throws SQLException, IOException, InterruptedException {
        int refusals = 0;
        while (pending.latest().stream().anyMatch(row -> Placeholders.fillable(row) >= 0)) {
            Optional<String> refusal = placeholders.fill(pending.latest());
            if (refusal.isPresent() && ++refusals == REFUSED_FILLS) {
                throw new IOException("the peer refuses ids from PostgreSQL: " + refusal.get());
            }
            pending.add(changes.read());
        }
    }

    /** The tables are copied one after another, and the steps since the start make one state of them. */
    private PeerChanges compareAll() throws SQLException, IOException, InterruptedException {
        session.run("UPDATE crosswalk.state SET event = NULL");
        holds.clear();
        session.commit();
        PeerRows rows = new PeerRows(remote);
        for (SharedTable shared : installation.tables().values()) {
            if (shared.columns().stream().anyMatch(column -> column.generator() != null)
                    && remote.client().status().placeholders() > 0) {
                rows.scan(shared, "Giving ids to", reporter, placeholders::fill);
            }
        }
        var _ = sent.takeSentKeys();
        PeerChanges changes =
                new PeerChanges(remote.client(), installation, remote.client().lastEventId());
        stream = changes;
        try (Session copy = new Session(database)) {
            copy.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            for (SharedTable shared : installation.tables().values()) {
                copy.run("CREATE TABLE %s (LIKE %s)".formatted(copyOf(shared), shared.base()));
                rows.scan(shared, "Reading the peer's", reporter, some -> addToCopy(copy, shared, some));
                copy.run("ANALYZE " + copyOf(shared));
            }
            pending.add(changes.read());
            fillIds(changes);
            var byTable = RowChange.byTable(pending.latest());
            pending.clear();
            for (List<RowChange> some : byTable) {
                SharedTable shared = some.getFirst().shared();
                copy.write(shared, copyOf(shared), Lists.transform(some, row -> row.with(List.of(), null)));
                addToCopy(copy, shared, some);
            }
            // After the first copy the parts share one transaction, since any of the peer's may span them all.
            boolean isFirst = session.texts("SELECT round FROM crosswalk.state").contains("0");
            var _ = new Differences(copy, installation, Arrivals::copyOf, part -> {
                        settlePatiently(part);
                        if (isFirst) {
                            session.commit();
                        }
                    })
                    .read("Writing PostgreSQL", reporter);
            // A row may have been refused for want of a later part.
            patiently(() -> holds.retry(writer));
            session.commit();
        }
        pending.add(List.of(new PeerChanges.Step(List.of(), List.of())));
        return changes;
    }

    private void addToCopy(Session copy, SharedTable shared, List<RowChange> rows) throws SQLException, IOException {
        List<RowChange> inserts = new ArrayList<>();
        for (RowChange row : rows) {
            if (Placeholders.lackingIds(shared, row.after()).isEmpty()) {
                inserts.add(row.with(null, Placeholders.withStandIns(shared, row.after())));
            } else {
                pending.add(row);
            }
        }
        copy.write(shared, copyOf(shared), inserts);
    }

    /** Its rows are parted only to find those that PostgreSQL refuses. */
    private void settlePatiently(List<RowChange> part) throws SQLException, IOException {
        patiently(() -> {
            if (!holds.settle(UUID.randomUUID(), Lists.partition(part, 1), writer)) {
                settlePatiently(part.subList(0, part.size() / 2));
                settlePatiently(part.subList(part.size() / 2, part.size()));
            }
        });
    }

    /** Waits for an application's lock, but gives all its own up if an application waits for those. */
    private void patiently(Session.Work<IOException> work) throws SQLException, IOException {
        for (int tries = 1; ; tries++) {
            try {
                work.run();
                return;
            } catch (RowWriter.BusyException e) {
                if (tries >= TRIES_WHILE_OTHERS_WAIT
                        && !session.texts(
                                        "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")
                                .isEmpty()) {
                    throw new SQLException("an application has locked a row of a large arrival", e.getSQLState(), e);
                }
            }
        }
    }

    private static String copyOf(SharedTable shared) {
        return "pg_temp.copy_" + shared.oid();
    }

    @Override
    public void close() throws IOException {
        if (stream != null) {
            stream.close();
        }
    }
}
