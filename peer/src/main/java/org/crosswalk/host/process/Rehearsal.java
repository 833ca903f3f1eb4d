package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.crosswalk.host.process.RehearsedNetwork.PEERS;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** Runs some throw-away peers through a little of everything, while the JVM of one records the classes that it needs. */
final class Rehearsal {
    private static final int STUDENTS = 90;

    private Rehearsal() {}

    /** Works in an empty folder, and returns the cache that it made there. */
    static Path record(Path folder, List<String> options) throws IOException, InterruptedException {
        Network network = RehearsedNetwork.write(folder);
        new Issuer(folder, network).ensure(PEERS);
        Path cache = folder.resolve("classes.aot");
        List<String> recording = new ArrayList<>(Shares.COMPILE_EARLY);
        // The cache need only say what is in use. A method that had got no further than the first level would never be
        // optimised.
        recording.add("-XX:TieredStopAtLevel=3");
        recording.addAll(options);
        List<String> others = new ArrayList<>(Shares.FIRST_COMPILER_ALONE);
        others.addAll(options);
        Path log = folder.resolve("classes.log");
        recording.addAll(List.of("-XX:AOTCacheOutput=" + cache, WarmUp.loggingTo(log)));
        List<Process> processes = new ArrayList<>();
        try {
            List<PeerClient> clients = new ArrayList<>();
            for (String name : PEERS) {
                processes.add(new Background(folder, name).start(folder, processes.isEmpty() ? recording : others, 0));
                clients.add(PeerClient.of(folder, network.peer(name)).withTimeout(Duration.ofSeconds(30)));
            }
            for (int i = 0; i < PEERS.size(); i++) {
                Starter.awaitAnswer(new Background(folder, PEERS.get(i)), clients.get(i), processes.get(i)::isAlive);
            }
            exercise(clients);
            WarmUp.listClasses(log, cache);
            processes.getFirst().destroy();
            if (!processes.getFirst().waitFor(2, MINUTES)) {
                throw new IOException("the JVM did not finish its cache");
            }
            return cache;
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    static void exercise(List<PeerClient> clients) throws IOException {
        PeerClient recorded = clients.getFirst();
        try (InputStream _ = recorded.changes(null)) {
            for (int student = 0; student < STUDENTS; student++) {
                for (String transaction : RehearsedNetwork.transactions(student)) {
                    commit(clients.get(RehearsedNetwork.origin(student)), transaction);
                }
                recorded.query(RehearsedNetwork.queries(student));
                recorded.held(null, 10);
                recorded.status();
            }
        }
    }

    private static void commit(PeerClient client, String transaction) throws IOException {
        try {
            client.commit(transaction.getBytes(UTF_8));
        } catch (ApiException e) {
            // The row that it corrects may be held, or still on its way.
            if (e.status() != 409) {
                throw e;
            }
        }
    }

    static Peer.Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return new Peer.Address("127.0.0.1", socket.getLocalPort());
        }
    }
}
