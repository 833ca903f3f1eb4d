package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.StepPublisher;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/**
 * One client's stream of changes. While the client keeps up, it is sent the steps as they are published. Nothing is
 * queued for one that does not: it gets the steps from the store when it has room for them.
 *
 * <p>A client resumes from the last id that it was sent. So wherever the stream has come to a step without an event, at
 * its start or after other tables' steps, it sends that id alone, which an EventSource keeps without firing an event.
 * Some drop it, against the standard, so they are sent it in an empty event with a name that they do not listen for. Other
 * clients are not, since one that parses by hand may take any event for a step.
 */
final class ChangeStream extends ChannelInboundHandlerAdapter implements StepPublisher.Follower {
    static final String TYPE = "text/event-stream";

    private static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(256 << 10, 1 << 20);
    private static final byte[] DATA = "\ndata: ".getBytes(US_ASCII);
    private static final byte[] EMPTY_EVENT = "\nevent: place\ndata".getBytes(US_ASCII);
    private static final byte[] END_OF_EVENT = "\n\n".getBytes(US_ASCII);
    private static final int GATHERED_BYTES = 32 << 10;
    private static final int CHANGES_A_FETCH = 5000;
    private static final int MAX_STEPS_A_FETCH = 256;

    private final Instance instance;
    private final ChangeFilter filter;
    private final Channel channel;
    private final boolean isEventSource;

    /** Small events, which go to the channel as one piece. */
    private ByteArrayOutputStream gathered = new ByteArrayOutputStream();

    private long lastSent;
    private long lastNamed = -1;
    private boolean fetching;
    private int stepsAFetch = 1;

    /** The event of the next step, while that is sent in parts. */
    private @Nullable EventInParts unfinished;

    private ChangeStream(Channel channel, Instance instance, long after, ChangeFilter filter, boolean isEventSource) {
        this.isEventSource = isEventSource;
        this.channel = channel;
        this.instance = instance;
        this.lastSent = after;
        this.filter = filter;
    }

    static String eventId(Instance instance, long step) {
        return Long.toHexString(instance.streamSeries(step)) + "-" + step;
    }

    /** The stream of the steps after this one. */
    static Reply.Stream reply(Request request, Instance instance, long after, ChangeFilter filter) {
        // The HTML standard has an EventSource fetch in the cache mode "no-store", which adds the pragma.
        boolean isEventSource = request.headers().containsValue(HttpHeaderNames.ACCEPT, TYPE, true)
                && request.headers().containsValue(HttpHeaderNames.PRAGMA, HttpHeaderValues.NO_CACHE, true);
        return new Reply.Stream(
                TYPE,
                // By default nginx collects an answer until its buffer is full.
                Map.of("Last-Event-ID", eventId(instance, after), "X-Accel-Buffering", "no"),
                channel -> new ChangeStream(channel, instance, after, filter, isEventSource).start());
    }

    private void start() {
        flush();
        channel.config().setWriteBufferWaterMark(BUFFER);
        channel.pipeline().addFirst(this);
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
        Reply.Stream.end(channel);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // This may be called from inside a write, before the step that is being written counts as sent.
        context.executor().execute(this::catchUp);
        context.fireChannelWritabilityChanged();
    }

    private void send(List<Step> steps) {
        for (Step step : steps) {
            if (step.number() != lastSent + 1 || unfinished != null || !channel.isWritable()) {
                continue;
            }
            if (step.isInParts()) {
                unfinished = new EventInParts(filter);
            } else {
                write(step);
                lastSent = step.number();
            }
        }
        flush();
        if (lastSent < steps.getLast().number()) {
            catchUp();
        }
    }

    private void write(Step step) {
        List<Step.Change> changes =
                step.changes().stream().filter(filter::wants).map(filter::send).toList();
        if (!changes.isEmpty()) {
            byte[] data = Json.bytes(out -> ReportsInJson.event(out, step.transactions(), changes));
            write(name(step.number()), DATA, data, END_OF_EVENT);
        }
    }

    private void flush() {
        if (lastNamed < lastSent) {
            write(name(lastSent), isEventSource ? EMPTY_EVENT : new byte[0], END_OF_EVENT);
        }
        writeGathered();
        channel.flush();
        if (filter.isOverfull()) {
            var _ = channel.close();
        }
    }

    private byte[] name(long step) {
        lastNamed = step;
        return ("id: " + eventId(instance, step)).getBytes(US_ASCII);
    }

    private void write(byte[]... content) {
        for (byte[] part : content) {
            gathered.writeBytes(part);
        }
        if (gathered.size() >= GATHERED_BYTES) {
            writeGathered();
        }
    }

    private void writeGathered() {
        if (gathered.size() > 0) {
            ByteBuf content = Unpooled.wrappedBuffer(gathered.toByteArray());
            gathered = new ByteArrayOutputStream();
            var _ = channel.write(new DefaultHttpContent(content), channel.voidPromise());
        }
    }

    private void catchUp() {
        if (fetching || !channel.isWritable() || lastSent >= instance.steps().last()) {
            return;
        }
        fetching = true;
        long after = lastSent;
        EventInParts event = unfinished;
        if (event != null) {
            byte[] place = event.place();
            var _ = instance.read(engine -> engine.part(after + 1, place))
                    .exceptionally(_ -> Optional.empty())
                    .thenAcceptAsync(
                            part -> part.ifPresentOrElse(found -> fetched(event, found), this::ended),
                            channel.eventLoop());
            return;
        }
        int limit = stepsAFetch;
        var _ = instance.read(engine -> engine.steps(after, limit).orElse(List.of()))
                .whenCompleteAsync(
                        (steps, problem) -> fetched(problem == null ? steps : List.of()), channel.eventLoop());
    }

    private void fetched(EventInParts event, Step.Part part) {
        byte[] data = event.take(part);
        if (data.length > 0 && lastNamed == lastSent) {
            write(name(lastSent + 1), DATA, data);
        } else if (data.length > 0) {
            write(data);
        }
        if (event.isDone()) {
            if (lastNamed > lastSent) {
                write(END_OF_EVENT);
            }
            unfinished = null;
            lastSent++;
        }
        flush();
        fetching = false;
        catchUp();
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
}
