package org.crosswalk.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Logger;
import org.crosswalk.client.Addresses;
import org.crosswalk.credentials.Credentials;
import org.crosswalk.credentials.Issuer;
import org.crosswalk.credentials.Keyring;
import org.crosswalk.driver.Keeper;
import org.crosswalk.http.Api;
import org.crosswalk.link.Links;
import org.crosswalk.link.Sockets;
import org.crosswalk.network.Network;
import org.crosswalk.rocks.DataFolder;

/** A peer with all its parts, running in this process. */
public final class RunningPeer implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger("peer");

    private final DataFolder data;
    private final Sockets sockets;
    private final Keeper keeper;
    private final Keyring keyring;
    private final Thread watcher = Thread.ofPlatform().name("watcher").daemon().unstarted(this::watch);
    private volatile boolean closing;

    private RunningPeer(DataFolder data, Sockets sockets, Keeper keeper, Keyring keyring) {
        this.data = data;
        this.sockets = sockets;
        this.keeper = keeper;
        this.keyring = keyring;
    }

    /** Returns once the peer answers. */
    public static RunningPeer start(Path networkFolder, Network network, String name, Path dataFolder)
            throws IOException, InterruptedException {
        new Issuer(networkFolder, network).ensure(List.of(name));
        Credentials credentials = Credentials.of(networkFolder, name);
        Keyring keyring = new Keyring(credentials);
        NativeLibraries.load();
        DataFolder data = DataFolder.open(dataFolder, name);
        Sockets sockets = new Sockets();
        try {
            // Both addresses are taken first, so that a second copy of a peer stops before its engine has done
            // anything.
            Links links = Links.start(network, name, keyring, sockets);
            Api api = Api.listen(network.peer(name).api(), keyring, sockets);
            Keeper keeper = new Keeper(network, name, credentials, data, links);
            api.serve(network, name, keeper);
            RunningPeer peer = new RunningPeer(data, sockets, keeper, keyring);
            peer.watcher.start();
            LOG.info(name + " answers at " + Addresses.apiUri(network.peer(name)) + ", with its data in " + dataFolder);
            return peer;
        } catch (IOException | InterruptedException | RuntimeException e) {
            sockets.close();
            data.close();
            throw e;
        }
    }

    /** Returns whether it has been closed, or can no longer be watched. */
    boolean awaitEnd(Duration limit) throws InterruptedException {
        return watcher.join(limit);
    }

    private void watch() {
        String lastProblem = "";
        String lastState = "ready";
        while (!closing) {
            try {
                keeper.watch();
                String state = keeper.instance().lastStatus().state();
                if (!state.equals(lastState)) {
                    LOG.info("the state is now " + state);
                    lastState = state;
                }
                if (keyring.refresh()) {
                    LOG.info("read the changed credentials");
                }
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
        closing = true;
        watcher.interrupt();
        try (data;
                sockets) {
            watcher.join();
            keeper.stop();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
