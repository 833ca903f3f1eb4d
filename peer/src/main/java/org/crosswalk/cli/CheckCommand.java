package org.crosswalk.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.definition.DefinitionException;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk check}. */
@Command(name = "check", description = "Validates a network folder, and names the cycles on which the chase may stop.")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NETWORK", description = "The folder that holds peers/ and mappings/.")
    private Path folder;

    @Override
    public Integer call() {
        Network network;
        try {
            network = NetworkReader.read(folder);
        } catch (DefinitionException e) {
            PrintWriter err = spec.commandLine().getErr();
            e.problems().forEach(err::println);
            err.println(count(e.problems().size(), "error") + " in " + folder);
            return 1;
        }
        PrintWriter out = spec.commandLine().getOut();
        out.println(folder + " is valid: " + count(network.peers().size(), "peer") + ", "
                + count(network.mappings().size(), "mapping") + ".");
        return 0;
    }

    private static String count(int number, String thing) {
        return number + " " + thing + (number == 1 ? "" : "s");
    }
}
