package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The updates that count as later than they were made, in {@code crosswalk.late}: they were held, a comparison has found them, or their stamps
 * could not go back. An edit that such a one has passed is listed in {@code crosswalk.orphaned}. It may arrive much later, so the peer's
 * history is asked again and again, at longer intervals. The caller commits.
 */
final class LateCommits {
    private static final Duration USUAL_DELAY = Duration.ofSeconds(2);
    private static final int ROWS_AT_A_TIME = 100;

    private static final String DUE = """
            UPDATE crosswalk.late SET due = now() + least(now() - since, '1 day')
            WHERE number IN (SELECT number FROM crosswalk.late WHERE due < now() ORDER BY due LIMIT ?)
            RETURNING number, transaction, made_ms, change, since < now() - interval '90 days'""";

    private final Session session;
    private final Installation installation;
    private final PeerRows peer;

    LateCommits(Session session, Installation installation, PeerRows peer) {
        this.session = session;
        this.installation = installation;
        this.peer = peer;
    }

    private static long timeMsOf(String transaction) {
        return Tau.stamp(Outbox.numberOf(transaction), 0).wallMs();
    }

    /** @param made null if that is not known */
    void noteSent(String transaction, Changes commit, @Nullable Instant made) throws SQLException {
        long madeMs = made == null ? 0 : made.toEpochMilli();
        if (!transaction.equals(Outbox.NO_TRANSACTION) && timeMsOf(transaction) > madeMs + USUAL_DELAY.toMillis()) {
            session.runEach(
                    "INSERT INTO crosswalk.late (transaction, made_ms, change) VALUES (?, ?, ?)",
                    commit.list().stream()
                            .filter(change -> !change.changedColumns().isEmpty())
                            .map(change -> List.<Object>of(transaction, madeMs, json(change)))
                            .toList());
        }
    }

    /** Looks at some of those that are due. */
    void listWhatTheyHavePassed() throws SQLException, IOException {
        PastMoves pastMoves = new PastMoves(peer);
        for (List<String> row : session.rows(DUE, ROWS_AT_A_TIME)) {
            boolean isDone = row.get(4).equals("t");
            for (RowChange update :
                    ChangeJson.read(row.get(3), installation).getFirst().list()) {
                PastMoves.Life life = pastMoves.lifeOf(update.shared(), Objects.requireNonNull(update.before()));
                isDone |= listIfPassed(update, row.get(1), Long.parseLong(row.get(2)), life);
            }
            if (isDone) {
                session.run("DELETE FROM crosswalk.late WHERE number = ?::bigint", row.getFirst());
            }
        }
    }

    /** Of each cell that it has written, only the latest other edit counts. One that follows it has settled the matter. One that has put back what the database had counts too, since nothing says that the database has seen it. */
    private boolean listIfPassed(RowChange update, String transaction, long madeMs, PastMoves.Life life)
            throws SQLException, IOException {
        Map<Integer, PeerRows.Past> returns = returns(update, transaction);
        Map<Integer, PeerRows.Past> latest = new HashMap<>(returns);
        for (PeerRows.Past past : life.changes()) {
            if (!past.transaction().equals(transaction)) {
                past.change().changedColumns().forEach(column -> latest.put(column, past));
            }
        }
        List<Value> written = Objects.requireNonNull(update.after());
        List<Value> passed = new ArrayList<>(written);
        String rival = null;
        for (int column : update.changedColumns()) {
            if (latest.get(column) instanceof PeerRows.Past past
                    && Outbox.numberOf(past.transaction()) < Outbox.numberOf(transaction)
                    && timeMsOf(past.transaction()) >= madeMs
                    && past.change().after() instanceof List<Value> row
                    && (isAThirdValue(row, column, update)
                            || (returns.get(column) instanceof PeerRows.Past back
                                    && back.transaction().equals(past.transaction())
                                    && !isOfThisDatabase(past)))) {
                passed.set(column, row.get(column));
                rival = past.transaction();
            }
        }
        if (rival != null) {
            session.run(
                    "INSERT INTO crosswalk.orphaned (id, changes, reason) VALUES (gen_random_uuid(), ?, ?)",
                    json(update.with(written, passed)),
                    "%s may be later than a commit of this database, which counts as %s. If its value is the right one, enter that again"
                            .formatted(rival, transaction));
        }
        return rival != null;
    }

    /** By column, the last edit that has brought back the value which the update replaces. The row's life is followed only from there. */
    private Map<Integer, PeerRows.Past> returns(RowChange update, String transaction) throws IOException {
        List<Value> seen = Objects.requireNonNull(update.before());
        Set<Integer> left = new HashSet<>();
        Map<Integer, PeerRows.Past> returns = new HashMap<>();
        for (PeerRows.Past past : peer.history(update.shared(), update.key())) {
            RowChange change = past.change();
            if (past.transaction().equals(transaction)) {
                break;
            } else if (change.before() == null) {
                left.clear();
                returns.clear();
            }
            for (int column : change.changedColumns()) {
                if (SharedTable.agree(Objects.requireNonNull(change.before()), seen, List.of(column))) {
                    left.add(column);
                } else if (left.contains(column)
                        && SharedTable.agree(Objects.requireNonNull(change.after()), seen, List.of(column))) {
                    returns.put(column, past);
                }
            }
        }
        return returns;
    }

    private boolean isOfThisDatabase(PeerRows.Past past) throws SQLException {
        return peer.isOwn(past.transaction()) && new Outbox(session, installation).knows(past.transaction());
    }

    private boolean isAThirdValue(List<Value> ofThePeer, int column, RowChange update) throws SQLException {
        Respelling respelling = new Respelling(session);
        for (List<Value> own :
                List.of(Objects.requireNonNull(update.before()), Objects.requireNonNull(update.after()))) {
            if (respelling.asIn(ofThePeer, update.shared(), own).get(column).equals(ofThePeer.get(column))) {
                return false;
            }
        }
        return !(ofThePeer.get(column) instanceof Value.Placeholder);
    }

    private String json(RowChange change) {
        return session.json(List.of(Changes.of(List.of(change))));
    }
}
