package org.crosswalk.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.credentials.Bundles;
import org.crosswalk.credentials.Issuer;
import org.crosswalk.definition.Sources;
import org.crosswalk.process.Applied;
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
        Issuer issuer = new Issuer(peer.network.folder, peer.network.read());
        Applied applied = new Applied(peer.network.folder);
        boolean isFirst = issuer.issued().isEmpty() || applied.digest().isEmpty();
        issuer.ensure(List.of(peer.name()));
        if (isFirst) {
            // No peer may ever run from this folder, and its later edits still need something to be compared with.
            applied.update(Sources.of(peer.network.folder));
        }
        Bundles.write(peer.network.folder, peer.name(), bundle);
        spec.commandLine()
                .getOut()
                .println("Copy " + bundle + " to the machine of " + peer.name()
                        + ", and give it to 'crosswalk peer' as NETWORK.");
        return 0;
    }
}
