package org.crosswalk.host.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** Runs one peer for the life of its process, and opens it anew whenever another definition is {@link Applied}. */
public final class Service implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger("peer");
    private static final long RETRY_MS = 1_000;

    /** Another peer may be about to give up the new address, perhaps for this one's. It looks for a new definition each second. */
    private static final int RETRIES_OF_A_MOVE = 4;

    private final Applied applied;
    private final String name;
    private final Path data;
    private final @Nullable Standing standing = Shares.isThisInACrowd() ? new Standing() : null;
    private final EngineLoad load = new EngineLoad();
    private final Optimiser optimiser = new Optimiser(load);

    private Compiled running;
    private Network network;
    private RunningPeer peer;
    private String seen;
    /** When the definition was put into force that this peer has failed to take up; null if it has not failed. */
    private @Nullable FileTime failedFor;

    private boolean isClosed;

    /**
     * See {@link Launch} for the definition that it starts with.
     *
     * @param isLaunched whether whoever starts it has just looked for edits in the folder, which takes time for each peer of the network
     */
    public Service(Path folder, String name, Path data, boolean isLaunched) throws IOException, InterruptedException {
        DataFolder.requireCredentials(data, Credentials.of(folder, name));
        this.data = data;
        applied = new Applied(folder);
        running = isLaunched && !applied.version().isEmpty() ? applied.compiled() : launch(applied, name);
        network = running.networkAfter(applied.lastRunBy(name, running));
        this.name = network.peer(name).name();
        seen = running.version();
        if (standing != null) {
            // Those that are optimised during the start need a whole core to finish with the others.
            standing.adjust();
            WarmUp.run();
            optimiser.whileStarting();
            Background.awaitTheOthers();
        }
        peer = RunningPeer.start(folder, network, name, data);
        Bundle.noteRunningHere(folder, name);
        report("");
    }

    private static Compiled launch(Applied applied, String name) throws IOException {
        Launch launch = Launch.of(applied.folder(), _ -> List.of(name));
        var _ = launch.require(name);
        if (!launch.warning().isEmpty()) {
            LOG.warning(launch.warning());
        }
        // A folder that cannot be written may have no record.
        return applied.digest().isEmpty()
                ? Compiled.of(requireNonNull(launch.sources()).digest(), launch.network())
                : applied.compiled();
    }

    /** Returns true when the peer is closed or retired, and false if it can no longer be watched. */
    public boolean run() throws IOException, InterruptedException {
        optimiser.whileServing();
        Heap heap = new Heap();
        while (!peer.awaitEnd(Duration.ofSeconds(1))) {
            follow();
            endUpgrade();
            load.look(System.nanoTime(), peer.engineTimeNs());
            heap.adjust(load);
            if (standing != null) {
                standing.adjust();
            }
        }
        synchronized (this) {
            return isClosed;
        }
    }

    private synchronized void endUpgrade() throws IOException, InterruptedException {
        if (!isClosed && peer.isToBeReopened()) {
            reopen(network);
        }
    }

    private synchronized void follow() throws IOException, InterruptedException {
        Compiled compiled;
        Network next;
        FileTime time;
        try {
            String version = applied.version();
            if (isClosed || version.isEmpty()) {
                return;
            }
            time = applied.time();
            if (version.equals(seen) && (failedFor == null || failedFor.equals(time))) {
                return;
            }
            seen = version;
            failedFor = null;
            compiled = applied.compiled();
            next = compiled.networkAfter(running);
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(seen)) {
                seen = e.toString();
                LOG.warning("cannot read the applied definition: " + e.getMessage());
            }
            return;
        }
        if (!next.peers().containsKey(name)) {
            LOG.info(name + " is retired, and stops");
            close();
        } else if (compiled.findings().onlyAddLaptopsElsewhere(network, name) && !hasAnyMoved(next)) {
            peer.knowOf(next);
            report("");
        } else {
            String problem = next.equals(network) ? "" : reopen(next);
            failedFor = problem.isEmpty() ? null : time;
            running = problem.isEmpty() ? compiled : running;
            report(problem);
        }
    }

    /** Of this peer and its neighbours. */
    private boolean hasAnyMoved(Network next) {
        return Sets.union(network.neighbours(name), Set.of(name)).stream().anyMatch(one -> hasMoved(one, next));
    }

    private void report(String problem) {
        applied.report(name, seen, problem, running.version());
    }

    /** Returns why it has kept the old definition, or nothing. */
    private String reopen(Network next) throws IOException, InterruptedException {
        LOG.info(next.equals(network) ? "ending the upgrade" : "taking up a new definition");
        boolean moves = hasMoved(name, next);
        if (moves) {
            peer.close();
        } else {
            peer.pause();
        }
        for (boolean isFirst = true; !isClosed; isFirst = false) {
            String problem = tryToOpen(next, moves);
            for (int retry = 0; moves && !problem.isEmpty() && retry < RETRIES_OF_A_MOVE; retry++) {
                Thread.sleep(RETRY_MS);
                problem = tryToOpen(next, moves);
            }
            if (problem.isEmpty()) {
                network = next;
                while (!isClosed && peer.isRechecking()) {
                    wait(RETRY_MS);
                }
                return "";
            }
            if (tryToOpen(network, moves).isEmpty()) {
                LOG.severe("keeping the old definition: " + problem);
                return problem;
            }
            // So it is not the definition, but the disk.
            if (isFirst) {
                LOG.severe("cannot open its data, and goes on trying: " + problem);
                report(problem + "; it goes on trying");
            }
            wait(RETRY_MS);
        }
        return "";
    }

    /** Returns why it could not, or nothing. */
    private String tryToOpen(Network definition, boolean wasClosed) throws InterruptedException {
        try {
            open(definition, wasClosed);
            return "";
        } catch (IOException | RuntimeException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void open(Network definition, boolean wasClosed) throws IOException, InterruptedException {
        if (wasClosed) {
            peer = RunningPeer.start(applied.folder(), definition, name, data);
        } else {
            peer.resume(definition);
            LOG.info("answering again");
        }
    }

    private boolean hasMoved(String one, Network next) {
        return !network.peer(one).api().equals(next.peer(one).api())
                || !Objects.equals(network.peer(one).link(), next.peer(one).link());
    }

    @Override
    public synchronized void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            peer.close();
        }
    }
}
