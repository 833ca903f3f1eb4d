package org.crosswalk.sheet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.value.Value;

/** A file whose every row fits a table. It is read several times instead of being kept in memory. */
public final class CheckedSheet {
    private static final long MAX_BYTES = 1L << 30;
    private static final int MAX_PROBLEMS = 20;

    interface RowAction {
        void take(long line, Map<Integer, Value> cells) throws IOException;
    }

    final Table table;

    /** The columns of the key that the sheet leaves to be generated. */
    final List<Integer> unnamedIds;

    final InnerReferences references;

    /** Whether a {@link KeyCheck} could find anything. */
    boolean hasDoubtfulKey;

    private final Path file;
    private final SheetOptions options;
    private final RowReader reader;
    private final List<Object> version;
    private long rows;

    /** Throws a {@link SheetException} with the first lines that do not fit. */
    public CheckedSheet(Path file, Table table, SheetOptions options, Progress progress) throws IOException {
        this.file = file;
        this.table = table;
        this.options = options;
        references = new InnerReferences(table);
        if (!Files.exists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        if (!Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
            throw new SheetException("it must be a plain file of at most " + (MAX_BYTES >> 30) + " GiB");
        }
        version = version(file);
        try (Sheet sheet = new Sheet(file, table, options)) {
            if (sheet.header.line() > 1) {
                progress.note("The header is on line " + sheet.header.line() + "; what is above it is left out.");
            }
            unnamedIds = sheet.header.unnamedIds(table);
            if (options.mode() == SheetOptions.Mode.INSERT) {
                sheet.header.checkForNewRows(table);
            }
            reader = new RowReader(table, sheet.header, options);
            for (Sheet.Row row = sheet.next(); row != null; row = sheet.next()) {
                reader.observe(row);
                rows++;
            }
            reader.observedAll();
        }
        check(progress);
        requireUnchanged();
        if (reader.firstRounding != null) {
            progress.note("Numbers are rounded to fit their columns, first on " + reader.firstRounding + ".");
        }
        if (reader.firstSkipped != null) {
            progress.note("Empty cells leave the table's values as they are, first on " + reader.firstSkipped
                    + ". With --erase-empty they erase them.");
        }
    }

    public long rows() {
        return rows;
    }

    void forEach(RowAction action) throws IOException {
        try (Sheet sheet = new Sheet(file, table, options)) {
            for (Sheet.Row row = sheet.next(); row != null; row = sheet.next()) {
                action.take(row.line(), reader.read(row));
            }
        }
        requireUnchanged();
    }

    /** Throws unless the rows that have been read so far are those that were checked. */
    void requireUnchanged() throws IOException {
        if (!version(file).equals(version)) {
            throw new SheetException("it has been changed during its import");
        }
    }

    private static List<Object> version(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return List.of(attributes.size(), attributes.lastModifiedTime(), String.valueOf(attributes.fileKey()));
    }

    List<Value> key(Map<Integer, Value> cells) {
        return table.key().stream()
                .map(column ->
                        cells.getOrDefault(column, table.columns().get(column).defaultValue()))
                .toList();
    }

    private void check(Progress progress) throws IOException {
        List<String> problems = new ArrayList<>();
        Map<String, Long> lineOfKey = new HashMap<>();
        long checked = 0;
        try (Sheet sheet = new Sheet(file, table, options)) {
            for (Sheet.Row row = sheet.next(); row != null && problems.size() < MAX_PROBLEMS; row = sheet.next()) {
                try {
                    Map<Integer, Value> cells = reader.read(row);
                    references.add(row.line(), cells);
                    List<Value> values = key(cells);
                    hasDoubtfulKey |= values.stream().anyMatch(KeyCheck::isDoubtful);
                    String key = SqlText.row(values);
                    // A key that is still to be generated is like no other.
                    Long earlier = values.contains(Value.NULL) ? null : lineOfKey.putIfAbsent(key, row.line());
                    if (earlier != null) {
                        problems.add("line " + row.line() + ": the key " + key + " is on line " + earlier + " too");
                    }
                } catch (SheetException e) {
                    problems.add(e.getMessage());
                }
                progress.show("Checking", ++checked, rows);
            }
        }
        if (!problems.isEmpty()) {
            throw new SheetException(String.join("\n", problems) + (problems.size() < MAX_PROBLEMS ? "" : "\n..."));
        }
    }
}
