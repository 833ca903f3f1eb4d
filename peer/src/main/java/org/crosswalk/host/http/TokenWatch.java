package org.crosswalk.host.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import java.util.HashMap;
import java.util.Map;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Keyring.Access;

/**
 * Ends a client's connection, with any stream or upload on it, once a token that it has used allows less than it did. An
 * HTTPS connection also ends once this peer's own certificate is revoked, so that the client checks that again.
 */
final class TokenWatch extends ChannelInboundHandlerAdapter {
    /** Sent through every connection when the keyring has changed. */
    enum Event {
        CHANGED
    }

    private final Keyring keyring;
    private final boolean restsOnCertificate;

    /** Only tokens that were right, so a stranger cannot make it grow. */
    private final Map<String, Access> used = new HashMap<>();

    TokenWatch(Keyring keyring, boolean isHttps) {
        this.keyring = keyring;
        this.restsOnCertificate = isHttps && !keyring.isRevoked(keyring.certificate());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            String token = Router.tokenOf(request.headers());
            Access access = keyring.access(token);
            if (access != Access.NONE) {
                used.putIfAbsent(token, access);
            }
        }
        context.fireChannelRead(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event != Event.CHANGED) {
            context.fireUserEventTriggered(event);
        } else if ((restsOnCertificate && keyring.isRevoked(keyring.certificate()))
                || used.entrySet().stream()
                        .anyMatch(token -> keyring.access(token.getKey()).compareTo(token.getValue()) < 0)) {
            var _ = context.close();
        }
    }
}
