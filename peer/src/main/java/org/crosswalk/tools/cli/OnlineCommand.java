package org.crosswalk.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code crosswalk online}. */
@Command(name = "online", description = "Reconnects a peer that works offline.")
final class OnlineCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Override
    public Integer call() throws IOException {
        peer.client().setOffline(false);
        spec.commandLine().getOut().println(peer.name() + " is online.");
        return 0;
    }
}
