package org.crosswalk.lab.simulation.script;

import java.util.Locale;

/** One thing that a case may have. With none, it is a few tables, copying mappings, and one edit at a time. */
public enum Feature {
    CYCLES,
    JOINS,
    SELF_JOINS,
    SELF_MAPPINGS,
    FILTERS,
    CONSTANTS,
    CONVERSIONS,
    COMPUTED_KEYS,
    FAILING_CASTS,
    LOOK_UPS,
    MANY_TO_ONE,
    SEVERAL_HEADS,
    INVENTED_IDS,
    PLACEHOLDER_EDITS,
    COMPOSITES,
    DEFAULTS,
    NULLS,
    NOT_NULLS,
    CHECKS,
    UNIQUES,
    FOREIGN_KEYS,
    RANKS,
    DISTRUST,
    ACCEPT_DELETES,
    STRICT_ORDER,
    LAPTOPS,
    /** Transactions also write {@link Mark}s. */
    MARKS,
    /** Several transactions are under way at once. */
    CONCURRENCY,
    OFFLINE,
    CUTS,
    PAUSES,
    CRASHES,
    WRONG_CLOCKS,
    WIPES,
    RESTORES,
    FULL_DISKS,
    REDEFINITIONS,
    /** Dozens of transactions, mostly on the same few rows, some of them very late. */
    HOT_ROWS,
    /** In place of random tables and mappings, a ring or a diamond of up to eight {@link Campus}es. */
    CAMPUSES,
    /** Peers take back earlier transactions. A case has it only on request. */
    UNDOS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
