package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;

/**
 * The commits that PostgreSQL has acknowledged, until two peers have them. A batch of them is sent as one transaction. A round is
 * the time between two advances of the place in the peer's stream. The caller commits.
 */
record Outbox(Session session, Installation installation) {
    /** @param wasSent the peer has taken it once, and may have lost it */
    record Batch(UUID id, long rows, boolean wasSent) {}

    void add(UUID id, List<? extends Collection<RowChange>> commits) throws SQLException {
        session.run(
                "INSERT INTO crosswalk.outbox (id, row_count, commits) VALUES (?, ?, ?)",
                id,
                commits.stream().mapToInt(Collection::size).sum(),
                ChangeJson.write(commits));
    }

    List<List<RowChange>> commits(UUID id) throws SQLException, IOException {
        return ChangeJson.read(
                session.texts("SELECT commits FROM crosswalk.outbox WHERE id = ?", id)
                        .getFirst(),
                installation);
    }

    /** Whether some of the unsent batches are parts of one commit. */
    boolean isInParts() throws SQLException {
        return session.texts("SELECT in_parts FROM crosswalk.state").contains("t");
    }

    void setInParts(boolean isInParts) throws SQLException {
        session.run("UPDATE crosswalk.state SET in_parts = ?", isInParts);
    }

    List<Batch> unsent() throws SQLException {
        return batches("transaction IS NULL");
    }

    List<Batch> sentInThisRound() throws SQLException {
        return batches("round = (SELECT round FROM crosswalk.state)");
    }

    List<String> transactionsOfThisRound() throws SQLException {
        return session.texts(
                "SELECT transaction FROM crosswalk.outbox WHERE round = (SELECT round FROM crosswalk.state)");
    }

    private List<Batch> batches(String condition) throws SQLException {
        return session
                .rows("SELECT id, row_count, sent IS NOT NULL FROM crosswalk.outbox WHERE " + condition
                        + " ORDER BY sent, batch, place")
                .stream()
                .map(row -> new Batch(
                        UUID.fromString(row.get(0)),
                        Long.parseLong(row.get(1)),
                        row.get(2).equals("t")))
                .toList();
    }

    /** Adds the two halves of a batch, in its place. */
    List<UUID> split(UUID id, List<List<RowChange>> commits) throws SQLException {
        List<UUID> halves = new ArrayList<>();
        int size = Math.ceilDiv(commits.size(), 2);
        for (List<List<RowChange>> half : Lists.partition(commits, size)) {
            halves.add(UUID.randomUUID());
            add(halves.getLast(), half);
            session.run(
                    "UPDATE crosswalk.outbox SET (sent, batch, place) = (SELECT sent, batch, place || ? FROM crosswalk.outbox WHERE id = ?) WHERE id = ?",
                    halves.size(),
                    id,
                    halves.getLast());
        }
        return halves;
    }

    void dropUnlessSent(UUID id) throws SQLException {
        session.run("DELETE FROM crosswalk.outbox WHERE id = ? AND transaction IS NULL", id);
    }

    /** @param transaction the peer's name for it, or empty if that is not known */
    void markSent(UUID id, Collection<RowChange> changes, String transaction) throws SQLException {
        String update = """
                UPDATE crosswalk.outbox SET transaction = ?, sent = nextval('crosswalk.outbox_batch_seq'), since = now(),
                  round = (SELECT round FROM crosswalk.state) WHERE id = ? RETURNING id""";
        if (session.texts(update, transaction, id).isEmpty()) {
            add(id, List.of(changes));
            session.run(update, transaction, id);
        }
    }

    interface Receipts {
        boolean has(String transaction) throws IOException;
    }

    /** A peer loses only the end of its log, so the search ends at the latest that it has. A receipt of that costs as much as its rows. */
    void unsendLost(Receipts receipts) throws SQLException, IOException {
        List<String> lost = new ArrayList<>(List.of(""));
        for (String transaction : session.texts("""
                SELECT transaction FROM crosswalk.outbox WHERE transaction <> ''
                ORDER BY split_part(transaction, ':', 2)::numeric DESC""")) {
            if (receipts.has(transaction)) {
                break;
            }
            lost.add(transaction);
        }
        session.run("UPDATE crosswalk.outbox SET transaction = NULL WHERE transaction = ANY (?)", (Object)
                lost.toArray(String[]::new));
    }

    /** Drops the rounds before those of the last so many transactions, and any that is a week old, and notes the last that goes. */
    void prune(long kept) throws SQLException {
        session.run("""
                WITH kept AS (SELECT round, since FROM crosswalk.outbox WHERE sent IS NOT NULL ORDER BY sent DESC LIMIT ?),
                gone AS (DELETE FROM crosswalk.outbox WHERE transaction IS NOT NULL AND round < least(
                  (SELECT min(round) FROM kept WHERE since > now() - interval '7 days'), (SELECT round FROM crosswalk.state))
                  RETURNING sent, transaction)
                UPDATE crosswalk.state SET last_dropped = transaction
                FROM (SELECT transaction FROM gone WHERE transaction <> '' ORDER BY sent DESC LIMIT 1) g""", kept);
    }

    /** Keeps the updates of a transaction that found their rows deleted. */
    void orphan(UUID id, List<RowChange> changes) throws SQLException {
        session.run(
                "INSERT INTO crosswalk.orphaned (id, changes) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET changes = excluded.changes",
                id,
                ChangeJson.write(List.of(changes)));
    }

    void dropOrphans(UUID id) throws SQLException {
        session.run("DELETE FROM crosswalk.orphaned WHERE id = ?", id);
    }
}
