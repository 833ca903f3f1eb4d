package org.crosswalk.tools.shell;

import java.io.IOException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.TablesInForce;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Runs one user's statements. Outside BEGIN and COMMIT, each is a transaction of its own. */
public final class ShellSession {
    private final RemoteTables remote;
    private final boolean isAttended;
    private @Nullable RemoteTables inForce;
    private @Nullable Transaction open;
    private boolean hasFailed;

    /** For a person, who reads each answer before writing the next statement. */
    public ShellSession(RemoteTables remote) {
        this(remote, true);
    }

    private ShellSession(RemoteTables remote, boolean isAttended) {
        this.remote = remote;
        this.isAttended = isAttended;
    }

    public static ShellSession ofScript(RemoteTables remote) {
        return new ShellSession(remote, false);
    }

    public boolean inTransaction() {
        return open != null;
    }

    /** A statement has failed, so the rest of its transaction must not be committed without it. */
    public void fail() {
        hasFailed = open != null;
    }

    /** A statement that fails has no effect. A failed COMMIT ends its transaction. */
    public StatementResult run(String text) throws IOException {
        SqlParser.StatementContext statement = Syntax.statement(text);
        if (hasFailed && !(statement instanceof SqlParser.RollbackContext)) {
            if (statement instanceof SqlParser.CommitContext) {
                end();
                throw new StatementException("nothing was committed, because a statement of the transaction failed");
            }
            throw new StatementException("a statement of this transaction has failed; ROLLBACK, and begin again");
        }
        return switch (statement) {
            case SqlParser.BeginContext _ -> {
                if (open != null) {
                    throw new StatementException("a transaction is open already");
                }
                open = begin().keptOpen();
                yield new StatementResult("Transaction begun.", null);
            }
            case SqlParser.CommitContext _ -> {
                String id = end().commit(true);
                yield new StatementResult(id == null ? "Nothing to commit." : "Committed as " + id + ".", null);
            }
            case SqlParser.RollbackContext _ -> {
                end();
                yield new StatementResult("Rolled back.", null);
            }
            default -> open == null ? runAlone(statement) : open.run(statement).endedWith(", not yet committed.");
        };
    }

    private StatementResult runAlone(SqlParser.StatementContext statement) throws IOException {
        Transaction alone = begin();
        alone.run(statement);
        String id = alone.commit(false);
        return alone.last().endedWith(id == null ? "." : " in " + id + ".");
    }

    /** A person's shell may stay open while the definition changes. */
    public RemoteTables tables() throws IOException {
        if (inForce == null || isAttended) {
            inForce = TablesInForce.of(remote);
        }
        return inForce;
    }

    private Transaction begin() throws IOException {
        return new Transaction(tables(), isAttended);
    }

    private Transaction end() {
        Transaction ended = open;
        if (ended == null) {
            throw new StatementException("no transaction is open");
        }
        open = null;
        hasFailed = false;
        return ended;
    }
}
