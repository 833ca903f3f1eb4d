package org.crosswalk.tools.postgres;

/** What {@code attach} does only if the administrator has said so, since it may be wrong. Otherwise it waits or stops there. */
public enum Consent {
    /** A comparison goes by the rows' names, also where their values or ids speak against that. */
    PAIR_BY_NAMES,
    /** What is too large for one transaction, or has a row in doubt, goes as several, of which another campus or this database may hold some and show the rest. */
    IN_PARTS;

    static IllegalArgumentException toPartsIsLacking(String cause) {
        return new IllegalArgumentException(cause + """
                , and another campus might show some of its parts without the rest. Nothing of it has been sent. \
                If its rows need not show together, run attach with --in-parts""");
    }
}
