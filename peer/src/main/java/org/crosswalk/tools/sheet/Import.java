package org.crosswalk.tools.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.SeenRows;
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
    private boolean isOutOfOrder;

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
        boolean isTooFar = refersTooFar(sheet, batchRows);
        if (isTooFar && canPutParentsFirst(sheet)) {
            commitParentsFirst(sheet, batchRows);
        } else if (isTooFar && !plan.upsert()) {
            throw new SheetException(
                    "its rows refer to later ones so that a transaction would need over " + RemoteTables.MAX_EDITS
                            + " of them; put rows above those that refer to them, or first import the file with --ignore for that column, and then again with --upsert");
        } else {
            commitInOrder(sheet, batchRows);
        }
    }

    private void commitInOrder(CheckedSheet sheet, int batchRows) throws IOException {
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
        commitRest(sheet);
    }

    /** Whether references to later lines would make a batch too large. */
    private static boolean refersTooFar(CheckedSheet sheet, int batchRows) throws IOException {
        if (sheet.rows() <= RemoteTables.MAX_EDITS || sheet.references.isEmpty()) {
            return false;
        }
        List<Long> lines = new ArrayList<>();
        sheet.forEach((line, _) -> lines.add(line));
        long parent = 0;
        int rows = 0;
        for (int i = 0; i < lines.size() && rows < RemoteTables.MAX_EDITS; i++) {
            parent = Math.max(parent, sheet.references.lastNeededBy(lines.get(i)));
            rows = rows + 1 >= batchRows && lines.get(i) >= parent ? 0 : rows + 1;
        }
        return rows == RemoteTables.MAX_EDITS;
    }

    /** No line tells how far such an import has come. It is resumed by an upsert, so each row needs its key. */
    private static boolean canPutParentsFirst(CheckedSheet sheet) throws IOException {
        AtomicBoolean lacksKey = new AtomicBoolean();
        sheet.forEach(
                (_, cells) -> lacksKey.compareAndSet(false, sheet.key(cells).contains(Value.NULL)));
        return !lacksKey.get() && ParentsFirst.forEach(sheet, (_, _) -> {}).size() <= RemoteTables.MAX_EDITS;
    }

    private void commitParentsFirst(CheckedSheet sheet, int batchRows) throws IOException {
        isOutOfOrder = true;
        Map<Long, Map<Integer, Value>> circles = ParentsFirst.forEach(sheet, (line, cells) -> {
            passedRows++;
            batch.put(line, cells);
            if (batch.size() == batchRows) {
                commit(sheet, false);
                progress.show("Importing", passedRows, sheet.rows());
            }
        });
        commitRest(sheet);
        batch.putAll(circles);
        commitRest(sheet);
    }

    private void commitRest(CheckedSheet sheet) throws IOException {
        if (!batch.isEmpty()) {
            commit(sheet, false);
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
        return "Committed " + committedRows + (committedRows == 1 ? " row (" : " rows (")
                + (isOutOfOrder ? "parents first" : lines(firstLine, lastLine)) + ") as " + ids + ".";
    }

    /** Waits for the answer to a batch that is under way, lets no other start, and says how to go on. */
    public synchronized String stop() {
        stopped = true;
        if (isOutOfOrder && (inDoubt || !transactions.isEmpty())) {
            return committed() + " To go on, import the whole file again"
                    + (plan.upsert() ? "." : " with --upsert --erase-empty.");
        }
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
        SeenRows first = null;
        while (true) {
            SeenRows seen = seenUnderItsKeys(sheet);
            first = Objects.requireNonNullElse(first, seen);
            if (seen.passedOnSince(first).orElse(null) instanceof SeenRows.Name name) {
                throw new SheetException(lines(batch.firstKey(), batch.lastKey()) + ": " + name
                        + " has become another row during the import; check whom the file means");
            }
            Upserts upserts = new Upserts(remote, sheet, batch.values());
            try {
                if (upserts.unchangedRows < batch.size()) {
                    send(seen.namedIn(upserts.edits, List.of()));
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

    /** A row that is found by a UNIQUE rule is named by that and by its key. */
    private SeenRows seenUnderItsKeys(CheckedSheet sheet) throws IOException {
        Table table = remote.table(sheet.table.name());
        SeenRows seen = new SeenRows(remote);
        if (table.key().equals(sheet.table.key())) {
            seen.note(batch.values().stream()
                    .map(sheet::key)
                    .filter(key -> key.stream().allMatch(Value::isReal))
                    .map(key -> new SeenRows.Name(table, key))
                    .toList());
        }
        return seen;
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
