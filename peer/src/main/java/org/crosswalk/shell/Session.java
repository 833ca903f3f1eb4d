package org.crosswalk.shell;

import java.io.IOException;
import java.util.List;
import org.crosswalk.client.Answer;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.protocol.Edit;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Runs one user's statements. Outside BEGIN and COMMIT, each is a transaction of its own. */
public final class Session {
    public sealed interface Result {
        record Rows(Answer answer) implements Result {}

        record Done(String message) implements Result {}
    }

    private final RemoteTables remote;
    private @Nullable Pending open;

    public Session(RemoteTables remote) {
        this.remote = remote;
    }

    public boolean inTransaction() {
        return open != null;
    }

    /** A statement that fails has no effect, and leaves its transaction open. Only a failed COMMIT ends it. */
    public Result run(String text) throws IOException {
        SqlParser.StatementContext statement = Syntax.statement(text);
        Pending pending = open == null ? new Pending() : open;
        Writes writes = new Writes(remote, pending);
        return switch (statement) {
            case SqlParser.ReadContext read -> new Result.Rows(remote.query(Syntax.source(read), pending.seenBy(read)));
            case SqlParser.InsertContext insert -> written(writes.insert(insert), "inserted", pending);
            case SqlParser.UpdateContext update -> written(writes.update(update), "updated", pending);
            case SqlParser.DeleteContext delete -> written(writes.delete(delete), "deleted", pending);
            case SqlParser.BeginContext _ -> {
                if (open != null) {
                    throw new StatementException("a transaction is open already");
                }
                open = pending;
                yield new Result.Done("Transaction begun.");
            }
            case SqlParser.CommitContext _ -> {
                List<Edit> edits = end().edits();
                yield new Result.Done(
                        edits.isEmpty() ? "Nothing to commit." : "Committed as " + remote.commit(edits) + ".");
            }
            default -> {
                end();
                yield new Result.Done("Rolled back.");
            }
        };
    }

    private Result written(int rows, String verb, Pending pending) throws IOException {
        String where = open != null ? ", not yet committed" : rows == 0 ? "" : " in " + remote.commit(pending.edits());
        return new Result.Done(rows + (rows == 1 ? " row " : " rows ") + verb + where + ".");
    }

    private Pending end() {
        Pending ended = open;
        if (ended == null) {
            throw new StatementException("no transaction is open");
        }
        open = null;
        return ended;
    }
}
