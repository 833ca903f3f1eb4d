package org.crosswalk.shell;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.protocol.Edit;
import org.crosswalk.request.Expectations;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Statements that are committed together. If a row changes between their read and the commit, they are run again. */
final class Transaction {
    private record Ran(SqlParser.StatementContext statement, ReservedIds ids, Effect effect) {}

    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    private final RemoteTables remote;
    private List<Ran> statements = new ArrayList<>();
    private Pending pending = new Pending();

    Transaction(RemoteTables remote) {
        this.remote = remote;
    }

    /** A query, an INSERT, an UPDATE or a DELETE. One that fails has no effect. */
    Effect run(SqlParser.StatementContext statement) throws IOException {
        return run(statement, new ReservedIds(remote));
    }

    /** What the last statement did when it was last run. */
    Effect last() {
        return statements.getLast().effect();
    }

    /**
     * Returns the transaction's id, or null if there was nothing to commit.
     *
     * @param areSeen whether the user has been given the effects, and may have acted on them; they must then stay the same
     */
    @Nullable
    String commit(boolean areSeen) throws IOException {
        long startNs = System.nanoTime();
        for (long pauseNs = FIRST_PAUSE.toNanos(); ; pauseNs = Math.min(2 * pauseNs, LONGEST_PAUSE.toNanos())) {
            List<Edit> edits = pending.edits();
            try {
                return edits.isEmpty() ? null : remote.commit(edits);
            } catch (ApiException e) {
                if (!e.code().equals(Expectations.STALE)) {
                    throw e;
                }
                if (System.nanoTime() - startNs > remote.patience().toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw new StatementException(
                            "nothing was committed, because others keep changing these rows: " + e.getMessage());
                }
                // By chance, so that two who have met do not meet again.
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseNs));
                runAgain(areSeen, String.valueOf(e.getMessage()));
            }
        }
    }

    private void runAgain(boolean areSeen, String cause) throws IOException {
        List<Ran> before = statements;
        statements = new ArrayList<>();
        pending = new Pending();
        for (Ran ran : before) {
            if (!run(ran.statement(), ran.ids()).equals(ran.effect()) && areSeen) {
                throw new StatementException("nothing was committed: " + cause
                        + ". The statements would now answer otherwise, so run the transaction again");
            }
        }
    }

    private Effect run(SqlParser.StatementContext statement, ReservedIds ids) throws IOException {
        Writes writes = new Writes(remote, pending);
        Effect effect = switch (statement) {
            case SqlParser.InsertContext insert -> writes.insert(insert, ids);
            case SqlParser.UpdateContext update -> writes.update(update, ids);
            case SqlParser.DeleteContext delete -> writes.delete(delete);
            default -> new Effect(null, remote.query(Syntax.source(statement), pending.seenBy(statement)));
        };
        statements.add(new Ran(statement, ids, effect));
        return effect;
    }
}
