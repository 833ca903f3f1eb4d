package org.crosswalk.tools.cli;

import static java.util.function.Predicate.not;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.Launch;
import org.crosswalk.host.process.Starter;
import org.crosswalk.host.process.Starter.Result;
import org.crosswalk.model.network.Network;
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
        Launch launch = Launch.of(
                network.folder,
                this::wanted,
                inForce -> Starter.requireCredentials(network.folder, inForce, data, wanted(inForce)));
        List<String> peers =
                wanted(launch.network()).stream().map(launch::require).toList();
        PrintWriter err = spec.commandLine().getErr();
        if (!launch.warning().isEmpty()) {
            err.println("crosswalk: " + launch.warning());
        }
        List<String> elsewhere = only == null ? elsewhere(launch.network()) : List.of();
        if (!elsewhere.isEmpty()) {
            err.println("These have been given bundles, and start here only if --only names them: "
                    + Columns.some(elsewhere, 10));
        }
        int started = 0;
        int running = 0;
        int failed = 0;
        for (Map.Entry<String, Result> peer :
                new Starter(network.folder, launch.network(), data).start(peers).entrySet()) {
            switch (peer.getValue()) {
                case Result.Started _ -> started++;
                case Result.AlreadyRunning(boolean isStranger) -> {
                    running++;
                    if (isStranger) {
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
        return failed == 0 && !launch.isRefused() ? 0 : 1;
    }

    private Collection<String> wanted(Network definition) {
        return only != null
                ? only.stream().map(String::strip).toList()
                : new Issuer(network.folder, definition)
                        .residents().stream()
                                .filter(not(elsewhere(definition)::contains))
                                .toList();
    }

    /** A bundle is for its one peer, whatever marks a copy of that peer's secrets has brought along. */
    private List<String> elsewhere(Network definition) {
        return new Issuer(network.folder, definition).isBundle()
                ? List.of()
                : definition.peers().keySet().stream()
                        .filter(peer -> Bundle.isElsewhere(network.folder, peer, data.resolve(peer)))
                        .toList();
    }
}
