package org.crosswalk.tools.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.RunningPeer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;

/** A copy of a network, running in this process, and the command line pointed at it. */
final class Registry implements AutoCloseable {
    record Outcome(int exitCode, String out, String err) {}

    final Path folder;
    final Network network;
    private final Map<String, RunningPeer> peers = new HashMap<>();

    Registry(Path scratch, Path original) throws IOException, InterruptedException {
        this(scratch, original, _ -> true);
    }

    Registry(Path scratch, Path original, Predicate<String> isStarted) throws IOException, InterruptedException {
        folder = scratch.resolve("network");
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = folder.resolve(original.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.writeString(
                        copy,
                        Pattern.compile(":\\d{4}")
                                .matcher(Files.readString(file))
                                .replaceAll(_ -> ":" + TestNetwork.freePort()));
            }
        }
        network = NetworkReader.read(folder);
        for (String name : network.peers().keySet()) {
            if (isStarted.test(name)) {
                peers.put(name, RunningPeer.start(folder, network, name, scratch.resolve(name)));
            }
        }
    }

    /** The network's folder is put in as the first argument. */
    Outcome run(String command, Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        String[] all = Stream.concat(Stream.of(command, folder), Stream.of(arguments))
                .map(Object::toString)
                .toArray(String[]::new);
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(all);
        return new Outcome(exitCode, out.toString(), err.toString());
    }

    /** What a command that must succeed prints. */
    String ok(String command, Object... arguments) {
        Outcome outcome = run(command, arguments);
        assertThat(outcome.exitCode()).as(outcome.err()).isZero();
        return outcome.out();
    }

    /** What a command that must fail says. */
    String failure(String command, Object... arguments) {
        Outcome outcome = run(command, arguments);
        assertThat(outcome.exitCode()).as(outcome.out()).isEqualTo(1);
        return outcome.err();
    }

    /** The rows of a query, as lines of CSV. */
    List<String> rows(String peer, String query) {
        return ok("sql", peer, query, "--format", "csv").lines().skip(1).toList();
    }

    /** Runs statements, waits until the network is quiet, and returns the id of their last transaction. */
    String commit(String peer, String sql) {
        String said = ok("sql", peer, sql).strip();
        ok("wait");
        return said.substring(said.lastIndexOf(' ') + 1, said.length() - 1);
    }

    /** Stops the peer if it runs, and starts it on a data folder. */
    void restart(String peer, Path data) throws IOException, InterruptedException {
        if (peers.containsKey(peer)) {
            stop(peer);
        }
        peers.put(peer, RunningPeer.start(folder, network, peer, data));
    }

    void stop(String peer) throws IOException {
        requireNonNull(peers.remove(peer)).close();
    }

    @Override
    public void close() throws IOException {
        for (RunningPeer peer : peers.values()) {
            peer.close();
        }
    }
}
