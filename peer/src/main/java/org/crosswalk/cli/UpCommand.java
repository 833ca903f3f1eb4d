package org.crosswalk.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.credentials.Issuer;
import org.crosswalk.process.Starter;
import org.crosswalk.process.Starter.Result;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk up}. */
@Command(name = "up", description = "Starts the peers that are not running, and returns when they all answer.")
final class UpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "Peer p keeps its data in DIR/p, its process id in DIR/p.pid and its log in DIR/p.log.")
    private Path data;

    @Option(names = "--only", split = ",", paramLabel = "PEER", description = "Start these peers alone.")
    private @Nullable List<String> only;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Collection<String> peers = only == null
                ? new Issuer(network.folder, network.read()).residents()
                : only.stream().map(name -> network.peer(name.strip()).name()).toList();
        PrintWriter err = spec.commandLine().getErr();
        int started = 0;
        int running = 0;
        int failed = 0;
        for (Map.Entry<String, Result> peer :
                new Starter(network.folder, network.read(), data).start(peers).entrySet()) {
            switch (peer.getValue()) {
                case Result.Started _ -> started++;
                case Result.AlreadyRunning(boolean elsewhere) -> {
                    running++;
                    if (elsewhere) {
                        err.println(peer.getKey() + " already answers, but was not started in " + data);
                    }
                }
                case Result.Failed(String why) -> {
                    failed++;
                    err.println("crosswalk: " + peer.getKey() + " did not start: " + why);
                }
            }
        }
        spec.commandLine()
                .getOut()
                .println("Peers: " + started + " started, " + running + " already running"
                        + (failed > 0 ? ", " + failed + " failed." : "."));
        return failed == 0 ? 0 : 1;
    }
}
