package org.crosswalk.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.sheet.Export;
import org.crosswalk.sheet.Progress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk export}. */
@Command(name = "export", description = "Writes a table as CSV that is safe to open in a spreadsheet.")
final class ExportCommand implements Callable<Integer> {
    private static final int PAGE_ROWS = 50_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "TABLE", description = "The table to write.")
    private String table;

    @Parameters(index = "3", arity = "0..1", paramLabel = "FILE", description = "Without it, standard output.")
    private @Nullable Path file;

    @Override
    public Integer call() throws IOException {
        RemoteTables remote = peer.tables();
        Export export = new Export(remote, remote.table(table), PAGE_ROWS);
        Progress progress = new Progress(spec.commandLine().getErr());
        PrintWriter out = spec.commandLine().getOut();
        if (file == null) {
            export.writeTo(out, progress);
        } else {
            out.println("Exported " + toFile(export, file.toAbsolutePath(), progress) + " rows to " + file + ".");
        }
        return out.checkError() ? 1 : 0;
    }

    /** The file appears only when it is whole, so a failure leaves an older one as it was. */
    private static long toFile(Export export, Path file, Progress progress) throws IOException {
        Path folder = file.getParent();
        if (folder == null || !Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(file + " is not a plain file; leave FILE out to write to standard output");
        }
        Path partial = Files.createTempFile(folder, "export", ".partial");
        partial.toFile().deleteOnExit();
        long rows;
        try (Writer out = Files.newBufferedWriter(partial)) {
            // Without a byte order mark, Excel does not read UTF-8.
            out.write('\uFEFF');
            rows = export.writeTo(out, progress);
        }
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        return rows;
    }
}
