package org.crosswalk.host.link;

import java.net.ProtocolException;
import org.crosswalk.core.storage.Format;

/**
 * What travels inside a link's TLS. A message is a length of four bytes, a kind of one byte, and a body.
 *
 * <p>Both ends say hello, and the one with the newer roster sends it. Then the end that does not choose asks to keep the
 * connection, and the other answers in kind if it agrees. After that, both send the engine's frames, and a ping when they
 * have had nothing to send. A newer roster is sent whenever there is one.
 */
public final class Wire {
    /** It covers the engine's frames too. */
    public static final int VERSION = Format.CURRENT;

    /** The version in four bytes, and the number of the sender's roster in eight. It also confirms a roster. */
    static final byte HELLO = 1;

    /** Its body is empty, or {@link #BUSY}. */
    static final byte PING = 2;

    /** The sender's engine is at work on a long turn. */
    static final byte BUSY = 1;

    static final byte FRAME = 3;
    static final byte KEEP = 4;
    static final byte ROSTER = 5;

    /** The authority's courier asks for all the rosters that a peer has. A hello follows them. */
    static final byte RECALL = 6;

    /** The next bytes of a frame that is too long for one message. A {@link #FRAME} has its last ones. */
    static final byte PIECE = 7;

    static final int HELLO_BYTES = Integer.BYTES + Long.BYTES;

    private Wire() {}

    static void requireVersion(int version) throws ProtocolException {
        if (version != VERSION) {
            throw new ProtocolException("it speaks version " + version + " of the link protocol, not " + VERSION);
        }
    }
}
