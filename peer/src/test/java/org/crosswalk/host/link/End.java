package org.crosswalk.host.link;

import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.model.network.Network;

/** One peer's links on real sockets, with a record of what they report. */
final class End implements Receiver, AutoCloseable {
    final Sockets sockets = new Sockets();
    final Keyring keyring;
    final Links links;
    final Map<String, Long> connections = new ConcurrentHashMap<>();
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final AtomicInteger connects = new AtomicInteger();
    final AtomicInteger busyWords = new AtomicInteger();

    End(Network network, String name, Credentials credentials) throws IOException {
        keyring = new Keyring(credentials);
        links = Links.start(network, name, keyring, sockets);
    }

    End(Path folder, Network network, String name) throws IOException {
        this(network, name, Credentials.of(folder, name));
    }

    End open() {
        links.open(this);
        return this;
    }

    void awaitLink(String neighbour) throws Exception {
        await("there is a link to " + neighbour, () -> connections.containsKey(neighbour));
    }

    void awaitNoLink() throws Exception {
        await("there is no link", connections::isEmpty);
    }

    void send(String neighbour, byte[] frame) {
        links.send(List.of(new Ready.Frame(neighbour, connections.get(neighbour), frame)));
    }

    @Override
    public void connected(String neighbour, long connection) {
        connects.incrementAndGet();
        connections.put(neighbour, connection);
    }

    @Override
    public void received(String neighbour, long connection, byte[] frame) {
        frames.add(frame);
    }

    @Override
    public void heardBusy(String neighbour, long connection) {
        busyWords.incrementAndGet();
    }

    @Override
    public void disconnected(String neighbour, long connection) {
        connections.remove(neighbour, connection);
    }

    @Override
    public void close() {
        sockets.close();
    }
}
