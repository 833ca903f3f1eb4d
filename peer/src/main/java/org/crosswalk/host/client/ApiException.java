package org.crosswalk.host.client;

import java.io.IOException;

/** A peer answered with an error. Any other {@link IOException} of a call leaves it unknown what the peer did. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    public ApiException(int status, String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }
}
