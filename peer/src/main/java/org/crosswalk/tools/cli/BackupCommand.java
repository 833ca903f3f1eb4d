package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.rocks.Backups;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk backup}. */
@Command(name = "backup", description = "Copies a running peer's data into one file.")
final class BackupCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(
            index = "2",
            paramLabel = "FILE",
            converter = OutputFile.Name.class,
            description = "The zip file to make. An older one is replaced once the new one is whole.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        PeerClient client = peer.client();
        OutputFile.write(file, draft -> {
            try (InputStream in = client.backup();
                    OutputStream out = Files.newOutputStream(draft)) {
                in.transferTo(out);
            }
            Backups.peerOf(draft);
        });
        spec.commandLine().getOut().printf("Wrote %s (%,d bytes).%n", file, Files.size(file));
        return 0;
    }
}
