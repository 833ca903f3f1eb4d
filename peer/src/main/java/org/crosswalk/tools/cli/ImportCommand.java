package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.tools.sheet.CheckedSheet;
import org.crosswalk.tools.sheet.Import;
import org.crosswalk.tools.sheet.Progress;
import org.crosswalk.tools.sheet.SheetOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk import}. */
@Command(name = "import", description = "Checks a whole CSV file against a table, and then commits its rows.")
final class ImportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "TABLE", description = "The table that gets the rows.")
    private String table;

    @Parameters(index = "3", paramLabel = "FILE", description = "A CSV file with a header.")
    private Path file;

    @Option(names = "--upsert", description = "Change the rows that are there already, instead of failing on them.")
    private boolean upsert;

    @Option(names = "--erase-empty", description = "With --upsert, let an empty cell erase the value that is there.")
    private boolean eraseEmpty;

    @Option(names = "--dry-run", description = "Only check the file.")
    private boolean dryRun;

    @Option(
            names = "--batch",
            paramLabel = "ROWS",
            description = "Rows in one transaction. The default is all of a sheet of up to 10,000, and else 1,000.")
    private @Nullable Integer batchRows;

    @Option(
            names = "--from-line",
            paramLabel = "LINE",
            description =
                    "Leave out the rows above this line: settings under the header, or what an earlier run has committed.")
    private long fromLine;

    @Option(names = "--column", paramLabel = "HEADING=COLUMN", description = "The column that a heading stands for.")
    private Map<String, String> columns = new HashMap<>();

    @Option(names = "--ignore", paramLabel = "HEADING", description = "Leave this column of the file out.")
    private List<String> ignored = new ArrayList<>();

    @Option(names = "--encoding", paramLabel = "NAME", description = "The file's encoding, if it is not UTF-8.")
    private Charset encoding = UTF_8;

    @Option(names = "--decimal", paramLabel = "point|comma", description = "How to read a number such as 1,234.")
    private SheetOptions.@Nullable DecimalMark decimal;

    @Option(names = "--dates", paramLabel = "dmy|mdy", description = "How to read a date such as 01/02/2025.")
    private SheetOptions.@Nullable DateOrder dates;

    @Option(
            names = "--years-from",
            paramLabel = "YEAR",
            description = "Read a date such as 30/06/25 as this year or later.")
    private @Nullable Integer yearsFrom;

    @Option(names = "--null", paramLabel = "TEXT", description = "A text that stands for an empty cell, such as n/a.")
    private @Nullable String nullText;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why the rows are changed. The history keeps it.")
    private @Nullable String reason;

    @Override
    public Integer call() throws IOException {
        if (batchRows != null && (batchRows < 1 || batchRows > RemoteTables.MAX_EDITS)) {
            throw new ParameterException(spec.commandLine(), "--batch must be 1 to " + RemoteTables.MAX_EDITS);
        }
        if (yearsFrom != null && (yearsFrom < 1000 || yearsFrom > 9900)) {
            throw new ParameterException(spec.commandLine(), "--years-from takes a year of four digits, such as 1950");
        }
        ignored.forEach(heading -> columns.put(heading, ""));
        SheetOptions options = new SheetOptions(encoding, columns, decimal, dates, yearsFrom, nullText, mode());
        PrintWriter err = spec.commandLine().getErr();
        Progress progress = new Progress(err);
        RemoteTables remote = tables().because(reason);
        Import job = new Import(remote, new Import.Plan(upsert, batchRows), progress);
        Thread onCtrlC = new Thread(() -> err.println(job.stop()));
        Runtime.getRuntime().addShutdownHook(onCtrlC);
        try {
            CheckedSheet sheet = CheckedSheet.read(file, remote, table, options, fromLine, progress);
            if (dryRun) {
                spec.commandLine().getOut().println("All " + sheet.rows() + " rows fit the table's columns.");
            } else {
                job.run(sheet);
            }
            spec.commandLine().getOut().println(job.committed());
            return 0;
        } catch (IOException | RuntimeException e) {
            if (onCtrlC.getState() != Thread.State.NEW) {
                return 1;
            }
            String where = e instanceof SheetException ? file + ": " : "";
            throw new IOException(where + Main.describe(e) + "\n" + job.stop(), e);
        } finally {
            forget(onCtrlC);
        }
    }

    /** A file can be checked while the peer is away. */
    private RemoteTables tables() throws IOException {
        try {
            return peer.tables();
        } catch (IOException e) {
            if (dryRun) {
                return peer.tablesInFolder();
            }
            throw new IOException(Main.describe(e) + "\nNothing was committed.", e);
        }
    }

    private SheetOptions.Mode mode() {
        if (!upsert) {
            return SheetOptions.Mode.INSERT;
        }
        return eraseEmpty ? SheetOptions.Mode.UPSERT_ERASING : SheetOptions.Mode.UPSERT;
    }

    private static void forget(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The process is ending already, and the hook reports.
        }
    }
}
