package org.crosswalk.host.link;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Roster;
import org.crosswalk.host.credentials.Tls;
import org.crosswalk.model.network.Peer;

/** Brings the authority's roster to a peer. It calls at the link address, since an API may be open to its own machine alone. */
public record Courier(Issuer.Dispatch dispatch) {
    private interface Talk {
        void run(DataInputStream in, DataOutputStream out) throws IOException;
    }

    private static final int MOST_ROSTERS = 16;
    private static final int MOST_ROSTER_BYTES = 8 << 20;
    private static final int CONNECT_LIMIT_MS = 3000;
    private static final int ANSWER_LIMIT_MS = 10_000;

    /** Returns once the peer has confirmed the roster. */
    public void deliver(String peer, Peer.Address link) throws IOException {
        call(dispatch.tls(), peer, link, this::deliver);
    }

    /** The peer's roster, and the earlier ones that it has kept for their revocations. Nothing of them is checked. */
    public static List<byte[]> collect(SSLContext tls, String peer, Peer.Address link) throws IOException {
        List<byte[]> rosters = new ArrayList<>();
        call(tls, peer, link, (in, out) -> {
            readHello(in);
            out.writeInt(1);
            out.writeByte(Wire.RECALL);
            out.flush();
            for (int length = in.readInt(); in.readByte() == Wire.ROSTER; length = in.readInt()) {
                if (length < 1 || length > MOST_ROSTER_BYTES || rosters.size() == MOST_ROSTERS) {
                    throw new IOException("it sends more than its rosters");
                }
                rosters.add(in.readNBytes(length - 1));
            }
        });
        return rosters;
    }

    private static void call(SSLContext tls, String peer, Peer.Address link, Talk talk) throws IOException {
        try (Socket plain = new Socket()) {
            plain.connect(new InetSocketAddress(link.host(), link.port()), CONNECT_LIMIT_MS);
            plain.setSoTimeout(ANSWER_LIMIT_MS);
            SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, link.host(), link.port(), true);
            socket.startHandshake();
            String found = Tls.peerName(Tls.remoteCertificate(socket.getSession()));
            if (!found.equals(peer)) {
                throw new SSLPeerUnverifiedException(found + " answers at its address");
            }
            talk.run(
                    new DataInputStream(socket.getInputStream()),
                    new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
        }
    }

    private void deliver(DataInputStream in, DataOutputStream out) throws IOException {
        long ours = Roster.numberOf(dispatch.roster());
        long theirs = readHello(in);
        if (theirs < ours) {
            byte[] roster = dispatch.roster().bytes();
            out.writeInt(1 + roster.length);
            out.writeByte(Wire.ROSTER);
            out.write(roster);
            out.flush();
            theirs = readHello(in);
        }
        if (theirs != ours) {
            throw new IOException("it has a later roster, so this authority is an old copy; run 'renew --now'");
        }
    }

    private static long readHello(DataInputStream in) throws IOException {
        int length = in.readInt();
        byte kind = in.readByte();
        Wire.requireVersion(in.readInt());
        if (kind != Wire.HELLO || length != 1 + Wire.HELLO_BYTES) {
            throw new IOException("it did not say hello");
        }
        return in.readLong();
    }
}
