package org.crosswalk.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.process.Logs;
import org.crosswalk.process.Service;
import org.crosswalk.process.Starter;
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

    @Override
    public Integer call() throws IOException, InterruptedException {
        return run(network.folder, name, data);
    }

    static int run(Path folder, String name, Path data) throws IOException, InterruptedException {
        Logs.start();

        Service peer = new Service(folder, name, Starter.dataOf(name, data));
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
