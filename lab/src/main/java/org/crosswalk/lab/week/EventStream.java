package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows one peer's {@code /v1/changes}, and resumes it when it breaks, until its event loops are shut down. */
final class EventStream {
    interface Listener {
        void step(byte[] json) throws IOException;
    }

    private static final String LAST_EVENT_ID = "Last-Event-ID";

    /** Completes once every later step is sure to be in the stream. */
    final CompletableFuture<Void> open = new CompletableFuture<>();

    private final Endpoint endpoint;
    private final EventLoopGroup loops;
    private final Listener listener;
    private final Runnable onGap;
    private volatile @Nullable String lastEvent;

    /** @param onGap is told when the stream has started afresh, before the first step after that */
    EventStream(Endpoint endpoint, EventLoopGroup loops, Listener listener, Runnable onGap) {
        this.onGap = onGap;
        this.endpoint = endpoint;
        this.loops = loops;
        this.listener = listener;
    }

    void connect() {
        var pipeline = new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                endpoint.speakHttp(channel);
                channel.pipeline().addLast(new Body(), new LineBasedFrameDecoder(Integer.MAX_VALUE), new Lines());
            }
        };
        var _ = endpoint.bootstrap(loops).handler(pipeline).connect().addListener((ChannelFutureListener) connected -> {
            if (!connected.isSuccess()) {
                reconnect();
                return;
            }
            FullHttpRequest request = endpoint.request(HttpMethod.GET, "/v1/changes", new byte[0]);
            if (lastEvent != null) {
                request.headers().set(LAST_EVENT_ID, lastEvent);
            }
            var _ = connected.channel().writeAndFlush(request);
            var _ = connected.channel().closeFuture().addListener(_ -> reconnect());
        });
    }

    private void reconnect() {
        open.completeExceptionally(new IOException("no stream of changes from " + endpoint.address()));
        if (!loops.isShuttingDown()) {
            var _ = loops.schedule(this::connect, Peers.RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** After a 410 the stream starts afresh, and has missed some steps. */
    private final class Body extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            if (part instanceof HttpResponse response && response.status().code() == 200) {
                if (lastEvent == null && open.isDone()) {
                    onGap.run();
                }
                lastEvent = response.headers().get(LAST_EVENT_ID);
                open.complete(null);
            } else if (part instanceof HttpResponse response
                    && response.status().code() == 410) {
                lastEvent = null;
            }
            if (part instanceof HttpContent content) {
                context.fireChannelRead(content.content().retain());
            }
            if (part instanceof LastHttpContent) {
                var _ = context.close();
            }
        }
    }

    private final class Lines extends SimpleChannelInboundHandler<ByteBuf> {
        private static final String DATA = "data:";
        private static final String ID = "id:";

        private @Nullable String event;

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf line) throws IOException {
            String start = line.toString(line.readerIndex(), Math.min(DATA.length(), line.readableBytes()), UTF_8);
            if (start.equals(DATA)) {
                listener.step(ByteBufUtil.getBytes(line.skipBytes(DATA.length())));
            } else if (start.startsWith(ID)) {
                event = line.skipBytes(ID.length()).toString(UTF_8).strip();
            } else if (start.isEmpty() && event != null) {
                lastEvent = event;
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            var _ = context.close();
        }
    }
}
