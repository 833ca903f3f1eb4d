package org.crosswalk.core.storage;

/** The numbers of the released formats of data folders, backups and frames. */
public final class Format {
    /** What this release writes. It talks to no peer that writes another. */
    public static final int CURRENT = 19;

    /** How many changes of records there have been since {@link #EARLIEST_IN_PLACE}. A new store needs none of them. */
    public static final int MIGRATIONS = 4;

    /** The same edits may give other rows since this format, so those of an earlier store are derived again, in place. */
    public static final int LAST_CHANGE_OF_MEANING = 19;

    /** The counter that says under which such format a store's rows were derived. */
    public static final String MEANING_OF_STORE = "meaning";

    /** A store of this format or a later one is migrated in place, and its peer goes on where it stopped. */
    public static final int EARLIEST_IN_PLACE = 10;

    /** A store of this format, or of another before {@link #EARLIEST_IN_PLACE}, is converted, and its rows are derived again. */
    public static final int EARLIEST = 4;

    private Format() {}
}
