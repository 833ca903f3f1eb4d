package org.crosswalk.host.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.model.network.Network;

/** Starts peers in the background, a few at a time, and waits until they answer. */
public final class Starter {
    private static final String LOCK = ".up-lock";
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(100);

    /** How it went for one peer. */
    public sealed interface Result {
        record Started() implements Result {}

        /** {@code elsewhere} if it was not started from this data folder. */
        record AlreadyRunning(boolean elsewhere) implements Result {}

        record Failed(String why) implements Result {}
    }

    private final Path networkFolder;
    private final Network network;
    private final Path folder;

    public Starter(Path networkFolder, Network network, Path dataFolder) throws IOException {
        if (Files.isRegularFile(dataFolder)) {
            throw new IOException(dataFolder + " is a file, not a folder");
        }
        if (DataFolder.holdsData(dataFolder)) {
            throw new IOException(
                    "%s is one peer's own data folder, and 'up' would start that peer beside it; move its contents into %s, or use 'crosswalk peer'"
                            .formatted(dataFolder, dataFolder.resolve(DataFolder.peerOf(dataFolder))));
        }
        this.networkFolder = networkFolder;
        this.network = network;
        this.folder = PrivateFiles.createSharedFolder(dataFolder).toRealPath();
    }

    /** A peer's own data folder, given either that or the folder that {@code up} was given. */
    public static Path dataOf(String peer, Path folder) {
        boolean isOfUp = Files.exists(folder.resolve(LOCK)) || DataFolder.isOne(folder.resolve(peer));
        return isOfUp && !DataFolder.isOne(folder) ? folder.resolve(peer) : folder;
    }

    /** Fails if starting these peers would make credentials, while some peer's data needs the ones that it has had. */
    public static void requireCredentials(Path networkFolder, Network network, Path data, Collection<String> peers)
            throws IOException {
        if (!new Issuer(networkFolder, network).issued().containsAll(peers)) {
            for (String name : network.peers().keySet()) {
                DataFolder.requireCredentials(data.resolve(name), Credentials.of(networkFolder, name));
            }
        }
    }

    public SortedMap<String, Result> start(Collection<String> peers) throws IOException, InterruptedException {
        requireCredentials(networkFolder, network, folder, peers);
        new Issuer(networkFolder, network).ensure(peers);
        List<String> shared = ClassCache.addTo(ProgramFiles.peerOptions(), peers.size());
        Set<String> together = new TreeSet<>(peers);
        Background.in(folder).forEach(other -> together.add(other.name()));
        Shares shares =
                new Shares(network, Maps.toMap(together, name -> RocksStore.storedBytes(folder.resolve(name))), CORES);
        try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE)) {
            lock.lock();
            Semaphore slots = new Semaphore(shares.startedAtOnce());
            CountDownLatch unprepared = new CountDownLatch(Set.copyOf(peers).size());
            return StatusSurvey.each(peers.stream().sorted(shares.order()).toList(), name -> {
                try {
                    return start(new Background(folder, name), shares, shared, slots, unprepared);
                } catch (IOException e) {
                    return new Result.Failed(String.valueOf(e.getMessage()));
                }
            });
        }
    }

    /** The peers of a crowd open together. Otherwise the first ones, catching up, would leave the others no time to start. */
    private Result start(
            Background peer, Shares shares, List<String> shared, Semaphore slots, CountDownLatch unprepared)
            throws IOException, InterruptedException {
        PeerClient client;
        long logged;
        Process process;
        slots.acquire();
        try {
            client = PeerClient.of(networkFolder, network.peer(peer.name())).withTimeout(CALL_LIMIT);
            ProcessHandle running = peer.process().orElse(null);
            if (running != null && awaitAnswer(peer, client, () -> peer.is(running))) {
                return new Result.AlreadyRunning(false);
            }
            if (client.answers()) {
                return new Result.AlreadyRunning(true);
            }
            logged = peer.logSize();
            List<String> options = shares.options(peer.name(), shared);
            String main = options.containsAll(Compilers.OPTIONS) ? CrowdMain.class.getName() : ProgramFiles.MAIN_CLASS;
            process = peer.start(networkFolder, options, shares.niceness(peer.name()), main);
            await(peer, client, shares.isCrowd() ? () -> peer.isWaiting(logged) : client::answers, process::isAlive);
        } finally {
            slots.release();
            unprepared.countDown();
        }
        unprepared.await();
        process.getOutputStream().close();
        if (awaitAnswer(peer, client, process::isAlive)) {
            return new Result.Started();
        }
        Files.deleteIfExists(peer.pidFile());
        String why = peer.lastWords(logged);
        return new Result.Failed(
                (why.isEmpty() ? "it ended with code " + process.exitValue() : why) + " (see " + peer.log() + ")");
    }

    private interface Condition {
        boolean holds() throws IOException;
    }

    /** Returns false if the process ends first. */
    static boolean awaitAnswer(Background peer, PeerClient client, BooleanSupplier alive)
            throws IOException, InterruptedException {
        return await(peer, client, client::answers, alive);
    }

    private static boolean await(Background peer, PeerClient client, Condition condition, BooleanSupplier alive)
            throws IOException, InterruptedException {
        long beganNs = System.nanoTime();
        // A peer that refuses the token has finished starting, and computes only because it is asked.
        Patience patience = new Patience(() -> client.refusesToken() ? Duration.ZERO : peer.processorTime());
        while (alive.getAsBoolean()) {
            if (condition.holds()) {
                return true;
            }
            Duration waited = Duration.ofNanos(System.nanoTime() - beganNs);
            if (patience.endsAfter(waited)) {
                String what = client.refusesToken()
                        ? "refuses the token in this network's folder"
                        : "has not answered in " + waited.toSeconds() + " s";
                throw new IOException("it runs, but " + what + " (see " + peer.log() + ")");
            }
            Thread.sleep(POLL);
        }
        return false;
    }
}
