package org.crosswalk.host.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Tls;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each neighbour that can be reached. Any thread may call the public methods; all state
 * belongs to the event loop. Time is counted in ticks, so a process that was paused finds that none has passed.
 */
public final class Links {
    private static final Logger LOG = Logger.getLogger("link");
    private static final long TICK_MS = 500;
    private static final int ROSTER_PATIENCE_TICKS = 4;
    static final int MAX_HANDSHAKES = 1024;

    private final Sockets sockets;
    private final Keyring keyring;
    private final Map<String, NeighbourSlot> neighbours = new HashMap<>();
    private final Set<Connection> connections = new LinkedHashSet<>();

    /** Null while the links are shut. */
    private @Nullable Receiver receiver;

    /**
     * The neighbours whose rosters are awaited since the links were opened. A peer that has been away asks all that it can
     * dial before it exchanges with any, lest the first to call be one that was revoked meanwhile.
     */
    private Set<NeighbourSlot> awaited = new HashSet<>();

    private long openedAt;
    private long lastConnection;
    private long tick;
    private long tickedAtNs = System.nanoTime();
    private String strangerProblem = "";

    private Links(Sockets sockets, Keyring keyring) {
        this.sockets = sockets;
        this.keyring = keyring;
    }

    /** Listens, if the peer has a link address. The links start shut, and end with the sockets. */
    public static Links start(Network network, String name, Keyring keyring, Sockets sockets) throws IOException {
        Links links = new Links(sockets, keyring);
        Peer self = network.peer(name);
        links.define(network, name);
        keyring.onChange(() -> sockets.run(links::review));
        if (self.link() != null) {
            sockets.bind(self.link(), channel -> links.attach(channel, null));
        }
        var _ = sockets.loop().scheduleWithFixedDelay(links::tick, TICK_MS, TICK_MS, MILLISECONDS);
        return links;
    }

    /** On which the receiver is called. */
    public Loop loop() {
        return sockets.loop();
    }

    /** Replaces the neighbours. The links must be shut. */
    public void define(Network network, String name) {
        sockets.run(() -> {
            neighbours.clear();
            for (String neighbour : network.neighbours(name)) {
                neighbours.put(neighbour, new NeighbourSlot(network.peer(name), network.peer(neighbour)));
            }
        });
    }

    /** Lets connections in and out. Any that were made for another receiver are closed first. */
    public void open(Receiver to) {
        sockets.run(() -> {
            if (!to.equals(receiver)) {
                closeAll();
                receiver = to;
                awaited = neighbours.values().stream()
                        .filter(neighbour -> neighbour.address != null)
                        .collect(Collectors.toCollection(HashSet::new));
                openedAt = tick;
                neighbours.values().forEach(NeighbourSlot::dialAtOnce);
                dialThoseDue();
            }
        });
    }

    /** Closes every connection, and lets none in or out. */
    public void shut() {
        sockets.run(() -> {
            closeAll();
            receiver = null;
        });
    }

    /** A frame for a connection that has closed is dropped. */
    public void send(List<Ready.Frame> frames) {
        sockets.run(() -> {
            Set<Connection> written = new LinkedHashSet<>();
            for (Ready.Frame frame : frames) {
                Connection connection = find(frame.neighbour(), frame.connection());
                if (connection != null) {
                    connection.send(frame.bytes());
                    written.add(connection);
                }
            }
            written.forEach(Connection::flush);
        });
    }

    public void hangUp(String neighbour, long number, String reason) {
        sockets.run(() -> {
            Connection connection = find(neighbour, number);
            if (connection != null) {
                connection.close(reason);
            }
        });
    }

    private @Nullable Connection find(String name, long number) {
        NeighbourSlot neighbour = neighbours.get(name);
        Connection connection = neighbour == null ? null : neighbour.connection;
        return connection != null && connection.number == number ? connection : null;
    }

    private void closeAll() {
        List.copyOf(connections).forEach(connection -> connection.close("this peer has shut its links"));
    }

    private void tick() {
        long nowNs = System.nanoTime();
        boolean onTime = NANOSECONDS.toMillis(nowNs - tickedAtNs) < TICK_MS * 3 / 2;
        tickedAtNs = nowNs;
        tick++;
        boolean isBusy = loop().isAtLongWork();
        List.copyOf(connections).forEach(connection -> connection.tick(onTime, isBusy));
        if (tick - openedAt >= ROSTER_PATIENCE_TICKS) {
            List.copyOf(awaited).forEach(neighbour -> stopAwaiting(awaited, neighbour));
        }
        dialThoseDue();
    }

    private void dialThoseDue() {
        for (NeighbourSlot neighbour : neighbours.values()) {
            if (receiver != null && neighbour.address != null && neighbour.isDue(tick)) {
                neighbour.dialStarted();
                // A call from before the links were last opened says nothing of who can be reached now.
                Set<NeighbourSlot> awaitedThen = awaited;
                sockets.dial(neighbour.address, channel -> attach(channel, neighbour), () -> {
                    neighbour.dialEnded(tick);
                    stopAwaiting(awaitedThen, neighbour);
                });
            }
        }
    }

    boolean awaitsRosters() {
        return !awaited.isEmpty();
    }

    private void stopAwaiting(Set<NeighbourSlot> among, NeighbourSlot neighbour) {
        if (among.remove(neighbour) && among.isEmpty()) {
            List.copyOf(connections).forEach(Connection::review);
            List.copyOf(connections).forEach(Connection::proceed);
        }
    }

    /** The other end has said which roster it has. */
    void heard(Connection connection) {
        NeighbourSlot neighbour = connection.heardFrom();
        if (neighbour != null) {
            stopAwaiting(awaited, neighbour);
            connection.proceed();
        }
    }

    /** Passes a new roster on, and ends the connections that it forbids before any other goes ahead. */
    void review() {
        List.copyOf(connections).forEach(Connection::review);
        List.copyOf(connections).forEach(this::heard);
    }

    private void attach(Channel channel, @Nullable NeighbourSlot dialled) {
        if (receiver == null || (dialled != null && !neighbours.containsValue(dialled))) {
            var _ = channel.close();
            return;
        }
        if (connections.size() >= MAX_HANDSHAKES) {
            makeRoom();
        }
        Connection connection = new Connection(this, ++lastConnection, channel, keyring, dialled);
        connections.add(connection);
        connection.install();
    }

    /** Turning the newcomer away would let anybody keep neighbours out. So the oldest handshake ends, of the host that has the most. */
    private void makeRoom() {
        List<Connection> callers =
                connections.stream().filter(Connection::isCalling).toList();
        if (callers.size() >= MAX_HANDSHAKES) {
            Multiset<String> hosts = HashMultiset.create(Lists.transform(callers, caller -> caller.host));
            Collections.max(
                            callers,
                            Comparator.comparingInt((Connection caller) -> hosts.count(caller.host))
                                    .thenComparingLong(caller -> -caller.number))
                    .close("too many handshakes are under way");
        }
    }

    /** Null for the authority's courier, which can bring nothing but a signed roster. */
    @Nullable
    NeighbourSlot identify(X509Certificate certificate, @Nullable NeighbourSlot dialled)
            throws SSLPeerUnverifiedException {
        String name = Tls.peerName(certificate);
        if (dialled == null && name.equals(Issuer.AUTHORITY)) {
            return null;
        }
        NeighbourSlot found = neighbours.get(name);
        if (dialled != null && found != dialled) {
            throw new SSLPeerUnverifiedException(name + " answers at its address");
        }
        if (found == null) {
            throw new SSLPeerUnverifiedException(name + " is not a neighbour");
        }
        return found;
    }

    void adopt(NeighbourSlot neighbour, Connection connection) {
        if (neighbour.connection != null) {
            neighbour.connection.close("a new connection replaces this one");
        }
        neighbour.connection = connection;
        neighbour.problem = "";
        LOG.info("connected to " + neighbour.name);
        if (receiver != null) {
            receiver.connected(neighbour.name, connection.number);
        }
    }

    void received(NeighbourSlot neighbour, Connection connection, byte[] frame) {
        if (receiver != null) {
            receiver.received(neighbour.name, connection.number, frame);
        }
    }

    void heardBusy(NeighbourSlot neighbour, Connection connection) {
        if (receiver != null) {
            receiver.heardBusy(neighbour.name, connection.number);
        }
    }

    void closed(@Nullable NeighbourSlot neighbour, Connection connection, String reason) {
        connections.remove(connection);
        if (neighbour == null) {
            if (!reason.isEmpty() && !reason.equals(strangerProblem)) {
                strangerProblem = reason;
                LOG.warning("a link was not accepted: " + reason);
            }
        } else if (neighbour.connection == connection) {
            neighbour.connection = null;
            LOG.info("disconnected from " + neighbour.name + ": " + reason);
            if (receiver != null) {
                receiver.disconnected(neighbour.name, connection.number);
            }
        } else if (!reason.isEmpty() && !reason.equals(neighbour.problem)) {
            neighbour.problem = reason;
            LOG.info("no link to " + neighbour.name + ": " + reason);
        }
    }
}
