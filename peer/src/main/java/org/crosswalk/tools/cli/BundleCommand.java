package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.Launch;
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
        String name = peer.name();
        Bundle.requireRoom(bundle);
        // No peer may ever run from this folder, and its later edits still need something to be compared with.
        Launch launch = Launch.of(peer.network.folder, _ -> List.of(name));
        launch.require(name);
        if (!launch.warning().isEmpty()) {
            spec.commandLine().getErr().println("crosswalk: " + launch.warning());
        }
        new Issuer(peer.network.folder, launch.network()).ensure(List.of(name));
        Bundle.write(peer.network.folder, name, bundle);
        spec.commandLine()
                .getOut()
                .println("Copy " + bundle + " to the machine of " + name
                        + ", and give it to 'crosswalk peer' as NETWORK.");
        return 0;
    }
}
