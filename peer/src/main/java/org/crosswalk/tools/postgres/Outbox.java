package org.crosswalk.tools.postgres;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The commits that PostgreSQL has acknowledged, until two peers have them. A batch is a commit or part of a comparison, and is one transaction. A round is
 * the time between two advances of the place in the peer's stream. The caller commits.
 */
record Outbox(Session session, Installation installation) {
    /** In place of the peer's name for a commit that changed nothing there. */
    static final String NO_TRANSACTION = "-";

    private static final long USUAL_DELAY_MS = 1_000;

    private static final String SENT = """
            transaction = ?, sent = nextval('crosswalk.outbox_batch_seq'), since = now(), round = (SELECT round FROM crosswalk.state) WHERE id = ?""";

    /** Where the changes of a batch come from. */
    enum Source {
        /** One commit in the log, or a comparison of tables whose log is whole. */
        APPLICATIONS,
        FIRST_COPY,
        /** What was unsent or held when the log was lost, and the comparison after that. A restored database may have sent it before. */
        LOST_LOG,
        /** That part of such a batch which the peer has had already. */
        FORGOTTEN;

        boolean mayHaveBeenSent() {
            return this == LOST_LOG || this == FORGOTTEN;
        }
    }

    /**
     * @param weight see {@link RowChange#weight}
     * @param wasSent the peer has taken it once, and may have lost it
     * @param time of a commit in the log, by this machine's clock
     */
    record Batch(
            UUID id,
            long weight,
            boolean wasSent,
            Source source,
            String transaction,
            @Nullable Instant time) {}

    /** The usual delay does not count. */
    static long waitedMs(@Nullable Instant time) {
        long ms = time == null ? 0 : Duration.between(time, Instant.now()).toMillis();
        return ms < USUAL_DELAY_MS ? 0 : ms;
    }

    /** A peer's transactions are numbered in their order. Negative for what is no name of one. */
    static long numberOf(String transaction) {
        return Objects.requireNonNullElse(Longs.tryParse(transaction.substring(transaction.indexOf(':') + 1)), -1L);
    }

    void add(UUID id, List<Changes> commits, Source source) throws SQLException {
        add(Map.of(id, commits), source, Map.of());
    }

    void addCommits(Map<UUID, Changes> commits, Map<UUID, Instant> times) throws SQLException {
        add(Maps.transformValues(commits, List::of), Source.APPLICATIONS, times);
    }

    private void add(Map<UUID, List<Changes>> batches, Source source, Map<UUID, Instant> times) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        batches.forEach((id, commits) -> rows.add(List.of(
                id,
                commits.stream().mapToInt(commit -> commit.list().size()).sum(),
                session.json(commits),
                source.name(),
                Objects.toString(times.get(id), ""))));
        session.runEach(
                "INSERT INTO crosswalk.outbox (id, row_count, commits, source, since) VALUES (?, ?, ?, ?, nullif(?, '')::timestamptz)",
                rows);
    }

    void replace(UUID id, Changes commit) throws SQLException {
        session.run("UPDATE crosswalk.outbox SET commits = ? WHERE id = ?", session.json(List.of(commit)), id);
    }

    /** Whether this database has heard that the peer made this transaction of its own. */
    boolean knows(String transaction) throws SQLException {
        return !session.texts(
                                "SELECT 1 FROM crosswalk.state WHERE heard >= ? OR EXISTS (SELECT FROM crosswalk.outbox WHERE transaction = ?)",
                                numberOf(transaction),
                                transaction)
                        .isEmpty()
                || session.texts("SELECT last_dropped FROM crosswalk.state").stream()
                        .anyMatch(last -> numberOf(transaction) <= numberOf(last));
    }

    List<Changes> commits(UUID id) throws SQLException, IOException {
        return Objects.requireNonNull(commits(List.of(id)).get(id));
    }

    Map<UUID, List<Changes>> commits(List<UUID> ids) throws SQLException, IOException {
        Map<UUID, List<Changes>> commits = new HashMap<>();
        for (List<String> row :
                session.rows("SELECT id, commits FROM crosswalk.outbox WHERE id = ANY (?::uuid[])", (Object)
                        ids.stream().map(UUID::toString).toArray(String[]::new))) {
            commits.put(UUID.fromString(row.get(0)), ChangeJson.read(row.get(1), installation));
        }
        return commits;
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

    /** Whether the database has been restored since the last arrival, with changes that it had sent. */
    boolean hasForgottenChanges() throws SQLException {
        return !session.texts(
                        "SELECT 1 FROM crosswalk.outbox WHERE source = 'FORGOTTEN' AND (round IS NULL OR round = (SELECT round FROM crosswalk.state)) LIMIT 1")
                .isEmpty();
    }

    List<String> transactionsOfThisRound() throws SQLException {
        return session.texts(
                "SELECT transaction FROM crosswalk.outbox WHERE round = (SELECT round FROM crosswalk.state)");
    }

    private List<Batch> batches(String condition) throws SQLException {
        Instant now = Instant.now();
        return session
                .rows(
                        "SELECT id, greatest(row_count, (octet_length(commits) / ?)::integer), sent IS NOT NULL, source, coalesce(transaction, ''),"
                                + " concat((1000 * extract(epoch FROM statement_timestamp() - since))::bigint) FROM crosswalk.outbox WHERE "
                                + condition + " ORDER BY sent, batch, place",
                        RowChange.CHARS_OF_A_ROW)
                .stream()
                .map(row -> new Batch(
                        UUID.fromString(row.get(0)),
                        Long.parseLong(row.get(1)),
                        row.get(2).equals("t"),
                        Source.valueOf(row.get(3)),
                        row.get(4),
                        Longs.tryParse(row.get(5)) instanceof Long ms ? now.minusMillis(ms) : null))
                .toList();
    }

    /** Some of a batch. */
    record Part(List<Changes> pieces, Source source) {}

    /** Adds these in the place of a batch, but for the empty ones. */
    List<Batch> split(Batch batch, List<Part> parts) throws SQLException {
        List<Batch> batches = new ArrayList<>();
        List<List<Object>> rows = new ArrayList<>();
        for (Part part : Iterables.filter(parts, part -> !part.pieces.isEmpty())) {
            String json = session.json(part.pieces);
            int count =
                    part.pieces.stream().mapToInt(piece -> piece.list().size()).sum();
            UUID id = UUID.randomUUID();
            batches.add(new Batch(
                    id,
                    Math.max(count, (long) (json.length() / RowChange.CHARS_OF_A_ROW)),
                    batch.wasSent,
                    part.source,
                    "",
                    null));
            rows.add(List.of(
                    id,
                    count,
                    json,
                    part.source.name(),
                    Strings.padStart(String.valueOf(rows.size()), 6, '0'),
                    batch.id));
        }
        session.runEach("""
                INSERT INTO crosswalk.outbox (id, row_count, commits, source, sent, batch, place)
                SELECT ?, ?, ?, ?, sent, batch, place || ? FROM crosswalk.outbox WHERE id = ?""", rows);
        return batches;
    }

    /** The database may be a restored one, whose held and unsent commits have been sent or corrected since. The held ones are the older. */
    void doubtAll() throws SQLException {
        session.run("""
                WITH held AS (DELETE FROM crosswalk.held WHERE refused_by = 'the peer' RETURNING *)
                INSERT INTO crosswalk.outbox (id, batch, row_count, commits)
                SELECT id, (SELECT least(min(batch), 0) FROM crosswalk.outbox) - row_number() OVER (ORDER BY number DESC), 1, changes FROM held;
                UPDATE crosswalk.outbox SET source = 'LOST_LOG' WHERE sent IS NULL AND source = 'APPLICATIONS'""");
    }

    void dropUnlessSent(UUID id) throws SQLException {
        session.run("DELETE FROM crosswalk.outbox WHERE id = ? AND transaction IS NULL", id);
    }

    /** @param transaction the peer's name for it */
    void markSent(UUID id, Changes changes, String transaction) throws SQLException {
        String update = "UPDATE crosswalk.outbox SET commits = ?, " + SENT + " RETURNING id";
        String json = session.json(List.of(changes));
        if (session.texts(update, json, transaction, id).isEmpty()) {
            add(id, List.of(changes), Source.APPLICATIONS);
            session.run(update, json, transaction, id);
        }
    }

    /** For batches that have gone as they are stored. */
    void markSent(Map<UUID, String> transactions) throws SQLException {
        session.runEach(
                "UPDATE crosswalk.outbox SET " + SENT,
                transactions.entrySet().stream()
                        .map(sent -> List.<Object>of(sent.getValue(), sent.getKey()))
                        .toList());
    }

    interface Receipts {
        boolean has(String transaction) throws IOException;
    }

    /** A peer loses only the end of its log, so the search ends at the latest that it has. A receipt of that costs as much as its rows. */
    void unsendLost(Receipts receipts) throws SQLException, IOException {
        List<String> lost = new ArrayList<>();
        for (String transaction : session.texts("""
                SELECT transaction FROM crosswalk.outbox WHERE transaction LIKE '%:%'
                ORDER BY split_part(transaction, ':', 2)::numeric DESC""")) {
            if (receipts.has(transaction)) {
                break;
            }
            lost.add(transaction);
        }
        session.run("UPDATE crosswalk.outbox SET transaction = NULL WHERE transaction = ANY (?)", (Object)
                lost.toArray(String[]::new));
        if (lost.size() > 1) {
            // They may be parts of one commit.
            setInParts(true);
        }
    }

    /** Drops the rounds before those of the last so many transactions, and any that is a week old, and notes the last that goes. */
    void prune(long kept) throws SQLException {
        session.run("""
                WITH kept AS (SELECT round, since FROM crosswalk.outbox WHERE sent IS NOT NULL AND transaction IS DISTINCT FROM '-'
                  ORDER BY sent DESC LIMIT ?),
                gone AS (DELETE FROM crosswalk.outbox WHERE transaction IS NOT NULL AND round < least(
                  (SELECT min(round) FROM kept WHERE since > now() - interval '7 days'), (SELECT round FROM crosswalk.state))
                  RETURNING sent, transaction)
                UPDATE crosswalk.state SET last_dropped = transaction
                FROM (SELECT transaction FROM gone WHERE transaction LIKE '%:%' ORDER BY split_part(transaction, ':', 2)::numeric DESC LIMIT 1) g""", kept);
    }

    /** Keeps the values of those changes that found their rows deleted, and tells whether they have any. */
    boolean orphan(UUID id, List<RowChange> changes) throws SQLException {
        List<RowChange> kept = changes.stream()
                .filter(change -> change.after() != null && !change.isEmpty() && !change.isFill())
                .toList();
        if (!kept.isEmpty()) {
            session.run(
                    "INSERT INTO crosswalk.orphaned (id, changes) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET changes = excluded.changes",
                    id,
                    session.storable(ChangeJson.write(List.of(kept))));
        }
        return !kept.isEmpty();
    }

    /** Lists what is left out of a batch as orphaned. */
    void noteOutdated(UUID batch, List<RowChange> changes) throws SQLException {
        var _ = orphan(UUID.nameUUIDFromBytes(batch.toString().getBytes(StandardCharsets.UTF_8)), changes);
    }

    void dropOrphans(UUID id) throws SQLException {
        session.run("DELETE FROM crosswalk.orphaned WHERE id = ?", id);
    }
}
