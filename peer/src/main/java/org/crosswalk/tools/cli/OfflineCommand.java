package org.crosswalk.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code crosswalk offline}. */
@Command(
        name = "offline",
        description = "Makes a peer work offline, also across a restart, until 'online' reconnects it.")
final class OfflineCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Override
    public Integer call() throws IOException {
        peer.client().setOffline(true);
        spec.commandLine().getOut().println(peer.name() + " works offline.");
        return 0;
    }
}
