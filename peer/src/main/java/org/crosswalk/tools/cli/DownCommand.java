package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.host.process.Stopper;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk down}. */
@Command(name = "down", description = "Stops the peers that 'up' started.")
final class DownCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The folder that was given to 'up'.")
    private Path data;

    @Override
    public Integer call() throws IOException, InterruptedException {
        spec.commandLine()
                .getOut()
                .println(
                        Files.isDirectory(data)
                                ? "Peers: " + Stopper.stopAll(data) + " stopped."
                                : "There is no folder " + data + ", so there is nothing to stop.");
        return 0;
    }
}
