package org.crosswalk.host.client;

import java.io.IOException;
import java.util.List;

/** A peer answered with an error. Any other {@link IOException} of a call leaves it unknown what the peer did. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private final transient List<Integer> edits;

    public ApiException(int status, String code, String message) {
        this(status, code, message, List.of());
    }

    ApiException(int status, String code, String message, List<Integer> edits) {
        super(message);
        this.edits = edits;
        this.status = status;
        this.code = code;
    }

    public int status() {
        return status;
    }

    /** The places of the edits that are at fault, if the answer names any. */
    public List<Integer> edits() {
        return edits;
    }

    public String code() {
        return code;
    }
}
