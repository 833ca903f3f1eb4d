package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Logs;
import org.crosswalk.host.process.Salvage;
import org.crosswalk.host.process.Starter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk salvage}. */
@Command(name = "salvage", description = "Writes the tables of a data folder whose keys are lost as CSV files.")
final class SalvageCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "FOLDER", description = "The folder to make.")
    private Path folder;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The peer's own data folder, or the one that 'up' is given.")
    private Path data;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Logs.start();
        Applied applied = new Applied(peer.network.folder);
        Salvage.Outcome outcome = Salvage.run(
                applied, applied.inForce(peer.network::read), peer.name(), Starter.dataOf(peer.name(), data), folder);
        outcome.rows()
                .forEach((table, rows) -> spec.commandLine()
                        .getOut()
                        .println("Salvaged " + rows + (rows == 1 ? " row of " : " rows of ") + table + "."));
        if (outcome.held() > 0) {
            spec.commandLine()
                    .getOut()
                    .println("Some of its own transactions are held, and so in none of those. What they entered is in "
                            + folder.resolve(Salvage.HELD_FILE) + ".");
        }
        if (outcome.wasRecovering()) {
            spec.commandLine()
                    .getOut()
                    .println("This folder was recovering. Those are only the rows that were entered at " + peer.name()
                            + ", as far as it had its log back, and those of a backup that it was restored from.");
        }
        if (outcome.fills() > 0) {
            spec.commandLine()
                    .getOut()
                    .println("An id that was filled in may not have found its row. All of them are listed in "
                            + folder.resolve(Salvage.FILLS_FILE) + ".");
        }
        if (!outcome.hadNetworkKey()) {
            spec.commandLine()
                    .getOut()
                    .println(
                            "No folder in secrets/ has a sound network.key. Check the references that a mapping leaves out:"
                                    + " if they have placeholders that no row has, add any peer's secrets and salvage again.");
        }
        return 0;
    }
}
