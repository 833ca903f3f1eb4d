package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.process.Starter;
import org.crosswalk.host.rocks.Backups;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk restore}. */
@Command(name = "restore", description = "Makes a peer's data folder from a backup.")
final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FILE", description = "A file that 'backup' made.")
    private Path file;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The peer's own data folder, which must hold no data, or the one that 'up' is given.")
    private Path data;

    @Override
    public Integer call() throws IOException {
        NativeLibraries.load();
        String peer = Backups.peerOf(file);
        Path own = Starter.dataOf(peer, data);
        Backups.restore(file, own);
        spec.commandLine()
                .getOut()
                .println("Restored " + peer + " into " + own
                        + ". Once started, it gets what is newer from its neighbours.");
        if (!own.toAbsolutePath().normalize().endsWith(peer)) {
            spec.commandLine()
                    .getOut()
                    .println("That is a folder for 'crosswalk peer'. For 'up', move its contents into "
                            + own.resolve(peer) + ".");
        }
        return 0;
    }
}
