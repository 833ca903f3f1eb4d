package org.crosswalk.host.process;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.crosswalk.host.process.RehearsedNetwork.CAMPUSES;
import static org.crosswalk.host.process.RehearsedNetwork.PEERS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.crosswalk.model.network.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.model.network.Network;

/** Runs some throw-away peers through a little of everything, while their one JVM records its classes and how its code behaves. */
final class Rehearsal {
    private static final int ROUNDS = Integer.getInteger("rounds", 200);

    private Rehearsal() {}

    /** Works in an empty folder, and returns the cache that it made there. */
    static Path record(Path folder, List<String> options) throws IOException, InterruptedException {
        Network network = RehearsedNetwork.write(folder);
        new Issuer(folder, network).ensure(PEERS);
        Path cache = folder.resolve("classes.aot");
        Path log = folder.resolve("classes.log");
        List<String> recording = new ArrayList<>(options);
        recording.addAll(List.of(System.getProperty("rec", "").split(",")));
        recording.addAll(List.of("-XX:AOTCacheOutput=" + cache, WarmUp.loggingTo(log)));
        Background first = new Background(folder, PEERS.getFirst());
        Process process = first.start(folder, recording, 0, Rehearsal.class.getName());
        try {
            Map<String, PeerClient> clients = clients(folder, network);
            Starter.awaitAnswer(first, PeerClient.of(folder, network.peer(first.name())), process::isAlive);
            System.err.println("answers " + java.time.LocalTime.now());
            System.err.println("refused " + exercise(clients, ROUNDS) + " " + java.time.LocalTime.now());
            WarmUp.listClasses(log, cache);
            process.destroy();
            if (!process.waitFor(2, MINUTES)) {
                throw new IOException("the JVM did not finish its cache");
            }
            System.err.println("made " + java.time.LocalTime.now());
            return cache;
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Takes the command line of the first peer, and runs that as any peer is run, after starting the others beside it. */
    public static void main(String[] arguments) throws IOException, InterruptedException, ReflectiveOperationException {
        Path folder = Path.of(arguments[1]);
        for (String name : PEERS.subList(1, PEERS.size())) {
            var _ = new Service(folder, name, folder.resolve(name), true);
        }
        Class.forName(ProgramFiles.MAIN_CLASS).getMethod("main", String[].class).invoke(null, (Object) arguments);
    }

    static Map<String, PeerClient> clients(Path folder, Network network) throws IOException {
        Map<String, PeerClient> clients = new HashMap<>();
        for (String name : PEERS) {
            clients.put(name, PeerClient.of(folder, network.peer(name)).withTimeout(Duration.ofSeconds(30)));
        }
        return clients;
    }

    /** Returns the largest part of a registrar's transactions that was refused. */
    static double exercise(Map<String, PeerClient> clients, int rounds) throws IOException, InterruptedException {
        List<Callable<Double>> registrars = new ArrayList<>();
        for (RehearsedCampus campus : CAMPUSES) {
            registrars.add(() -> play(new RehearsedRegistrar(campus, clients), clients.get(campus.name()), rounds));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            double refused = 0;
            for (Future<Double> result : threads.invokeAll(registrars)) {
                refused = Math.max(refused, result.get());
            }
            return refused;
        } catch (ExecutionException e) {
            throw new IOException("the rehearsal failed", e.getCause());
        }
    }

    private static double play(RehearsedRegistrar registrar, PeerClient client, int rounds) throws IOException {
        try (InputStream changes = client.changes(null)) {
            Thread.ofVirtual().start(() -> drain(changes));
            registrar.enterFirstRows();
            for (int round = 0; round < rounds; round++) {
                registrar.playRound(round);
            }
            return registrar.refusedPart();
        }
    }

    static Peer.Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return new Peer.Address("127.0.0.1", socket.getLocalPort());
        }
    }

    private static void drain(InputStream changes) {
        try {
            changes.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The registrar has finished, and closed it.
        }
    }
}
