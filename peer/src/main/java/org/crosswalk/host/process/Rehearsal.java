package org.crosswalk.host.process;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.crosswalk.host.process.RehearsedNetwork.CAMPUSES;
import static org.crosswalk.host.process.RehearsedNetwork.PEERS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
import org.crosswalk.model.network.Peer;

/** Runs some throw-away peers through a little of everything, while their one JVM records its classes and how its code behaves. */
final class Rehearsal {
    private static final String SAMPLES = "samples.jfr";
    private static final int ROUNDS = 300;

    /** These use every class, which is all that counts where nothing is optimised. */
    static final int FEWEST_ROUNDS = 30;

    /** After so long a slow machine makes do with fewer rounds. */
    private static final Duration ENOUGH = Duration.ofSeconds(20);

    /** A method is optimised after a fifth of the usual calls, however many others wait for the compiler. */
    private static final List<String> OPTIMISE_EARLY = List.of(
            "-XX:CICompilerCount=" + Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 12),
            "-XX:Tier3InvokeNotifyFreqLog=7",
            "-XX:Tier4InvocationThreshold=1000",
            "-XX:Tier4MinInvocationThreshold=300",
            "-XX:Tier4CompileThreshold=3000",
            "-XX:Tier4LoadFeedback=1000",
            "-XX:Tier3DelayOn=10000",
            "-XX:TieredCompileTaskTimeout=100000");

    private Rehearsal() {}

    /** Works in an empty folder, and returns the cache that it made there. */
    static Path record(Path folder, List<String> options) throws IOException, InterruptedException {
        Network network = RehearsedNetwork.write(folder);
        new Issuer(folder, network).ensure(PEERS);
        Path cache = folder.resolve("classes.aot");
        Path log = folder.resolve("classes.log");
        List<String> recording = new ArrayList<>(Shares.AS_REHEARSED);
        recording.addAll(options);
        recording.addAll(OPTIMISE_EARLY);
        recording.addAll(Shares.choosesHeap(options) ? List.of() : List.of("-Xms384m", "-Xmn192m"));
        recording.addAll(List.of("-XX:AOTCacheOutput=" + cache, WarmUp.loggingTo(log)));
        Background first = new Background(folder, PEERS.getFirst());
        Process process = first.start(folder, recording, 0, Rehearsal.class.getName());
        try {
            Map<String, PeerClient> clients = clients(folder, network);
            Starter.awaitAnswer(first, PeerClient.of(folder, network.peer(first.name())), process::isAlive);
            var _ = exercise(clients, options.containsAll(Shares.FIRST_COMPILER_ALONE) ? FEWEST_ROUNDS : ROUNDS);
            WarmUp.listClasses(log, cache);
            process.destroy();
            if (!process.waitFor(2, MINUTES)) {
                throw new IOException("the JVM did not finish its cache");
            }
            HotMethods.list(folder.resolve(SAMPLES), cache);
            DryRun.write(network, DryRun.scriptOf(cache));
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
        HotMethods.startRecording(folder.resolve(SAMPLES));
        ProgramFiles.runMain(arguments);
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
            registrars.add(() ->
                    play(new RehearsedRegistrar(campus, clients), requireNonNull(clients.get(campus.name())), rounds));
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
            Instant end = Instant.now().plus(ENOUGH);
            for (int round = 0;
                    round < FEWEST_ROUNDS || (round < rounds && Instant.now().isBefore(end));
                    round++) {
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
