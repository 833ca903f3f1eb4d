package org.crosswalk.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.client.UnknownOutcomeException;
import org.crosswalk.protocol.Edit;

/** Commits a sheet's rows in their order, a batch at a time, and can say at any moment which are committed. */
public final class Import {
    /** {@code upsert} also changes rows that are there. Rows above {@code fromLine} are left out. */
    public record Plan(boolean upsert, int batchRows, long fromLine) {}

    private final RemoteTables remote;
    private final Plan plan;
    private final Progress progress;
    private final List<Edit> batch = new ArrayList<>();
    private final List<Long> batchLines = new ArrayList<>();
    private final List<String> transactions = new ArrayList<>();
    private long committedRows;
    private long firstLine;
    private long lastLine;
    private long passedRows;
    private boolean stopped;
    private boolean inDoubt;

    public Import(RemoteTables remote, Plan plan, Progress progress) {
        this.remote = remote;
        this.plan = plan;
        this.progress = progress;
    }

    public void run(CheckedSheet sheet) throws IOException {
        sheet.forEach((line, cells) -> {
            passedRows++;
            if (line >= plan.fromLine()) {
                batch.add(plan.upsert() ? new Edit.Upsert(sheet.table, cells) : new Edit.Insert(sheet.table, cells));
                batchLines.add(line);
            }
            if (batch.size() == plan.batchRows()) {
                commit();
                progress.show("Importing", passedRows, sheet.rows());
            }
        });
        if (!batch.isEmpty()) {
            commit();
        }
    }

    /** What is committed so far. */
    public synchronized String committed() {
        if (transactions.isEmpty()) {
            return inDoubt ? "No earlier row was committed." : "Nothing was committed.";
        }
        String ids = transactions.size() == 1
                ? transactions.getFirst()
                : transactions.size() + " transactions, " + transactions.getFirst() + " to " + transactions.getLast();
        return "Committed " + committedRows + (committedRows == 1 ? " row (" : " rows (") + lines(firstLine, lastLine)
                + ") as " + ids + ".";
    }

    /** Waits for the answer to a batch that is under way, lets no other start, and says how to go on. */
    public synchronized String stop() {
        stopped = true;
        if (inDoubt) {
            return committed() + " Look for the row of line " + batchLines.getFirst() + ": if it is there, go on with"
                    + " --from-line " + (batchLines.getLast() + 1) + ", and else with --from-line "
                    + batchLines.getFirst() + ".";
        }
        return committed()
                + (transactions.isEmpty() ? "" : " No later row was; go on with --from-line " + (lastLine + 1) + ".");
    }

    private synchronized void commit() throws IOException {
        if (stopped) {
            throw new IOException("the import was stopped");
        }
        try {
            transactions.add(remote.commit(batch));
        } catch (IOException e) {
            inDoubt = e instanceof UnknownOutcomeException;
            String advice = e instanceof ApiException refusal ? advice(refusal) : "";
            throw new SheetException(
                    lines(batchLines.getFirst(), batchLines.getLast()) + ": " + e.getMessage() + advice);
        }
        firstLine = committedRows == 0 ? batchLines.getFirst() : firstLine;
        lastLine = batchLines.getLast();
        committedRows += batch.size();
        batch.clear();
        batchLines.clear();
    }

    private static String advice(ApiException refusal) {
        if (refusal.code().equals("duplicate_key")) {
            return " (--upsert changes rows that are there)";
        }
        return refusal.status() == 413 ? " (use a smaller --batch)" : "";
    }

    private static String lines(long first, long last) {
        return first == last ? "line " + first : "lines " + first + " to " + last;
    }
}
