package org.crosswalk.core.storage;

/** The numbers of the released formats of data folders, backups and frames. */
public final class Format {
    /** What this release writes. It talks to no peer that writes another. */
    public static final int CURRENT = 10;

    /** Data of this format, or of one in between, is upgraded when a peer opens it. */
    public static final int EARLIEST = 4;

    private Format() {}
}
