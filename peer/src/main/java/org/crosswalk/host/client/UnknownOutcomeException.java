package org.crosswalk.host.client;

import java.io.IOException;

/** A transaction was sent and no answer came, so the peer has either all of it or none of it. */
public final class UnknownOutcomeException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownOutcomeException(IOException cause) {
        super("no answer came, so the transaction may or may not be committed (" + cause.getMessage() + ")", cause);
    }
}
