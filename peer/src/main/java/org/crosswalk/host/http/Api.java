package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.crosswalk.host.credentials.Keyring.Access.READ;
import static org.crosswalk.host.credentials.Keyring.Access.WRITE;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.link.Sockets;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/** The API's routes, and the server that offers them. */
public final class Api {
    private static final int IDLE_SECONDS = 600;
    private static final Duration LAST_ANSWERS = Duration.ofSeconds(5);

    /** Nothing more is read while a request waits, so it takes only as many as one read can bring. */
    private static final int MAX_PIPELINED = 1 << 16;

    private static final HttpDecoderConfig LIMITS = new HttpDecoderConfig()
            .setMaxInitialLineLength(64 << 10)
            .setMaxHeaderSize(64 << 10)
            .setMaxChunkSize(64 << 10);

    private final Keyring keyring;
    private final boolean plain;
    private final Upload.Budget budget = new Upload.Budget();
    private final UnreadAnswers unread = new UnreadAnswers();
    private final Set<Channel> clients = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Lobby lobby;

    Api(Keyring keyring, boolean plain) {
        this.keyring = keyring;
        this.plain = plain;
        keyring.onChange(
                () -> clients.forEach(client -> client.pipeline().fireUserEventTriggered(TokenWatch.Event.CHANGED)));
    }

    private List<ApiRoute> routes(Network network, String name, Keeper keeper) {
        Peer peer = network.peer(name);
        Searches searches = new Searches(name, keeper);
        StateEndpoints state = new StateEndpoints(peer, keeper, searches);
        AttachmentEndpoint attachment = new AttachmentEndpoint(keeper.data().path());
        InquiryEndpoints inquiry = new InquiryEndpoints(network, name, searches);
        HistoryEndpoint history = new HistoryEndpoint(peer, searches);
        CommitEndpoint commits = new CommitEndpoint(peer, keeper);
        PeopleRoutes people = new PeopleRoutes(network, name, keyring);
        return List.of(
                people.route("POST", "/v1/transactions", WRITE, state.whenReady(commits)),
                people.route("POST", "/v1/ids", WRITE, state.whenReady(new IdsEndpoint(peer, keeper))),
                people.route("POST", "/v1/births", READ, state.whenReady(new BirthsEndpoint(peer, keeper))),
                people.route("POST", "/v1/query", READ, state.whenReady(new QueryEndpoint(network, peer, keeper))),
                people.route("GET", "/v1/export", READ, state.whenReady(new ExportEndpoint(peer, keeper))),
                people.route("GET", "/v1/changes", READ, state.whenReady(new ChangesEndpoint(peer, keeper, searches))),
                people.route("GET", "/v1/held", READ, state.whenReady(state::held)),
                people.route("GET", "/v1/history", READ, state.whenReady(history)),
                people.route("POST", "/v1/history", READ, state.whenReady(request -> history.answer(request.asForm()))),
                people.route("GET", "/v1/why", READ, state.whenReady(state::why)),
                people.route("POST", "/v1/why", READ, state.whenReady(request -> state.why(request.asForm()))),
                new ApiRoute("GET", "/v1/conflicts", READ, state.whenReady(state::conflicts)),
                ApiRoute.withForm("/v1/conflicts", state.whenReady(state::conflicts)),
                people.route("GET", "/v1/premises", READ, state.whenReady(inquiry::premises)),
                ApiRoute.sharing("/v1/premises"),
                people.route("GET", "/v1/receipt", READ, state.whenReady(inquiry::receipt)),
                people.route("GET", "/v1/network", READ, new NetworkEndpoint(network, peer, keyring)),
                new ApiRoute("GET", "/", Keyring.Access.NONE, new ConsoleFiles(name)),
                new ApiRoute("GET", "/console/*", Keyring.Access.NONE, new ConsoleFiles(name)),
                people.route("GET", "/v1/status", READ, request -> state.status(request, attachment.report())),
                ApiRoute.sharing("/v1/status"),
                ApiRoute.withForm("/v1/dependents", state.whenReady(new DependentsEndpoint(peer, keeper))),
                new ApiRoute("GET", "/v1/clock", READ, _ -> state.clock()),
                people.route("GET", "/v1/health", READ, _ -> state.health()),
                new ApiRoute(
                        "GET",
                        "/metrics",
                        READ,
                        _ -> state.withAges(
                                ages -> MetricsEndpoint.answer(keeper, keyring, ages, attachment.report()))),
                new ApiRoute("GET", "/v1/revocations", Keyring.Access.NONE, _ -> completedFuture(revocations())),
                new ApiRoute("GET", "/v1/backup", WRITE, state.whenReady(new BackupEndpoint(keeper))),
                new ApiRoute("PUT", "/v1/attachment", WRITE, attachment),
                new ApiRoute("DELETE", "/v1/attachment", WRITE, attachment),
                new ApiRoute("POST", "/v1/attachment/transactions", WRITE, state.whenReady(commits::answerRun)),
                new ApiRoute("PUT", "/v1/offline", WRITE, state::offline));
    }

    private Reply revocations() throws IOException {
        String list = keyring.revocationList();
        if (list == null) {
            throw new ApiError(404, "not_found", "the authority has not signed a list yet; run 'crosswalk renew'");
        }
        return new Reply.Body(200, "application/x-pem-file", Unpooled.copiedBuffer(list, US_ASCII), Map.of());
    }

    /** Takes the address. Clients are turned away until {@link #serve} is called. */
    public static Api listen(Peer.Address address, Keyring keyring, Sockets sockets) throws IOException {
        Api api = new Api(keyring, Addresses.isLoopback(address));
        sockets.listen(address, api::accept);
        return api;
    }

    /** Serves the peer's API until the sockets are closed. It also ends a pause. */
    public void serve(Network network, String name, Keeper keeper) {
        serve(routes(network, name, keeper));
    }

    void serve(List<ApiRoute> routes) {
        Router router = new Router(routes, keyring);
        Lobby current = lobby;
        if (current == null) {
            lobby = new Lobby(router);
        } else {
            current.open(router);
        }
    }

    /** Lets further requests wait, and gives those under way some seconds to end. */
    public void pause() throws InterruptedException {
        Objects.requireNonNull(lobby).close(LAST_ANSWERS);
    }

    /** During a pause, until it is paused once more. */
    public void admitQueries() {
        Objects.requireNonNull(lobby).admitQueries();
    }

    void accept(Channel channel) {
        Lobby ready = lobby;
        if (ready == null) {
            var _ = channel.close();
            return;
        }
        clients.add(channel);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.closeFuture().addListener(_ -> clients.remove(channel));
        if (!plain) {
            channel.pipeline().addLast(new SslHandler(keyring.newTlsEngine(false)));
        }
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                        new HttpServerCodec(LIMITS, MAX_PIPELINED),
                        new TokenWatch(keyring, !plain),
                        new ClientConnection(ready, budget, unread));
    }
}
