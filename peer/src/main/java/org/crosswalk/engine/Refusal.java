package org.crosswalk.engine;

import org.crosswalk.protocol.Outcome;

/** Ends the writing of an own transaction that cannot be had. */
final class Refusal extends RuntimeException {
    final transient Outcome.Refused outcome;

    Refusal(String code, String message) {
        super(message, null, false, false);
        outcome = new Outcome.Refused(code, message);
    }
}
