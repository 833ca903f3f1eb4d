package org.crosswalk.lab.week;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import jdk.net.ExtendedSocketOptions;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Tls;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * One peer's API as Netty speaks to it. Commits and streams go this way because the JDK's client needs five cores for
 * 20,000 edits a second, which the peers on the same machine would miss.
 */
record Endpoint(
        Peer.Address address, String token, @Nullable SSLContext tls) {
    private static final int PROBE_SECONDS = 5;

    static Endpoint of(Path network, Peer peer) throws IOException {
        Credentials credentials = Credentials.of(network, peer.name());
        return new Endpoint(
                peer.api(), credentials.token(), Addresses.isLoopback(peer.api()) ? null : Tls.forClient(credentials));
    }

    /** A machine that loses its power closes no connection, so only a probe tells that a quiet one is dead. */
    Bootstrap bootstrap(EventLoopGroup loops) {
        return new Bootstrap()
                .group(loops)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_SECONDS)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), PROBE_SECONDS)
                .remoteAddress(address.host(), address.port());
    }

    void speakHttp(Channel channel) {
        if (tls != null) {
            SSLEngine engine = tls.createSSLEngine(address.host(), address.port());
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
            engine.setUseClientMode(true);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline().addLast(new HttpClientCodec());
    }

    FullHttpRequest request(HttpMethod method, String path, byte[] json) {
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(json));
        request.headers()
                .set(HttpHeaderNames.HOST, address.host() + ":" + address.port())
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token)
                .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
        return request;
    }
}
