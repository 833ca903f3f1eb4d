package org.crosswalk.host.driver;

/** The peer cannot serve a request now, and may later. */
public final class UnavailableException extends RuntimeException {
    public static final String DISK_FULL = "disk_full";

    private static final long serialVersionUID = 1;

    private final String code;

    public UnavailableException(String code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public String code() {
        return code;
    }
}
