package org.crosswalk.host.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;

/** Lets a test hand an engine what a client would post. */
public final class Bodies {
    private Bodies() {}

    public static List<Edit> edits(byte[] body, Peer peer) {
        try {
            return CommitBody.read(body, peer).edits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
