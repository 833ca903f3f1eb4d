package org.crosswalk.log;

import org.crosswalk.admission.Violation;
import org.crosswalk.protocol.Outcome;

/** A local transaction cannot be committed. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String code;

    public RefusedException(String code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    RefusedException(Violation violation) {
        this(violation.reason().code(), violation.message());
    }

    public Outcome outcome() {
        return new Outcome.Refused(code, String.valueOf(getMessage()));
    }
}
