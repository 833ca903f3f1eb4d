package org.crosswalk.tools.shell;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.SeenRows;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.api.Edit;
import org.jspecify.annotations.Nullable;

/** Statements that are committed together. If a row changes between their read and the commit, they are run again. */
final class Transaction {
    private record Ran(SqlParser.StatementContext statement, ReservedIds ids, StatementResult effect) {}

    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    private final RemoteTables remote;
    private final boolean isAttended;
    private final FixedTime time = new FixedTime(LocalDateTime.now(ZoneOffset.UTC));
    private List<Ran> statements = new ArrayList<>();
    private Writes writes;
    private SeenRows seen;

    /** Somebody has been told of its edits, and may take a while to commit them. */
    private boolean isWatched;

    /** @param isAttended whether a statement may be written after the answers to earlier ones were read */
    Transaction(RemoteTables remote, boolean isAttended) {
        this.remote = remote;
        this.isAttended = isAttended;
        writes = new Writes(remote);
        seen = new SeenRows(remote);
    }

    /** For one that stays open between its statements. */
    Transaction keptOpen() {
        isWatched = isAttended;
        return this;
    }

    /** A query, an INSERT, an UPDATE or a DELETE. One that fails has no effect. */
    StatementResult run(SqlParser.StatementContext statement) throws IOException {
        return run(time.in(statement), new ReservedIds(remote));
    }

    /** What the last statement did when it was last run. */
    StatementResult last() {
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
        if (statements.size() > 1) {
            writes.finish();
        }
        for (long pauseNs = FIRST_PAUSE.toNanos(); ; pauseNs = Math.min(2 * pauseNs, LONGEST_PAUSE.toNanos())) {
            String change = "a row has changed since it was read";
            if (isSteady(areSeen, change)) {
                List<Edit> edits = writes.pending.edits();
                try {
                    return edits.isEmpty() ? null : remote.commit(seen.namedIn(edits, writes.pending.named));
                } catch (ApiException e) {
                    if (!e.code().equals(Expectations.STALE)) {
                        throw e;
                    }
                    change = String.valueOf(e.getMessage());
                }
            }
            if (System.nanoTime() - startNs > remote.patience().toNanos()
                    || Thread.currentThread().isInterrupted()) {
                throw new StatementException(
                        "nothing was committed, because others keep changing these rows: " + change);
            }
            // By chance, so that two who have met do not meet again.
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseNs));
            SeenRows earlier = seen;
            seen = new SeenRows(remote);
            runAgain(_ -> areSeen, change);
            if (isWatched && seen.passedOnSince(earlier).orElse(null) instanceof SeenRows.Name name) {
                throw new StatementException("nothing was committed: " + name
                        + " is another row by now. Look at it, and run the transaction again");
            }
        }
    }

    /**
     * An expect says what a row was when it was edited, and an earlier query may have read it otherwise. Not so in a second run,
     * if the edited rows are the same before and after its queries. What a query of other tables answers may have changed.
     */
    private boolean isSteady(boolean areSeen, String cause) throws IOException {
        if (!writes.pending.editsQueriedTable()) {
            if (!areSeen && writes.pending.queried.mayBeUsed() && !writes.pending.named.isEmpty()) {
                // A key may have passed on between its subquery and the question for the births.
                runAgain(_ -> false, cause);
            }
            return true;
        }
        Pending first = writes.pending;
        List<Edit> before = first.expects();
        runAgain(ran -> areSeen && (ran.effect().message() != null || first.editsTableOf(ran.statement())), cause);
        return writes.pending.expects().equals(before);
    }

    private void runAgain(Predicate<Ran> mustRepeat, String cause) throws IOException {
        List<Ran> before = statements;
        statements = new ArrayList<>();
        writes = new Writes(remote);
        for (Ran ran : before) {
            if (!run(ran.statement(), ran.ids()).equals(ran.effect()) && mustRepeat.test(ran)) {
                throw new StatementException("nothing was committed: " + cause
                        + ". The statements would now answer otherwise, so run the transaction again");
            }
        }
        if (statements.size() > 1) {
            writes.finish();
        }
    }

    private StatementResult run(SqlParser.StatementContext statement, ReservedIds ids) throws IOException {
        StatementResult effect = writes.run(statement, ids, isAttended);
        statements.add(new Ran(statement, ids, effect));
        // Otherwise an edit depends on nothing but what its expect states, and is as good for any row that has this.
        if (isWatched || writes.pending.queried.mayBeUsed()) {
            seen.note(writes.pending.named);
        }
        return effect;
    }
}
