package org.crosswalk.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReadBudgetsTest {
    private final ReadBudget budget = new ReadBudget();
    private final AtomicBoolean isAwaited = new AtomicBoolean(true);
    private final AtomicInteger begun = new AtomicInteger();
    private final CompletableFuture<Reply> reply = new CompletableFuture<>();

    @Test
    void fewOfHerReadsRunAndNoneWhoseClientHasGone() {
        List<CompletableFuture<Reply>> reads =
                Stream.generate(this::read).limit(103).toList();
        assertThatThrownBy(this::read).isInstanceOf(ApiError.class).hasMessageContaining("wait already");
        isAwaited.set(false);
        reply.complete(Reply.json(200, out -> out.writeNull()));
        assertThatThrownBy(reads.getLast()::join).hasMessageContaining("given up");
        assertThat(begun).hasValue(3);
        isAwaited.set(true);
        assertThat(read().join()).isEqualTo(reply.join());
    }

    @Test
    void anExportCountsUntilItsConnectionEnds() {
        reply.complete(Reply.Stream.empty("text/csv"));
        List<CompletableFuture<Reply>> reads =
                Stream.generate(this::read).limit(4).toList();
        assertThat(begun).hasValue(3);
        ((Reply.Stream) reads.getFirst().join()).writer().accept(new EmbeddedChannel());
        assertThat(reads.getLast().join()).isInstanceOf(Reply.Stream.class);
    }

    @Test
    void herStreamsLeaveRoomForOthers() {
        StreamBudget streams = new StreamBudget(16 << 20);
        StreamBudget.Share first = streams.new Share("ada");
        assertThat(first.resize(100_000)).isTrue();
        assertThat(streams.new Share("ada").resize(100_000)).isFalse();
        assertThat(streams.new Share("bo").resize(100_000)).isTrue();
        assertThat(streams.new Share("cy").resize(100_000)).isFalse();
        first.close();
        assertThat(streams.new Share("cy").resize(100_000)).isTrue();
    }

    private CompletableFuture<Reply> read() {
        Request request = new Request(
                HttpMethod.GET,
                new QueryStringDecoder("/"),
                EmptyHttpHeaders.INSTANCE,
                new byte[0],
                null,
                isAwaited::get);
        return budget.answer(
                _ -> {
                    begun.incrementAndGet();
                    return reply;
                },
                request);
    }
}
