package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.host.process.Logs;
import org.crosswalk.host.process.Service;
import org.crosswalk.host.process.Starter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crosswalk peer}. */
@Command(name = "peer", description = "Runs one peer in the foreground.")
final class PeerCommand implements Callable<Integer> {
    @Mixin
    private NetworkArgument network;

    @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name.")
    private String name;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The peer's own data folder.")
    private Path data;

    /** Given by {@code up}. */
    @Option(names = "--launched", hidden = true)
    private boolean isLaunched;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Logs.start();

        Service peer = new Service(network.folder, name, Starter.dataOf(name, data), isLaunched);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> close(peer), "shutdown"));
        return peer.run() ? 0 : 1;
    }

    private static void close(Service peer) {
        try {
            peer.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
