package org.crosswalk.model.rights;

/** A request goes past its token's rights. The message never depends on a row. */
public final class ForbiddenException extends RuntimeException {
    public static final String CODE = "forbidden";

    private static final long serialVersionUID = 1;

    /** {@code deed} is such as "read exam". */
    public ForbiddenException(String deed) {
        super("this token may not " + deed, null, false, false);
    }
}
