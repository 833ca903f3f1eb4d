package org.crosswalk.lab.week;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** The peers' public API, by campus. */
final class Peers implements Tables, AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();
    static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** A machine that loses its power never answers a call that it had taken. */
    private static final Duration HOLDS_LIMIT = Duration.ofSeconds(30);

    private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);
    private static final int THREADS = 2;
    private static final int HOLDS_IN_A_PAGE = 1000;

    private final EventLoopGroup loops = eventLoops();
    private final List<PeerClient> clients = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Commits> commits = new ArrayList<>();
    private final List<Commits> readers = new ArrayList<>();

    Peers(Consortium consortium, Path folder) throws IOException {
        Network network = NetworkReader.read(folder);
        for (Campus campus : consortium.campuses()) {
            Peer peer = network.peer(campus.name());
            clients.add(PeerClient.of(folder, peer));
            endpoints.add(Endpoint.of(folder, peer));
            commits.add(new Commits(campus.name(), endpoints.getLast(), loops));
            readers.add(new Commits(campus.name(), endpoints.getLast(), loops));
        }
    }

    static EventLoopGroup eventLoops() {
        return new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());
    }

    static void stop(EventLoopGroup loops) {
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /**
     * Clients keep their connections. Without this, each call that waits for a handshake would begin another, and over HTTPS the driver
     * would do nothing else for the first ten seconds.
     */
    void connect() throws IOException, InterruptedException {
        Parallel campuses = new Parallel();
        for (int campus = 0; campus < commits.size(); campus++) {
            Commits writer = commits.get(campus);
            Commits reader = readers.get(campus);
            int bySize = Math.clamp(4L * Commits.CONNECTIONS / (campus + 1), 4, Commits.CONNECTIONS);
            campuses.add(() -> writer.connect(bySize));
            campuses.add(() -> reader.connect(2));
        }
        campuses.run(4 * THREADS);
    }

    PeerClient at(int campus) {
        return clients.get(campus);
    }

    Endpoint endpoint(Campus campus) {
        return endpoints.get(campus.index());
    }

    Commits commits(Campus campus) {
        return commits.get(campus.index());
    }

    /** It has connections of its own, so that no query waits here behind transactions. */
    Commits reader(Campus campus) {
        return readers.get(campus.index());
    }

    /** Each peer's count of its work, if all are ready, idle and connected, with no backlog. Otherwise it is empty. */
    List<Long> activityAtRest() {
        List<Long> activity = new ArrayList<>();
        for (PeerClient client : clients) {
            try {
                Status status = client.withTimeout(STATUS_LIMIT).status();
                if (!status.state().equals("ready")
                        || !status.idle()
                        || status.links().stream().anyMatch(link -> !link.connected() || link.backlog() > 0)) {
                    return List.of();
                }
                activity.add(status.activity());
            } catch (IOException _) {
                return List.of();
            }
        }
        return activity;
    }

    @Override
    public JsonNode query(int campus, String sql) throws IOException {
        return at(campus).query(List.of(sql)).path(0);
    }

    @Override
    public Map<String, JsonNode> held(int campus) throws IOException {
        Map<String, JsonNode> holds = new HashMap<>();
        String after = null;
        do {
            JsonNode page = at(campus).withTimeout(HOLDS_LIMIT).held(after, HOLDS_IN_A_PAGE);
            page.path("held").forEach(hold -> holds.put(hold.path("transaction").asText(), hold));
            after = page.path("next").textValue();
        } while (after != null);
        return holds;
    }

    @Override
    public void close() {
        stop(loops);
    }
}
