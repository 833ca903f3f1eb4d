package org.crosswalk.tools.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.UnknownOutcomeException;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Commits a sheet's rows in their order, a batch at a time, and can say at any moment which are committed. */
public final class Import {
    /** {@code upsert} also changes rows that are there. Without {@code batchRows}, the sheet's size decides. */
    public record Plan(boolean upsert, @Nullable Integer batchRows) {}

    /** A sheet of up to this many rows goes in whole or not at all. */
    private static final int WHOLE_ROWS = 10_000;

    /** A larger one goes in small pieces, because other clients' edits wait while the peer commits one. */
    private static final int PIECE_ROWS = 1000;

    private final RemoteTables remote;
    private final Plan plan;
    private final Progress progress;
    private final NavigableMap<Long, Map<Integer, Value>> batch = new TreeMap<>();
    private final List<String> transactions = new ArrayList<>();
    private long committedRows;
    private long unchangedRows;
    private long firstLine;
    private long lastLine;
    private long passedRows;
    private boolean stopped;
    private boolean inDoubt;

    /** The first line of the batch that adds a row each time that it is sent, and so tells whether it was. Zero if none does. */
    private long witness;

    /** The batch cannot end before this line, since it refers to it. */
    private long lastNeeded;

    public Import(RemoteTables remote, Plan plan, Progress progress) {
        this.remote = remote;
        this.plan = plan;
        this.progress = progress;
    }

    public void run(CheckedSheet sheet) throws IOException {
        if (plan.upsert() && !sheet.unnamedIds.isEmpty()) {
            throw new SheetException("--upsert finds rows by their key or a UNIQUE column, and the header lacks "
                    + SqlText.columns(sheet.table, sheet.unnamedIds)
                    + "; without --upsert, every row is added with a new id");
        }
        KeyCheck.run(remote, sheet);
        int batchRows =
                Objects.requireNonNullElse(plan.batchRows(), sheet.rows() <= WHOLE_ROWS ? WHOLE_ROWS : PIECE_ROWS);
        if (!plan.upsert() && sheet.rows() > RemoteTables.MAX_EDITS && !sheet.references.isEmpty()) {
            checkBatches(sheet, batchRows);
        }
        sheet.forEach((line, cells) -> {
            passedRows++;
            batch.put(line, cells);
            lastNeeded = Math.max(lastNeeded, sheet.references.lastNeededBy(line));
            if (witness == 0 && (!plan.upsert() || sheet.key(cells).contains(Value.NULL))) {
                witness = line;
            }
            if ((batch.size() >= batchRows && line >= lastNeeded) || batch.size() == RemoteTables.MAX_EDITS) {
                commit(sheet, false);
            } else if (batch.size() == batchRows && plan.upsert()) {
                // The later rows that it refers to may be there already.
                commit(sheet, true);
            }
            if (batch.isEmpty()) {
                progress.show("Importing", passedRows, sheet.rows());
            }
        });
        if (!batch.isEmpty()) {
            commit(sheet, false);
        }
    }

    /** Refuses a sheet in which references to later lines would make a batch too large. */
    private void checkBatches(CheckedSheet sheet, int batchRows) throws IOException {
        List<Long> lines = new ArrayList<>();
        sheet.forEach((line, _) -> lines.add(line));
        long child = 0;
        long parent = 0;
        int rows = 0;
        for (long line : lines) {
            if (sheet.references.lastNeededBy(line) > parent) {
                child = line;
                parent = sheet.references.lastNeededBy(line);
            }
            rows = rows + 1 >= batchRows && line >= parent ? 0 : rows + 1;
            if (rows == RemoteTables.MAX_EDITS) {
                throw new SheetException(
                        child,
                        "it refers to line " + parent + ", which makes a transaction of over " + rows
                                + " rows; put rows above those that refer to them, or first import the file"
                                + " with --ignore for that column, and then again with --upsert");
            }
        }
    }

    /** What is committed so far. */
    public synchronized String committed() {
        return transactions()
                + (unchangedRows == 0
                        ? ""
                        : " The table had " + unchangedRows
                                + " of the file's rows already, and keeps those as they are.");
    }

    private String transactions() {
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
            String again = "--from-line " + batch.firstKey() + ".";
            return witness == 0
                    ? committed() + " Go on with " + again
                    : committed() + " Look for the row of line " + witness + ": if it is there, and was not before,"
                            + " go on with --from-line " + (batch.lastKey() + 1) + ", and else with " + again;
        }
        return committed()
                + (transactions.isEmpty() ? "" : " No later row was; go on with --from-line " + (lastLine + 1) + ".");
    }

    private synchronized void commit(CheckedSheet sheet, boolean mayLackParents) throws IOException {
        if (stopped) {
            throw new IOException("the import was stopped");
        }
        sheet.requireUnchanged();
        try {
            if (plan.upsert()) {
                upsert(sheet);
            } else {
                send(batch.values().stream()
                        .<Edit>map(cells -> new Edit.Insert(sheet.table, cells))
                        .toList());
            }
        } catch (ApiException e) {
            if (mayLackParents && e.code().equals("foreign_key")) {
                return;
            }
            throw new SheetException(blamed(remote.table(sheet.table.name()), e) + ": " + e.getMessage() + advice(e));
        } catch (IOException e) {
            inDoubt = e instanceof UnknownOutcomeException;
            throw new SheetException(lines(batch.firstKey(), batch.lastKey()) + ": " + e.getMessage());
        }
        batch.clear();
        witness = 0;
    }

    /** Compares the batch with the table again if a row that it changes has gone meanwhile. */
    private void upsert(CheckedSheet sheet) throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            Upserts upserts = new Upserts(remote, sheet, batch.values());
            try {
                if (upserts.unchangedRows < batch.size()) {
                    send(upserts.edits);
                }
                unchangedRows += upserts.unchangedRows;
                return;
            } catch (ApiException e) {
                if (!e.code().equals(Expectations.STALE)
                        || System.nanoTime() - startNs > remote.patience().toNanos()) {
                    throw e;
                }
            }
        }
    }

    private void send(List<Edit> edits) throws IOException {
        transactions.add(remote.commit(edits));
        firstLine = committedRows == 0 ? batch.firstKey() : firstLine;
        lastLine = batch.lastKey();
        committedRows += batch.size();
    }

    /** The first line that has the refused values, or else the whole batch. */
    private String blamed(Table table, ApiException refusal) {
        RefusedLines blame = new RefusedLines(remote.peer(), table, String.valueOf(refusal.getMessage()));
        return batch.entrySet().stream()
                .filter(row -> blame.fallsOn(row.getValue()))
                .map(row -> "line " + row.getKey())
                .findFirst()
                .orElse(lines(batch.firstKey(), batch.lastKey()));
    }

    private String advice(ApiException refusal) {
        if (refusal.code().equals("duplicate_key")) {
            return plan.upsert()
                    ? " (the line is for another row, which needs a key of its own)"
                    : " (--upsert changes rows that are there)";
        }
        return refusal.status() == 413 ? " (use a smaller --batch)" : "";
    }

    private static String lines(long first, long last) {
        return first == last ? "line " + first : "lines " + first + " to " + last;
    }
}
