package org.crosswalk.shell;

import java.io.IOException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Runs one user's statements. Outside BEGIN and COMMIT, each is a transaction of its own. */
public final class Session {
    private final RemoteTables remote;
    private @Nullable Transaction open;

    public Session(RemoteTables remote) {
        this.remote = remote;
    }

    public boolean inTransaction() {
        return open != null;
    }

    /** A statement that fails has no effect, and leaves its transaction open. Only a failed COMMIT ends it. */
    public Effect run(String text) throws IOException {
        SqlParser.StatementContext statement = Syntax.statement(text);
        return switch (statement) {
            case SqlParser.BeginContext _ -> {
                if (open != null) {
                    throw new StatementException("a transaction is open already");
                }
                open = new Transaction(remote);
                yield new Effect("Transaction begun.", null);
            }
            case SqlParser.CommitContext _ -> {
                String id = end().commit(true);
                yield new Effect(id == null ? "Nothing to commit." : "Committed as " + id + ".", null);
            }
            case SqlParser.RollbackContext _ -> {
                end();
                yield new Effect("Rolled back.", null);
            }
            default -> open == null ? runAlone(statement) : open.run(statement).endedWith(", not yet committed.");
        };
    }

    private Effect runAlone(SqlParser.StatementContext statement) throws IOException {
        Transaction alone = new Transaction(remote);
        alone.run(statement);
        String id = alone.commit(false);
        return alone.last().endedWith(id == null ? "." : " in " + id + ".");
    }

    private Transaction end() {
        Transaction ended = open;
        if (ended == null) {
            throw new StatementException("no transaction is open");
        }
        open = null;
        return ended;
    }
}
