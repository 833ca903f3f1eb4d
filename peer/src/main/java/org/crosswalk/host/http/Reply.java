package org.crosswalk.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.host.json.Json;

/** What an endpoint answers. */
sealed interface Reply {
    String JSON = "application/json";

    record Body(int status, String contentType, ByteBuf content, Map<String, String> headers) implements Reply {
        FullHttpResponse toResponse() {
            FullHttpResponse response =
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), content);
            response.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
            if (status == 401) {
                response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            } else if (status == 503 || status == 507) {
                response.headers().set(HttpHeaderNames.RETRY_AFTER, "1");
            }
            headers.forEach(response.headers()::set);
            return response;
        }
    }

    /** A response of unknown length. Once its head is sent, {@code writer} has the connection, on the event loop. */
    record Stream(String contentType, Map<String, String> headers, Consumer<Channel> writer) implements Reply {
        /** What a HEAD gets in place of a stream. */
        static Stream empty(String contentType) {
            return new Stream(contentType, Map.of(), Stream::end);
        }

        Stream whenClosed(Runnable action) {
            return new Stream(contentType, headers, channel -> {
                channel.closeFuture().addListener(_ -> action.run());
                writer.accept(channel);
            });
        }

        static void end(Channel channel) {
            channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
        }

        /** Chunks take the place of a length among the headers. Without either, the body ends with the connection. */
        HttpResponse head(boolean isChunked) {
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            head.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
            headers.forEach(head.headers()::set);
            HttpUtil.setTransferEncodingChunked(head, isChunked);
            HttpUtil.setKeepAlive(head, false);
            return head;
        }
    }

    static Body json(int status, Json.Content content) {
        return new Body(status, JSON, Unpooled.wrappedBuffer(Json.bytes(content)), Map.of());
    }
}
