package org.crosswalk.link;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.crosswalk.credentials.Issuer;
import org.crosswalk.credentials.Roster;
import org.crosswalk.credentials.Tls;
import org.crosswalk.network.Peer;

/** Brings the authority's roster to a peer. It calls at the link address, since an API may be open to its own machine alone. */
public record Courier(Issuer.Dispatch dispatch) {
    private static final int CONNECT_LIMIT_MS = 3000;
    private static final int ANSWER_LIMIT_MS = 10_000;

    /** Returns once the peer has confirmed the roster. */
    public void deliver(String peer, Peer.Address link) throws IOException {
        try (Socket plain = new Socket()) {
            plain.connect(new InetSocketAddress(link.host(), link.port()), CONNECT_LIMIT_MS);
            plain.setSoTimeout(ANSWER_LIMIT_MS);
            SSLSocket socket =
                    (SSLSocket) dispatch.tls().getSocketFactory().createSocket(plain, link.host(), link.port(), true);
            socket.startHandshake();
            String found = Tls.peerName(Tls.remoteCertificate(socket.getSession()));
            if (!found.equals(peer)) {
                throw new SSLPeerUnverifiedException(found + " answers at its address");
            }
            exchange(
                    new DataInputStream(socket.getInputStream()),
                    new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
        }
    }

    private void exchange(DataInputStream in, DataOutputStream out) throws IOException {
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
