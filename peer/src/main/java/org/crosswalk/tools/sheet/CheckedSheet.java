package org.crosswalk.tools.sheet;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A file whose every row fits a table. It is read several times instead of being kept in memory. */
public final class CheckedSheet {
    private static final long MAX_BYTES = 1L << 30;
    private static final int MAX_PROBLEMS = 20;

    interface RowAction {
        void take(long line, Map<Integer, Value> cells) throws IOException;
    }

    /** Its key is what the sheet finds rows by. */
    final Table table;

    /** The columns of the key that the sheet leaves to be generated. */
    final List<Integer> unnamedIds;

    final InnerReferences references;

    /** The key and the UNIQUE rules in which a {@link KeyCheck} could find anything. */
    final Set<List<Integer>> doubtfulKeys = new LinkedHashSet<>();

    /** Rows above it are left out, and need not fit. */
    final long fromLine;

    private final Path file;
    private final Table written;
    private final List<ParentIds> parents;
    private final SheetOptions options;
    private final RowReader reader;
    private final List<Object> version;
    private long rows;

    /** Throws a {@link SheetException} with the first lines that do not fit. */
    public static CheckedSheet read(
            Path file, RemoteTables remote, String table, SheetOptions options, long fromLine, Progress progress)
            throws IOException {
        CheckedSheet sheet = new CheckedSheet(
                file,
                SheetLayout.of(file, remote.table(table), remote.peer().tables(), options),
                fromLine,
                progress,
                remote);
        List<String> problems = new ArrayList<>();
        for (ParentIds parent : sheet.parents) {
            parent.find(remote).limit(MAX_PROBLEMS).forEach(problems::add);
        }
        if (!problems.isEmpty()) {
            throw new SheetException(String.join("\n", problems));
        }
        return sheet;
    }

    /** Without a peer, the table counts as empty. */
    CheckedSheet(Path file, SheetLayout layout, long fromLine, Progress progress, @Nullable RemoteTables remote)
            throws IOException {
        this.fromLine = fromLine;
        this.file = file;
        table = layout.keyed();
        written = layout.written();
        options = layout.options();
        parents = layout.parents().stream().map(ParentIds::new).toList();
        references = new InnerReferences(written);
        if (!Files.exists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        if (!Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
            throw new SheetException("it must be a plain file of at most " + (MAX_BYTES >> 30) + " GiB");
        }
        version = version(file);
        try (Sheet sheet = new Sheet(file, written, options)) {
            if (sheet.header.line() > 1) {
                progress.note("The header is on line " + sheet.header.line() + "; what is above it is left out.");
            }
            unnamedIds = sheet.header.unnamedIds(written);
            if (options.mode() == SheetOptions.Mode.INSERT) {
                sheet.header.checkForNewRows(written);
            }
            reader = new RowReader(written, sheet.header, options);
            for (Sheet.Row row = sheet.next(); row != null; row = sheet.next()) {
                reader.observe(row, row.line() < fromLine);
                rows += row.line() < fromLine ? 0 : 1;
            }
            reader.observedAll();
        }
        if (remote != null) {
            for (int column : reader.guardedColumns) {
                reader.withApostrophes.putAll(column, textsWithApostrophes(remote, layout, column));
            }
        }
        check(progress);
        if (reader.hasSpareCommas()) {
            try (Sheet sheet = new Sheet(file, written, options)) {
                new StrayCommas(written, sheet.header, reader).check(sheet, fromLine);
            }
        }
        requireUnchanged();
        if (reader.firstRounding != null) {
            progress.note("Numbers are rounded to fit their columns, first on " + reader.firstRounding + ".");
        }
        if (reader.firstUnguarded != null) {
            progress.note("An apostrophe before figures is taken off, first on " + reader.firstUnguarded
                    + ". Write two if it is meant.");
        }
        if (reader.firstSkipped != null) {
            progress.note("Empty cells leave the table's values as they are, first on " + reader.firstSkipped
                    + ". With --erase-empty they erase them.");
        }
    }

    private static List<Value> textsWithApostrophes(RemoteTables remote, SheetLayout layout, int column)
            throws IOException {
        ParentName parent = layout.parents().stream()
                .filter(name -> name.column() == column)
                .findFirst()
                .orElse(null);
        Table table = parent == null ? layout.keyed() : parent.parent();
        return Lists.transform(
                remote.query("SELECT DISTINCT %1$s FROM %2$s WHERE %1$s > '''' AND %1$s < ''':'"
                                .formatted(
                                        SqlText.columns(table, List.of(parent == null ? column : parent.unique())),
                                        SqlText.name(table.name())))
                        .rows(),
                List::getFirst);
    }

    public long rows() {
        return rows;
    }

    void forEach(RowAction action) throws IOException {
        try (Sheet sheet = new Sheet(file, written, options)) {
            for (Sheet.Row row = sheet.next(); row != null; row = sheet.next()) {
                if (row.line() >= fromLine) {
                    action.take(row.line(), read(row));
                }
            }
        }
        requireUnchanged();
    }

    private Map<Integer, Value> read(Sheet.Row row) {
        Map<Integer, Value> cells = reader.read(row);
        parents.forEach(parent -> parent.replaceIn(cells));
        return cells;
    }

    /** The keys of the rows that are left out, as far as those fit. An earlier run may have committed them. */
    Set<List<Value>> keysLeftOut() throws IOException {
        Set<List<Value>> keys = new HashSet<>();
        try (Sheet sheet = new Sheet(file, written, options)) {
            for (Sheet.Row row = sheet.next(); row != null && row.line() < fromLine; row = sheet.next()) {
                try {
                    keys.add(key(read(row)));
                } catch (SheetException _) {
                    // It is no row of the table.
                }
            }
        }
        return keys;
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
        return values(table.key(), cells);
    }

    List<Value> values(List<Integer> columns, Map<Integer, Value> cells) {
        return columns.stream()
                .map(column ->
                        cells.getOrDefault(column, table.columns().get(column).defaultValue()))
                .toList();
    }

    private void noteDoubts(Map<Integer, Value> cells) {
        if (key(cells).stream().anyMatch(KeyCheck::isDoubtful)) {
            doubtfulKeys.add(table.key());
        }
        table.uniques().stream()
                .filter(unique -> unique.stream()
                        .anyMatch(column -> KeyCheck.mayBeSpoilt(cells.getOrDefault(column, Value.NULL))))
                .forEach(doubtfulKeys::add);
    }

    private void check(Progress progress) throws IOException {
        List<String> problems = new ArrayList<>();
        Map<String, Long> lineOfKey = new HashMap<>();
        long checked = 0;
        long firstWithKey = 0;
        boolean startsWithoutKey = false;
        try (Sheet sheet = new Sheet(file, written, options)) {
            for (Sheet.Row row = sheet.next(); row != null && problems.size() < MAX_PROBLEMS; row = sheet.next()) {
                if (row.line() < fromLine) {
                    continue;
                }
                if (firstWithKey == 0 && !reader.lacksKey(row)) {
                    firstWithKey = row.line();
                    startsWithoutKey = !problems.isEmpty();
                }
                try {
                    Map<Integer, Value> cells = reader.read(row);
                    references.add(row.line(), cells);
                    for (ParentIds parent : parents) {
                        parent.observe(row.line(), cells);
                    }
                    List<Value> values = key(cells);
                    noteDoubts(cells);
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
            if (problems.size() == MAX_PROBLEMS) {
                problems.add("...");
            }
            if (startsWithoutKey) {
                problems.add(
                        "If the rows begin only on line %1$d, say so with --from-line %1$d.".formatted(firstWithKey));
            }
            throw new SheetException(String.join("\n", problems));
        }
    }
}
