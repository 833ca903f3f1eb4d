package org.crosswalk.sheet;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.network.Table;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.value.Value;

/** Writes a table of any size, page by page in the order of its key. Each page is one snapshot. */
public final class Export {
    private final RemoteTables remote;
    private final Table table;
    private final String from;
    private final String key;
    private int pageRows;

    public Export(RemoteTables remote, Table table, int pageRows) {
        this.remote = remote;
        this.table = table;
        this.pageRows = pageRows;
        from = " FROM " + SqlText.name(table.name());
        key = SqlText.columns(table, table.key());
    }

    /** Returns the number of rows. */
    public long writeTo(Appendable out, Progress progress) throws IOException {
        long total = ((Value.Int)
                        remote.query("SELECT count(*)" + from).rows().getFirst().getFirst())
                .value();
        SheetWriter sheet = new SheetWriter(
                out, table.columns().stream().map(Table.Column::name).toList());
        String unknownKey = table.key().stream()
                .map(column -> SqlText.columns(table, List.of(column)) + " IS PLACEHOLDER")
                .collect(joining(" OR ", "(", ")"));
        long written = 0;
        for (List<List<Value>> page = page("NOT " + unknownKey, 0); !page.isEmpty(); ) {
            sheet.write(page);
            written += page.size();
            progress.show("Exporting", written, total);
            String last =
                    SqlText.row(table.key().stream().map(page.getLast()::get).toList());
            page = page("NOT " + unknownKey + " AND (" + key + ") > " + last, 0);
        }
        // No key is greater than one with a placeholder, so these rows are paged by their number.
        long known = written;
        for (List<List<Value>> page = page(unknownKey, 0); !page.isEmpty(); page = page(unknownKey, written - known)) {
            sheet.write(page);
            written += page.size();
            progress.show("Exporting", written, total);
        }
        return written;
    }

    private List<List<Value>> page(String condition, long offset) throws IOException {
        while (true) {
            try {
                return remote.query("SELECT " + SqlText.columns(table) + from + " WHERE " + condition + " ORDER BY "
                                + key + " LIMIT " + pageRows + " OFFSET " + offset)
                        .rows();
            } catch (ApiException e) {
                if (e.status() != 413 || pageRows == 1) {
                    throw e;
                }
                pageRows = Math.max(1, pageRows / 8);
            }
        }
    }
}
