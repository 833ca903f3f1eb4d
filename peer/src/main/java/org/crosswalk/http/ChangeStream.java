package org.crosswalk.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Set;
import org.crosswalk.driver.Instance;
import org.crosswalk.driver.Steps;
import org.crosswalk.json.Json;
import org.crosswalk.protocol.Step;

/**
 * One client's stream of changes. While the client keeps up, it is sent the steps as they are published. Nothing is
 * queued for one that does not: it gets the steps from the store when it has room for them.
 */
final class ChangeStream extends SimpleChannelInboundHandler<Object> implements Steps.Follower {
    private static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(256 << 10, 1 << 20);
    private static final byte[] END_OF_EVENT = "\n\n".getBytes(US_ASCII);
    private static final int CHANGES_A_FETCH = 5000;
    private static final int MAX_STEPS_A_FETCH = 256;

    private final Instance instance;
    private final Set<String> tables;

    @SuppressWarnings("NullAway.Init")
    private Channel channel;

    private long lastSent;
    private boolean fetching;
    private int stepsAFetch = 1;

    ChangeStream(Instance instance, long after, Set<String> tables) {
        this.instance = instance;
        this.lastSent = after;
        this.tables = tables;
    }

    static String eventId(Instance instance, long step) {
        return Long.toHexString(instance.steps().series()) + "-" + step;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config().setWriteBufferWaterMark(BUFFER).setAutoRead(true);
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, "text/event-stream")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("Last-Event-ID", eventId(instance, lastSent));
        HttpUtil.setTransferEncodingChunked(head, true);
        channel.writeAndFlush(head);
        instance.steps().follow(this);
        channel.closeFuture().addListener(_ -> instance.steps().unfollow(this));
        catchUp();
    }

    @Override
    public void published(List<Step> steps) {
        channel.eventLoop().execute(() -> send(steps));
    }

    @Override
    public void ended() {
        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // This may be called from inside a write, before the step that is being written counts as sent.
        context.executor().execute(this::catchUp);
    }

    private void send(List<Step> steps) {
        for (Step step : steps) {
            if (step.number() == lastSent + 1 && channel.isWritable()) {
                write(step);
                lastSent = step.number();
            }
        }
        channel.flush();
        if (lastSent < steps.getLast().number()) {
            catchUp();
        }
    }

    private void write(Step step) {
        List<Step.Change> changes = step.changes().stream()
                .filter(change -> tables.contains(change.table().name()))
                .toList();
        if (!changes.isEmpty()) {
            byte[] start = ("id: " + eventId(instance, step.number()) + "\ndata: ").getBytes(US_ASCII);
            byte[] data = Json.bytes(out -> Answers.event(out, step.transactions(), changes));
            channel.write(
                    new DefaultHttpContent(Unpooled.wrappedBuffer(start, data, END_OF_EVENT)), channel.voidPromise());
        }
    }

    private void catchUp() {
        if (fetching || !channel.isWritable() || lastSent >= instance.steps().last()) {
            return;
        }
        fetching = true;
        long after = lastSent;
        int limit = stepsAFetch;
        var _ = instance.read(engine -> engine.steps(after, limit).orElse(List.of()))
                .whenCompleteAsync(
                        (steps, problem) -> fetched(problem == null ? steps : List.of()), channel.eventLoop());
    }

    /** With no steps the client has fallen too far behind, and learns so when it tries to resume. */
    private void fetched(List<Step> steps) {
        if (steps.isEmpty()) {
            ended();
            return;
        }
        long changes = steps.stream().mapToLong(step -> step.changes().size()).sum();
        stepsAFetch =
                changes > CHANGES_A_FETCH ? Math.max(1, stepsAFetch / 2) : Math.min(MAX_STEPS_A_FETCH, stepsAFetch * 2);
        send(steps);
        fetching = false;
        catchUp();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        // The answer never ends, so a further request on this connection has no turn.
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        context.close();
    }
}
