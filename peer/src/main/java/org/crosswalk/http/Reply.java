package org.crosswalk.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import org.crosswalk.json.Json;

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

    /** The handler takes the connection over, and writes the whole response itself. */
    record Stream(ChannelHandler handler) implements Reply {}

    static Body json(int status, Json.Content content) {
        return new Body(status, JSON, Unpooled.wrappedBuffer(Json.bytes(content)), Map.of());
    }
}
