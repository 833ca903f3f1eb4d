package org.crosswalk.host.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.model.network.Network;

/** Starts peers in the background, a few at a time, and waits until they answer. */
public final class Starter {
    private static final String LOCK = ".up-lock";
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final Duration START_LIMIT = Duration.ofMinutes(2);
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Each of many peers sees little work, and at the usual thresholds would interpret much of it for minutes. */
    private static final List<String> FIRST_COMPILER_EARLY = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-XX:Tier3InvocationThreshold=30",
            "-XX:Tier3MinInvocationThreshold=15",
            "-XX:Tier3CompileThreshold=400");

    /** With more, the optimising compiler takes cores that the other peers need, for longer than a peak lasts. */
    private static final int MOST_PEERS_A_CORE_TO_OPTIMISE = 4;

    /** One peer in so many counts as a hub. The optimising compiler pays there even on a crowded machine. */
    private static final int PEERS_FOR_A_HUB = 50;

    /** With the usual small heap a hub spends a fifth of its time on collecting. A size that the user gives wins. */
    private static final List<String> HEAP_OF_A_HUB = List.of("-Xms512m", "-Xmn256m");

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

    /** More JVMs than cores would all start slowly, and the links between them would time out. */
    private final Semaphore slots = new Semaphore(Math.max(2, CORES));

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
        List<String> shared = ClassCache.addTo(Installation.peerOptions(), peers.size());
        List<String> busiestFirst = busiestFirst(peers);
        try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE)) {
            lock.lock();
            return StatusSurvey.each(peers, name -> {
                slots.acquire();
                try {
                    return start(
                            new Background(folder, name), options(shared, busiestFirst.indexOf(name), peers.size()));
                } catch (IOException e) {
                    return new Result.Failed(String.valueOf(e.getMessage()));
                } finally {
                    slots.release();
                }
            });
        }
    }

    private List<String> busiestFirst(Collection<String> peers) {
        Map<String, Integer> neighbours = new HashMap<>();
        peers.forEach(peer -> neighbours.put(peer, network.neighbours(peer).size()));
        return peers.stream()
                .sorted(Comparator.comparingInt(peer -> -neighbours.getOrDefault(peer, 0)))
                .toList();
    }

    /** Each peer would optimise the same code for itself, which on a crowded machine pays only for the busiest. */
    private static List<String> options(List<String> shared, int rank, int peers) {
        boolean isHub = rank < peers / PEERS_FOR_A_HUB;
        boolean optimises = isHub || (rank < CORES && peers <= MOST_PEERS_A_CORE_TO_OPTIMISE * CORES);
        List<String> options = new ArrayList<>(optimises ? List.of() : FIRST_COMPILER_EARLY);
        options.addAll(shared);
        if (isHub && shared.stream().noneMatch(option -> option.matches("-Xm.*|-XX:.*(HeapSize|RAM).*"))) {
            options.addAll(HEAP_OF_A_HUB);
        }
        return options;
    }

    private Result start(Background peer, List<String> jvmOptions) throws IOException, InterruptedException {
        PeerClient client =
                PeerClient.of(networkFolder, network.peer(peer.name())).withTimeout(CALL_LIMIT);
        ProcessHandle running = peer.process().orElse(null);
        if (running != null && awaitAnswer(peer, client, () -> peer.is(running))) {
            return new Result.AlreadyRunning(false);
        }
        if (client.answers()) {
            return new Result.AlreadyRunning(true);
        }
        long logged = peer.logSize();
        Process process = peer.start(networkFolder, jvmOptions);
        if (awaitAnswer(peer, client, process::isAlive)) {
            return new Result.Started();
        }
        Files.deleteIfExists(peer.pidFile());
        String why = peer.lastWords(logged);
        return new Result.Failed(
                (why.isEmpty() ? "it ended with code " + process.exitValue() : why) + " (see " + peer.log() + ")");
    }

    /** Returns false if the process ends first. */
    static boolean awaitAnswer(Background peer, PeerClient client, BooleanSupplier alive)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + START_LIMIT.toNanos();
        while (alive.getAsBoolean()) {
            if (client.answers()) {
                return true;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException(
                        "it runs, but has not answered in " + START_LIMIT.toSeconds() + " s (see " + peer.log() + ")");
            }
            Thread.sleep(POLL);
        }
        return false;
    }
}
