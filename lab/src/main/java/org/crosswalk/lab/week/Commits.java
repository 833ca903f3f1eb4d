package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Posts transactions and queries to one peer. It sends a transaction again, under its id, while the peer is away or asks for patience. */
final class Commits {
    @SuppressWarnings("ArrayRecordComponent")
    private record Call(
            String path,
            byte[] body,
            long startNanos,
            Duration patience,
            CompletableFuture<JsonNode> answer,
            @Nullable Consumer<String> onRefusal) {}

    /** The peer gave no answer, or said that it cannot serve yet. */
    static final class AbsentException extends IOException {
        private static final long serialVersionUID = 1;

        AbsentException(String message) {
            super(message);
        }
    }

    static final int CONNECTIONS = 64;
    private static final int LONGEST_ANSWER_BYTES = 1 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(30);
    private static final Duration REFUSAL_PATIENCE = Duration.ofMinutes(10);
    private static final Duration REFUSAL_PAUSE = Duration.ofSeconds(3);
    private static final AttributeKey<Call> CALL = AttributeKey.valueOf(Commits.class, "call");

    private final String peer;
    private final Endpoint endpoint;
    private final EventLoopGroup loops;
    private final ChannelPool pool;

    Commits(String peer, Endpoint endpoint, EventLoopGroup loops) {
        this.peer = peer;
        this.endpoint = endpoint;
        this.loops = loops;
        var handler = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                endpoint.speakHttp(channel);
                channel.pipeline().addLast(new HttpObjectAggregator(LONGEST_ANSWER_BYTES), new Answers());
            }
        };
        pool = new FixedChannelPool(endpoint.bootstrap(loops), handler, CONNECTIONS);
    }

    static byte[] body(String id, List<Edit> edits) {
        return json(Map.of("id", id, "edits", edits));
    }

    private static byte[] json(Map<String, Object> fields) {
        try {
            return Peers.JSON.writeValueAsBytes(fields);
        } catch (JsonProcessingException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** With an {@code onRefusal}, a 409 is told to it and is not final: the transaction is sent again for some minutes. */
    CompletableFuture<Transaction.Answer> post(byte[] body, @Nullable Consumer<String> onRefusal) {
        return call("/v1/transactions", body, PATIENCE, onRefusal)
                .thenApply(json -> new Transaction.Answer(
                        json.path("transaction").asText(), json.path("stamp").asText()));
    }

    /** Asks for all these placeholders in one query, with the same patience. */
    CompletableFuture<Void> lookUp(List<Lookup> lookups) {
        if (lookups.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        byte[] body =
                json(Map.of("sql", lookups.stream().map(lookup -> lookup.sql).toList()));
        return call("/v1/query", body, PATIENCE, null).thenAccept(json -> {
            for (int index = 0; index < lookups.size(); index++) {
                lookups.get(index).take(json.path("results").path(index));
            }
        });
    }

    /** Opens so many connections, which later calls use. */
    void connect(int connections) throws IOException {
        try {
            Stream.generate(() -> query("SELECT 1")).limit(connections).toList().forEach(CompletableFuture::join);
        } catch (CompletionException problem) {
            throw new IOException(problem.getCause());
        }
    }

    /** Asks once, and gives the statement's rows. */
    CompletableFuture<JsonNode> query(String sql) {
        return call("/v1/query", json(Map.of("sql", List.of(sql))), Duration.ZERO, null)
                .thenApply(json -> json.at("/results/0/rows"));
    }

    private CompletableFuture<JsonNode> call(
            String path, byte[] body, Duration patience, @Nullable Consumer<String> onRefusal) {
        Call call = new Call(path, body, System.nanoTime(), patience, new CompletableFuture<>(), onRefusal);
        attempt(call);
        return call.answer();
    }

    private void attempt(Call call) {
        Future<Channel> acquired = pool.acquire();
        var _ = acquired.addListener(_ -> {
            if (!acquired.isSuccess()) {
                retry(call, String.valueOf(acquired.cause()));
                return;
            }
            Channel channel = acquired.getNow();
            channel.attr(CALL).set(call);
            var _ = channel.writeAndFlush(endpoint.request(HttpMethod.POST, call.path(), call.body()))
                    .addListener((ChannelFutureListener) written -> {
                        if (!written.isSuccess()) {
                            hangUp(channel);
                        }
                    });
        });
    }

    private void hangUp(Channel channel) {
        var _ = channel.close();
        Call call = channel.attr(CALL).getAndSet(null);
        if (call != null) {
            var _ = pool.release(channel);
            retry(call, "the connection was lost");
        }
    }

    private void retry(Call call, String why) {
        if (System.nanoTime() - call.startNanos() > call.patience().toNanos() || loops.isShuttingDown()) {
            call.answer().completeExceptionally(new AbsentException(peer + " does not serve: " + why));
        } else {
            var _ = loops.schedule(() -> attempt(call), Peers.RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void fail(Call call, String why) {
        call.answer().completeExceptionally(new IOException(peer + " refused " + call.path() + ": " + why));
    }

    private final class Answers extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            int status = response.status().code();
            byte[] content = ByteBufUtil.getBytes(response.content());
            JsonNode json = Peers.JSON.readTree(content);
            Call call = context.channel().attr(CALL).getAndSet(null);
            var _ = pool.release(context.channel());
            if (status == 200) {
                call.answer().complete(json);
            } else if (status == 503 || status == 429) {
                retry(call, new String(content, UTF_8));
            } else if (status == 409
                    && call.onRefusal() != null
                    && System.nanoTime() - call.startNanos() < REFUSAL_PATIENCE.toNanos()) {
                call.onRefusal().accept(new String(content, UTF_8));
                var _ = loops.schedule(() -> attempt(call), REFUSAL_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
            } else {
                fail(call, new String(content, UTF_8));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            hangUp(context.channel());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            hangUp(context.channel());
        }
    }
}
