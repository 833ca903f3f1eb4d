package org.crosswalk.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.credentials.Bundles;
import org.crosswalk.credentials.Issuer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk bundle}. */
@Command(
        name = "bundle",
        description = "Makes the network folder for one peer's machine, with no secrets but that peer's own.")
final class BundleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "FOLDER", description = "The folder to make.")
    private Path bundle;

    @Override
    public Integer call() throws IOException {
        new Issuer(peer.network.folder, peer.network.read()).ensure(List.of(peer.name()));
        Bundles.write(peer.network.folder, peer.name(), bundle);
        spec.commandLine()
                .getOut()
                .println("Copy " + bundle + " to the machine of " + peer.name()
                        + ", and give it to 'crosswalk peer' as NETWORK.");
        return 0;
    }
}
