package org.crosswalk.host.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.crosswalk.host.credentials.Keyring;
import org.jspecify.annotations.Nullable;

/** Serves one client's requests, one at a time. A request is judged by its head before any of its body is kept. */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    /** Many clients read no answer until they have sent all, so the body of a refused request is read and dropped. */
    private static final long MAX_DROPPED_BYTES = 4L * Upload.MAX_BYTES;

    private static final int LINGER_SECONDS = 30;
    private static final long HALF_CLOSED_NS = TimeUnit.SECONDS.toNanos(5);

    /** A client that takes us for a proxy sends these before the path, as do some proxies. */
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?#]*/?");

    private record Admitted(HttpRequest head, QueryStringDecoder uri, ApiRoute route) {}

    private final Lobby lobby;
    private final Upload upload;
    private final UnreadAnswers unread;

    /** What a client sent without waiting for the last answer. */
    private final Deque<HttpObject> parked = new ArrayDeque<>();

    private @Nullable Admitted receiving;
    private boolean answering;
    private boolean keepAlive;
    private boolean shared;
    private HttpVersion version = HttpVersion.HTTP_1_1;
    private volatile boolean hasSentAll;
    private volatile long sentAllNs;
    private boolean isEndless;
    private boolean lingering;
    private long droppedBytes;

    ClientConnection(Lobby lobby, Upload.Budget budget, UnreadAnswers unread) {
        this.unread = unread;
        this.lobby = lobby;
        this.upload = new Upload(budget);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (lingering) {
            ReferenceCountUtil.release(message);
        } else {
            parked.add((HttpObject) message);
            proceed(context);
        }
    }

    private void proceed(ChannelHandlerContext context) {
        while (!answering && !parked.isEmpty()) {
            HttpObject part = parked.remove();
            try {
                take(context, part);
            } catch (ApiError error) {
                receiving = null;
                send(context, error.reply(), 0);
            } finally {
                ReferenceCountUtil.release(part);
            }
        }
        context.channel().config().setAutoRead(parked.isEmpty());
        closeIfDone(context);
    }

    /** A client that has closed its sending side still gets its answers. It looks like one that has gone, so it gets no endless one. */
    private void closeIfDone(ChannelHandlerContext context) {
        if (hasSentAll && (!answering || lingering || isEndless)) {
            var _ = context.close();
        }
    }

    /** Nor does it get one that takes long. */
    private boolean isAwaited(ChannelHandlerContext context) {
        return context.channel().isActive() && (!hasSentAll || System.nanoTime() - sentAllNs < HALF_CLOSED_NS);
    }

    private void take(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            keepAlive = false;
            throw part.decoderResult().cause() instanceof TooLongFrameException
                    ? ApiError.tooLarge("the request's address or headers are too long")
                    : ApiError.malformed("the request is not valid HTTP");
        }
        if (part instanceof HttpRequest head) {
            begin(context, head);
        }
        if (part instanceof HttpContent content) {
            Admitted request = receiving;
            if (request == null) {
                droppedBytes += content.content().readableBytes();
                if (droppedBytes > MAX_DROPPED_BYTES) {
                    var _ = context.close();
                }
                return;
            }
            upload.add(content.content());
            if (content instanceof LastHttpContent) {
                receiving = null;
                answer(context, request);
            }
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest head) {
        // A client that waits for leave to send its body may or may not send it once refused.
        boolean waits = HttpUtil.is100ContinueExpected(head);
        keepAlive = HttpUtil.isKeepAlive(head) && !waits;
        version = head.protocolVersion();
        droppedBytes = 0;
        QueryStringDecoder uri = QueryStringDecoder.builder()
                .semicolonIsNormalChar(true)
                .build(SCHEME_AND_HOST.matcher(head.uri()).replaceFirst("/"));
        Router router = lobby.router();
        shared = router.isShared(uri.rawPath());
        ApiRoute route = router.admit(head, uri.rawPath());
        try {
            var _ = uri.path();
            var _ = uri.parameters();
        } catch (IllegalArgumentException _) {
            throw ApiError.malformed("the request's address has a bad % escape");
        }
        upload.begin(HttpUtil.getContentLength(head, 0L), route.needs() != Keyring.Access.NONE);
        receiving = new Admitted(head, uri, route);
        keepAlive = HttpUtil.isKeepAlive(head);
        if (waits) {
            var _ = context.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void answer(ChannelHandlerContext context, Admitted request) {
        CompletableFuture<? extends Reply> reply = lobby.answer(
                request.route(),
                new Request(
                        request.head().method(),
                        request.uri(),
                        request.head().headers(),
                        upload.take(),
                        null,
                        () -> isAwaited(context)),
                context.executor());
        answering = true;
        var _ = reply.whenCompleteAsync(
                (result, problem) -> {
                    answering = false;
                    if (problem != null) {
                        send(context, ApiError.of(problem).reply(), 0);
                        return;
                    }
                    // The answer to a write cannot be taken back.
                    int bytes = request.route().needs() == Keyring.Access.READ && result instanceof Reply.Body body
                            ? body.content().readableBytes()
                            : 0;
                    if (unread.admit(bytes)) {
                        send(context, result, bytes);
                    } else {
                        send(context, ApiError.overloaded().reply(), 0);
                    }
                },
                context.executor());
    }

    /** The next request waits until this answer has left, so a client that does not read cannot pile answers up. */
    private void send(ChannelHandlerContext context, Reply reply, int countedBytes) {
        upload.release();
        switch (reply) {
            case Reply.Body body -> {
                FullHttpResponse response = body.toResponse();
                HttpUtil.setKeepAlive(response, keepAlive);
                if (keepAlive && !version.isKeepAliveDefault()) {
                    response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
                }
                if (shared) {
                    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
                }
                answering = true;
                context.writeAndFlush(response).addListener(sent -> {
                    unread.release(countedBytes);
                    if (sent.isSuccess() && keepAlive) {
                        answering = false;
                        proceed(context);
                    } else {
                        linger(context);
                    }
                });
            }
            case Reply.Stream stream -> {
                answering = true;
                var _ = context.writeAndFlush(stream.head(!version.equals(HttpVersion.HTTP_1_0)));
                stream.writer().accept(context.channel());
                isEndless = stream.contentType().equals(ChangeStream.TYPE);
                closeIfDone(context);
            }
        }
    }

    /** Closing while the client is still sending would reset the connection, and it would never read its answer. */
    private void linger(ChannelHandlerContext context) {
        lingering = true;
        dropParked();
        context.channel().config().setAutoRead(true);
        var _ = ((DuplexChannel) context.channel()).shutdownOutput();
        Future<?> limit = context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> limit.cancel(false));
        closeIfDone(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            sentAllNs = System.nanoTime();
            hasSentAll = true;
            closeIfDone(context);
        } else if (event instanceof IdleStateEvent
                && !(answering && context.channel().isWritable())) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        var _ = context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (!answering) {
            upload.release();
        }
        dropParked();
    }

    private void dropParked() {
        parked.forEach(ReferenceCountUtil::release);
        parked.clear();
    }
}
