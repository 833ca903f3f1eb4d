package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.logging.Logger;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.recovery.FormerNeighbours;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.Upgrade;
import org.crosswalk.host.http.Api;
import org.crosswalk.host.link.Links;
import org.crosswalk.host.link.Sockets;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** A peer with all its parts, running in this process. */
public final class RunningPeer implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger("peer");

    private static final Duration TO_CATCH_UP = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(100);

    private final String name;
    private final Credentials credentials;
    private final Keyring keyring;
    private final CredentialWatch credentialWatch;
    private final DataFolder data;
    private final Sockets sockets;
    private final Links links;
    private final Api api;
    private volatile Network network;

    private boolean hasServed;

    /** Null while it is paused. */
    private volatile @Nullable Shift shift;

    /** Those of the last shift, until the next has its engine. */
    private @Nullable SqlTables lastTables;

    /** What runs under one definition. */
    private record Shift(Keeper keeper, Thread watcher) {}

    /** Takes both addresses, so that a second copy of a peer stops before its engine has done anything. */
    private RunningPeer(
            Path networkFolder, Network network, String name, Keyring keyring, DataFolder data, Sockets sockets)
            throws IOException {
        this.name = name;
        this.network = network;
        this.credentials = Credentials.of(networkFolder, name);
        credentialWatch = new CredentialWatch(
                keyring,
                () -> new Issuer(networkFolder, this.network).renewIfDue(List.of(name)),
                InstantSource.system());
        this.keyring = keyring;
        this.data = data;
        this.sockets = sockets;
        links = Links.start(network, name, keyring, sockets);
        api = Api.listen(network.peer(name).api(), keyring, sockets);
    }

    /** See {@link EngineLoad}. */
    long engineTimeNs() {
        return links.loop().workerTimeNs();
    }

    /** Returns once the peer answers. */
    public static RunningPeer start(Path networkFolder, Network network, String name, Path dataFolder)
            throws IOException, InterruptedException {
        Credentials credentials = Credentials.of(networkFolder, name);
        DataFolder.requireCredentials(dataFolder, credentials);
        new Issuer(networkFolder, network).ensure(List.of(name));
        NativeLibraries.load();
        Keyring keyring = new Keyring(credentials);
        DataFolder data = DataFolder.open(dataFolder, name);
        Sockets sockets = new Sockets();
        try {
            if (data.needsConversion()) {
                Upgrade.begin(data, network, name, credentials);
            }
            data.tieTo(credentials);
            RunningPeer peer = new RunningPeer(networkFolder, network, name, keyring, data, sockets);
            peer.resume(network);
            peer.credentialWatch.start();
            LOG.info(name + " answers at " + Addresses.apiUri(network.peer(name)) + ", with its data in " + dataFolder);
            return peer;
        } catch (IOException | InterruptedException | RuntimeException e) {
            sockets.close();
            data.close();
            throw e;
        }
    }

    /** Asks its engine. It must not be paused. */
    <T> T read(Function<Engine, T> question) {
        return Objects.requireNonNull(shift).keeper().instance().read(question).join();
    }

    boolean isToBeReopened() {
        return shift instanceof Shift current && current.keeper().instance().isToBeReopened();
    }

    /** Closes its store. Clients stay connected, and their requests wait, but for queries. */
    synchronized void pause() throws IOException, InterruptedException {
        api.pause();
        endShift();
        if (lastTables != null && lastTables.catchUp(TO_CATCH_UP)) {
            api.admitQueries();
        }
    }

    private void handOver() throws InterruptedException {
        if (lastTables != null) {
            api.pause();
            closeLastTables();
        }
    }

    private synchronized void closeLastTables() {
        if (lastTables != null) {
            lastTables.close();
            lastTables = null;
        }
    }

    /** Whether an old row may still break a new constraint. */
    boolean isRechecking() {
        return shift instanceof Shift current && current.keeper().instance().isRechecking();
    }

    /** Opens its store under a definition that gives it the same addresses. If that fails, it stays paused. */
    synchronized void resume(Network network) throws IOException, InterruptedException {
        Released released = new Released(credentials, FormerNeighbours.of(network, name));
        links.define(network, name);
        Keeper keeper = new Keeper(network, name, credentials, keyring, released.names(), data, links, this::handOver);
        // A change is in force once the command that makes it returns. A start has no such moment.
        while (!hasServed && keeper.instance().isRechecking()) {
            Thread.sleep(POLL);
        }
        hasServed = true;
        LentPeople lent = new LentPeople(credentials, keeper, network, name);
        lent.settleSoon();
        api.serve(network, name, keeper);
        this.network = network;
        Thread watcher = Thread.ofPlatform().name("watcher").daemon().unstarted(() -> watch(keeper, released, lent));
        shift = new Shift(keeper, watcher);
        watcher.start();
    }

    /** Goes on running, and only tells clients of what later editions have added. */
    void knowOf(Network later) {
        Keeper keeper = Objects.requireNonNull(shift).keeper();
        keeper.knowOf(later);
        api.serve(later, name, keeper);
        network = later;
    }

    /** Returns whether it has been closed, or can no longer be watched. */
    boolean awaitEnd(Duration limit) throws InterruptedException {
        Shift current = shift;
        return current == null || current.watcher().join(limit);
    }

    private synchronized void endShift() throws IOException, InterruptedException {
        Shift ending = shift;
        if (ending != null) {
            shift = null;
            ending.watcher().interrupt();
            ending.watcher().join();
            lastTables = ending.keeper().instance().tables();
            ending.keeper().stop();
        }
    }

    private void watch(Keeper keeper, Released released, LentPeople lent) {
        String lastProblem = "";
        String lastState = "ready";
        while (shift != null) {
            try {
                keeper.watch();
                String state = keeper.instance().lastStatus().state();
                if (!state.equals(lastState)) {
                    LOG.info("the state is now " + state);
                    lastState = state;
                }
                lent.settle();
                released.note(keeper.instance().lastStatus());
                lastProblem = "";
            } catch (IOException e) {
                if (!e.toString().equals(lastProblem)) {
                    lastProblem = e.toString();
                    LOG.warning(lastProblem);
                }
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (data;
                sockets;
                credentialWatch) {
            endShift();
            closeLastTables();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
