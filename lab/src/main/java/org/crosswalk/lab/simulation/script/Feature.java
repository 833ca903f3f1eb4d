package org.crosswalk.lab.simulation.script;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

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
    UNDOS,
    /** Some campuses have an invented id that is named by another. */
    NESTED_IDS(CAMPUSES, INVENTED_IDS),
    /** Placeholders get real values during faults, and lose them again. */
    ID_CHURN(INVENTED_IDS, UNIQUES),
    /** Several origins edit one row at once. */
    CONTESTS(CYCLES),
    /** Updates of the columns by which mappings join, filter or make keys. */
    JOIN_UPDATES(JOINS, LOOK_UPS),
    /** Keys are renamed, or deleted and entered again, while others edit their rows. */
    KEY_REUSE,
    /** One of two routes is out for longer than any time-out, while transactions go down both. */
    LEG_OUTAGES,
    /** Values are computed from several columns, or may come out as NULL. A case has it only on request. */
    EXPRESSIONS,
    /** Conditions that cannot be computed for some values. A case has it only on request. */
    FAILING_CONDITIONS,
    /** Disks are lost or restored two at once, and again before a recovery has ended. A case has it only on request. */
    SEVERAL_DISKS;

    /** Those that stage what random edits and faults would seldom bring about. */
    public static final Set<Feature> STAGED = Sets.immutableEnumSet(EnumSet.range(NESTED_IDS, LEG_OUTAGES));

    private final ImmutableList<Feature> helpers;

    Feature(Feature... helpers) {
        this.helpers = ImmutableList.copyOf(helpers);
    }

    /** The features that come with it where they are allowed, since it finds little to do without them. */
    List<Feature> helpers() {
        return helpers;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
