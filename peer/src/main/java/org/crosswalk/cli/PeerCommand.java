package org.crosswalk.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosswalk.process.Logs;
import org.crosswalk.process.Service;
import org.crosswalk.rocks.DataFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosswalk peer}. */
@Command(name = "peer", description = "Runs one peer in the foreground.")
final class PeerCommand implements Callable<Integer> {
    @Mixin
    private PeerArguments arguments;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The peer's own data folder.")
    private Path data;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Logs.start();
        Path inside = data.resolve(arguments.name());
        // Given the folder that was given to `up`, starting on an empty disk beside the real data would help nobody.
        Path own = !DataFolder.isOne(data) && DataFolder.isOne(inside) ? inside : data;
        Service peer = new Service(arguments.network.folder, arguments.network.read(), arguments.name(), own);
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
