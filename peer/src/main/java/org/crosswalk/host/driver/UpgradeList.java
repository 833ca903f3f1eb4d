package org.crosswalk.host.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The operator's list of the rows that upgrades have changed, or recoveries of neighbours. Lines are added to its end. */
final class UpgradeList {
    private static final Logger LOG = Logger.getLogger("store");
    private static final int CHARS_AT_ONCE = 1 << 20;

    private final Path file;
    private final String cause;
    private final StringBuilder unwritten = new StringBuilder();
    private boolean isAnnounced;

    /** @param cause such as "the upgrade" */
    UpgradeList(Path file, String cause) {
        this.cause = cause;
        this.file = file;
    }

    /** A row is null or empty where there is none. */
    void add(Table table, @Nullable List<Value> before, @Nullable List<Value> after) {
        Value was = inWords(table, before);
        Value is = inWords(table, after);
        if (was.equals(is)) {
            return;
        }
        String change = !was.isReal() ? "added" : !is.isReal() ? "removed" : "changed";
        write(List.of(new Value.Text(table.title()), new Value.Text(change), was, is));
    }

    /** In place of the rows of one large step. */
    void referToTheHistory(Instant time) {
        write(List.of(
                Value.NULL,
                new Value.Text("too many to list"),
                new Value.Text("'crosswalk history' has them with their former values, shortly before " + time),
                Value.NULL));
    }

    private void write(List<Value> line) {
        try {
            new SheetWriter(unwritten).row(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (unwritten.length() > CHARS_AT_ONCE) {
            flush();
        }
    }

    void flush() {
        if (unwritten.isEmpty()) {
            return;
        }
        try {
            if (!Files.exists(file)) {
                // Without the mark, Excel does not read UTF-8.
                StringBuilder header = new StringBuilder("\uFEFF");
                new SheetWriter(header).header(List.of("table", "change", "before", "after"));
                PrivateFiles.write(file, header.toString());
            }
            Files.writeString(file, unwritten, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            unwritten.setLength(0);
        }
        if (!isAnnounced) {
            isAnnounced = true;
            LOG.warning(file + " lists the rows that have changed with " + cause);
        }
    }

    private static Value inWords(Table table, @Nullable List<Value> row) {
        List<Integer> kept = table.keptColumns();
        return row == null || row.isEmpty()
                ? Value.NULL
                : new Value.Text(
                        table.describe(kept, kept.stream().map(row::get).toList()));
    }
}
