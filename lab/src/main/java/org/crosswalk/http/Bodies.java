package org.crosswalk.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.crosswalk.network.Peer;
import org.crosswalk.protocol.Edit;

/** Lets a test hand an engine what a client would post. */
public final class Bodies {
    private Bodies() {}

    public static List<Edit> edits(byte[] body, Peer peer) {
        try {
            return Transaction.read(body, peer).edits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
