package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk export}. */
@Command(name = "export", description = "Writes a table as CSV that is safe to open in a spreadsheet.")
final class ExportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "TABLE", description = "The table to write.")
    private String table;

    @Parameters(
            index = "3",
            arity = "0..1",
            paramLabel = "FILE",
            converter = OutputFile.Name.class,
            description = "Without it, standard output.")
    private @Nullable Path file;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        RemoteTables remote = peer.tables();
        String name = remote.table(table).name();
        if (file == null) {
            writeTo(remote.client(), name, out);
        } else {
            long rows = toFile(remote.client(), name, file);
            out.println("Exported " + rows + (rows == 1 ? " row to " : " rows to ") + file + ".");
        }
        return 0;
    }

    /** Returns the number of rows. */
    private static long writeTo(PeerClient client, String table, Writer out) throws IOException {
        PeerClient.Export export = client.export(table);
        try (Reader csv = new InputStreamReader(export.csv(), UTF_8)) {
            csv.transferTo(out);
        } catch (IOException e) {
            throw new IOException("the export was cut short: " + Main.describe(e), e);
        }
        return export.rows();
    }

    static long toFile(PeerClient client, String table, Path file) throws IOException {
        AtomicLong rows = new AtomicLong();
        OutputFile.write(file, draft -> {
            try (Writer out = Files.newBufferedWriter(draft)) {
                // Without a byte order mark, Excel does not read UTF-8.
                out.write('\uFEFF');
                rows.set(writeTo(client, table, out));
            }
        });
        return rows.get();
    }
}
