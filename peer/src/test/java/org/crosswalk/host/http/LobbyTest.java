package org.crosswalk.host.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.host.sql.QueryException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LobbyTest {
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();

    private final CompletableFuture<Reply> slow = new CompletableFuture<>();
    private Keyring keyring;
    private Lobby lobby;
    private CompletableFuture<? extends Reply> answer;

    @BeforeEach
    void beginAQuery(@TempDir Path folder) throws IOException {
        new Issuer(folder, new TestNetwork(folder).laptop("north").read()).ensure(List.of("north"));
        keyring = new Keyring(Credentials.of(folder, "north"));
        Router first = router(slow);
        lobby = new Lobby(first);
        Request request = new Request(
                HttpMethod.POST, new QueryStringDecoder("/v1/query"), new DefaultHttpHeaders(), new byte[0]);
        answer = lobby.answer(first.routes().getFirst(), request, loop);
    }

    @Test
    void aQueryThatAChangeOfDefinitionBreaksOffIsAnsweredUnderTheNewOne() throws Exception {
        Reply next = new Reply.Body(200, Reply.JSON, Unpooled.EMPTY_BUFFER, Map.of());
        lobby.close(Duration.ZERO);
        slow.completeExceptionally(QueryException.closed());
        lobby.open(router(completedFuture(next)));

        assertThat(answer.get()).isSameAs(next);
    }

    @Test
    void theSameEndpointIsNotAskedAgain() {
        slow.completeExceptionally(QueryException.closed());

        assertThatThrownBy(answer::get).hasRootCauseInstanceOf(QueryException.class);
    }

    private Router router(CompletableFuture<Reply> reply) {
        return new Router(List.of(new ApiRoute("POST", "/v1/query", Keyring.Access.READ, _ -> reply)), keyring);
    }
}
