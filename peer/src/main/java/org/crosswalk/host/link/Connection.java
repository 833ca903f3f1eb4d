package org.crosswalk.host.link;

import static org.crosswalk.host.link.Wire.FRAME;
import static org.crosswalk.host.link.Wire.HELLO;
import static org.crosswalk.host.link.Wire.KEEP;
import static org.crosswalk.host.link.Wire.PING;
import static org.crosswalk.host.link.Wire.ROSTER;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Roster;
import org.crosswalk.host.credentials.Tls;
import org.jspecify.annotations.Nullable;

/** One TLS connection, from its handshake until it closes. {@link Wire} says what is sent when. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** The engine's frames have any length, since a change is never split. */
    static final int PIECE_BYTES = 4 << 20;

    /** 512 MiB, which is more than a transaction may read and write. */
    private static final int MOST_PIECES = 128;

    private static final int HEADER_BYTES = Integer.BYTES + 1;

    /** TLS would copy a header and so short a body together anyway, and at more cost. */
    private static final int MOST_BYTES_COPIED = 16 << 10;

    private static final int PING_AFTER_TICKS = 2;
    private static final int SILENT_AFTER_TICKS = 10;

    /** A handshake between two cold JVMs on a busy machine takes seconds. */
    private static final int HANDSHAKE_TICKS = 30;

    final long number;

    /** The address of the other end, without its port. */
    final String host;

    private final Links links;
    private final Keyring keyring;
    private final Channel channel;
    private final SslHandler tls;
    private final boolean isIncoming;

    /** Known from the start if this end dialled, and otherwise from the certificate. The authority's courier is none. */
    private @Nullable NeighbourSlot neighbour;

    private @Nullable X509Certificate certificate;

    /** The number of the roster that the other end has or has been sent; negative until its hello. */
    private long theirRoster = -1;

    /** What has come of a long frame. */
    private final List<byte[]> pieces = new ArrayList<>(0);

    private boolean hasAsked;
    private boolean hasSentRoster;
    private boolean isAsked;
    private boolean adopted;
    private boolean closed;
    private int ticksInState;
    private int ticksSinceRead;
    private int ticksSinceWrite;

    Connection(Links links, long number, Channel channel, Keyring keyring, @Nullable NeighbourSlot dialled) {
        this.links = links;
        this.number = number;
        this.channel = channel;
        this.neighbour = dialled;
        this.keyring = keyring;
        isIncoming = dialled == null;
        host = channel.remoteAddress() instanceof InetSocketAddress other ? other.getHostString() : "";
        SSLEngine engine = keyring.newTlsEngine(dialled != null);
        engine.setNeedClientAuth(true);
        tls = new SslHandler(engine);
        tls.setHandshakeTimeoutMillis(0);
    }

    void install() {
        channel.pipeline()
                .addLast(tls, new LengthFieldBasedFrameDecoder(MAX_MESSAGE_BYTES + HEADER_BYTES, 0, 4, 0, 4), this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess() && !closed) {
            X509Certificate shown = Tls.remoteCertificate(tls.engine().getSession());
            neighbour = links.identify(shown, neighbour);
            certificate = shown;
            sayHello();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message)
            throws IOException, GeneralSecurityException {
        if (closed || certificate == null) {
            return;
        }
        byte kind = message.readByte();
        if (kind == FRAME && adopted && neighbour != null) {
            pieces.add(ByteBufUtil.getBytes(message));
            byte[] frame = pieces.size() == 1 ? pieces.getFirst() : Bytes.concat(pieces.toArray(byte[][]::new));
            pieces.clear();
            links.received(neighbour, this, frame);
        } else if (kind == Wire.PIECE
                && adopted
                && message.readableBytes() == PIECE_BYTES
                && pieces.size() < MOST_PIECES) {
            pieces.add(ByteBufUtil.getBytes(message));
        } else if (kind == HELLO) {
            Wire.requireVersion(message.readInt());
            long confirmed = message.readLong();
            theirRoster = Math.max(theirRoster, confirmed);
            shareRoster();
            if (keyring.objectionTo(certificate) != null && confirmed >= Roster.numberOf(keyring.roster())) {
                review();
            }
            links.heard(this);
        } else if (kind == Wire.RECALL && neighbour == null) {
            Stream.concat(keyring.outranked().stream(), Stream.ofNullable(keyring.roster()))
                    .forEach(roster -> write(ROSTER, Unpooled.wrappedBuffer(roster.bytes())));
            sayHello();
        } else if (kind == ROSTER) {
            long sent = keyring.learn(ByteBufUtil.getBytes(message));
            theirRoster = Math.max(theirRoster, sent);
            sayHello();
            links.review();
        } else if (kind == KEEP && neighbour != null && !isAsked && (neighbour.weChoose || hasAsked)) {
            isAsked = true;
            proceed();
        } else if (kind == PING && !adopted && hasSentRoster) {
            ticksInState = 0;
        } else if (kind == PING && adopted && neighbour != null) {
            if (message.isReadable() && message.readByte() == Wire.BUSY) {
                links.heardBusy(neighbour, this);
            }
        } else {
            throw new ProtocolException("it sent a message of kind " + kind + " out of turn");
        }
    }

    /** The neighbour, once this end knows all that it knows of revocations. One that is refused is only sent the roster. */
    @Nullable
    NeighbourSlot heardFrom() {
        boolean isAccepted = certificate != null && keyring.objectionTo(certificate) == null;
        return isAccepted && theirRoster >= 0 && theirRoster <= Roster.numberOf(keyring.roster()) ? neighbour : null;
    }

    /** Whether the other end has dialled, and it is no link yet. */
    boolean isCalling() {
        return isIncoming && !adopted;
    }

    /** Takes the next step towards carrying frames, if it may. */
    void proceed() {
        NeighbourSlot other = neighbour;
        if (closed || adopted || other == null) {
            return;
        }
        if (hasAsked) {
            if (isAsked) {
                adopt(other);
            }
        } else if (heardFrom() != null && !links.awaitsRosters()) {
            if (!other.weChoose) {
                hasAsked = true;
                sayKeep();
            } else if (isAsked) {
                choose(other);
            }
        }
    }

    private void choose(NeighbourSlot other) {
        // An older connection is one that the other end has given up. A young one was dialled at the same time.
        if (other.connection != null && other.connection.ticksInState < 2) {
            close("");
        } else {
            sayKeep();
            adopt(other);
        }
    }

    private void adopt(NeighbourSlot other) {
        adopted = true;
        ticksInState = 0;
        ticksSinceRead = 0;
        links.adopt(other, this);
    }

    /** Acts on a change of the keyring. One that is cut off is told first, so that it knows why. */
    void review() {
        if (certificate != null && neighbour != null && !closed) {
            shareRoster();
            String objection = keyring.objectionTo(certificate);
            if (objection != null) {
                close(objection);
            }
        }
    }

    private void shareRoster() {
        Roster ours = keyring.roster();
        if (ours != null && theirRoster >= 0 && theirRoster < Roster.numberOf(ours)) {
            theirRoster = Roster.numberOf(ours);
            hasSentRoster = true;
            write(ROSTER, Unpooled.wrappedBuffer(ours.bytes()));
            flush();
        }
    }

    /** Any bytes count as a sign of life, because one large frame may take long on a slow line. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        ticksSinceRead = 0;
    }

    /** A tick that came late shows that this machine is busy, which is no fault of the other end. */
    void tick(boolean onTime, boolean isBusy) {
        ticksInState++;
        if (!adopted) {
            if (ticksSinceRead++ == 0 && neighbour != null && theirRoster > Roster.numberOf(keyring.roster())) {
                // Its roster is coming, which takes long on a slow line. Neither end gives up while that goes on.
                ticksInState = 0;
                ping(false);
            } else if (ticksInState > HANDSHAKE_TICKS) {
                close("its handshake timed out");
            }
        } else if (onTime && ++ticksSinceRead >= SILENT_AFTER_TICKS) {
            close("it has gone silent");
        } else if (++ticksSinceWrite >= PING_AFTER_TICKS) {
            ping(isBusy);
        }
    }

    private void ping(boolean isBusy) {
        write(PING, isBusy ? Unpooled.wrappedBuffer(new byte[] {Wire.BUSY}) : Unpooled.EMPTY_BUFFER);
        flush();
    }

    void send(byte[] frame) {
        int sent = 0;
        for (; frame.length - sent > PIECE_BYTES; sent += PIECE_BYTES) {
            write(Wire.PIECE, Unpooled.wrappedBuffer(frame, sent, PIECE_BYTES));
        }
        write(FRAME, Unpooled.wrappedBuffer(frame, sent, frame.length - sent));
    }

    void flush() {
        channel.flush();
    }

    private void sayHello() {
        write(
                HELLO,
                Unpooled.buffer(Wire.HELLO_BYTES).writeInt(Wire.VERSION).writeLong(Roster.numberOf(keyring.roster())));
        flush();
    }

    private void sayKeep() {
        write(KEEP, Unpooled.EMPTY_BUFFER);
        flush();
    }

    private void write(byte kind, ByteBuf body) {
        ticksSinceWrite = 0;
        int bytes = body.readableBytes();
        boolean isCopied = bytes <= MOST_BYTES_COPIED;
        ByteBuf start = channel.alloc()
                .buffer(HEADER_BYTES + (isCopied ? bytes : 0))
                .writeInt(1 + bytes)
                .writeByte(kind);
        if (isCopied) {
            var _ = channel.write(start.writeBytes(body), channel.voidPromise());
            body.release();
        } else {
            var _ = channel.write(start, channel.voidPromise());
            var _ = channel.write(body, channel.voidPromise());
        }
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
