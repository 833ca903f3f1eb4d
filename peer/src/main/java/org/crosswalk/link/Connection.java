package org.crosswalk.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosswalk.credentials.Tls;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection, from its handshake until it closes. A message is a length of four bytes, a kind of one byte, and
 * a body. The end that does not choose says hello first; the other answers with its own hello if it keeps the
 * connection. After that, both send the engine's frames, and a ping when they have had nothing to send.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    static final int VERSION = 4;
    static final int MAX_FRAME_BYTES = 64 << 20;

    private static final byte HELLO = 1;
    private static final byte PING = 2;
    private static final byte FRAME = 3;
    private static final int HEADER_BYTES = Integer.BYTES + 1;

    private static final int PING_AFTER_TICKS = 2;
    private static final int SILENT_AFTER_TICKS = 10;

    /** A handshake between two cold JVMs on a busy machine takes seconds. */
    private static final int HANDSHAKE_TICKS = 30;

    final long number;
    private final Links links;
    private final Channel channel;
    private final SslHandler tls;

    /** Known from the start if this end dialled, and otherwise from the certificate. */
    private @Nullable Neighbour neighbour;

    private @Nullable X509Certificate certificate;
    private boolean adopted;
    private boolean closed;
    private int ticksInState;
    private int ticksSinceRead;
    private int ticksSinceWrite;

    Connection(Links links, long number, Channel channel, SSLEngine engine, @Nullable Neighbour dialled) {
        this.links = links;
        this.number = number;
        this.channel = channel;
        this.neighbour = dialled;
        tls = new SslHandler(engine);
        tls.setHandshakeTimeoutMillis(0);
    }

    void install() {
        channel.pipeline()
                .addLast(tls, new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES + HEADER_BYTES, 0, 4, 0, 4), this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess() && !closed) {
            certificate = Tls.remoteCertificate(tls.engine().getSession());
            neighbour = links.identify(certificate, neighbour);
            if (!neighbour.weChoose) {
                sayHello();
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) throws ProtocolException {
        if (closed || neighbour == null) {
            return;
        }
        byte kind = message.readByte();
        if (adopted && kind == FRAME) {
            links.received(neighbour, this, ByteBufUtil.getBytes(message));
        } else if (!adopted && kind == HELLO) {
            onHello(neighbour, message.readInt());
        } else if (!adopted || kind != PING) {
            throw new ProtocolException("it sent a message of kind " + kind + " out of turn");
        }
    }

    private void onHello(Neighbour from, int version) throws ProtocolException {
        if (version != VERSION) {
            throw new ProtocolException("it speaks version " + version + " of the link protocol, not " + VERSION);
        }
        // An older connection is one that the other end has given up. A young one was dialled at the same time.
        if (from.weChoose && from.connection != null && from.connection.ticksInState < 2) {
            close("");
            return;
        }
        if (from.weChoose) {
            sayHello();
        }
        adopted = true;
        ticksInState = 0;
        links.adopt(from, this);
    }

    /** Any bytes count as a sign of life, because one large frame may take long on a slow line. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        ticksSinceRead = 0;
    }

    /** A tick that came late shows that this machine is busy, which is no fault of the other end. */
    void tick(boolean onTime) {
        ticksInState++;
        if (!adopted) {
            if (ticksInState > HANDSHAKE_TICKS) {
                close("its handshake timed out");
            }
        } else if (onTime && ++ticksSinceRead >= SILENT_AFTER_TICKS) {
            close("it has gone silent");
        } else if (++ticksSinceWrite >= PING_AFTER_TICKS) {
            write(PING, Unpooled.EMPTY_BUFFER);
            flush();
        }
    }

    @Nullable
    X509Certificate certificate() {
        return certificate;
    }

    void send(byte[] frame) {
        write(FRAME, Unpooled.wrappedBuffer(frame));
    }

    void flush() {
        channel.flush();
    }

    private void sayHello() {
        write(HELLO, Unpooled.copyInt(VERSION));
        flush();
    }

    private void write(byte kind, ByteBuf body) {
        ticksSinceWrite = 0;
        ByteBuf header = channel.alloc()
                .buffer(HEADER_BYTES)
                .writeInt(1 + body.readableBytes())
                .writeByte(kind);
        var _ = channel.write(header, channel.voidPromise());
        var _ = channel.write(body, channel.voidPromise());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        close(String.valueOf(problem.getMessage()));
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        close(adopted ? "it hung up" : "");
    }

    /** An empty reason is one that is not worth logging. */
    void close(String reason) {
        if (!closed) {
            closed = true;
            links.closed(neighbour, this, reason);
            // Closing below TLS drops what is still unsent, and does not wait for the other end.
            ChannelHandlerContext belowTls = channel.pipeline().context(tls);
            var _ = (belowTls == null ? channel : belowTls).close();
        }
    }
}
