package org.crosswalk.core.admission.reach;

import org.crosswalk.core.delivery.Notice;

/** What a change does to a table, as a number. The negative ones are about its rows, and the others about one column. */
public final class Effect {
    /** A row comes. */
    public static final int APPEARS = -1;
    /** A row goes. */
    public static final int ENDS = -2;
    /** Any rows of its subject come or go. */
    public static final int ANYTHING = Notice.Effect.ANYTHING;
    /** A parent is stated once more, beside one of its children. */
    public static final int REPEATS = -4;

    /** A guard row comes that is known to open no mapping. */
    public static final int COPIED = -5;

    /** A parent comes with its first child further on, or goes with its last. That matters only to mappings that read it without a child. */
    static final int GATHERS = -7;

    /** The lowest that a stuck change itself can have. */
    static final int LOWEST = COPIED;

    /** A delete that may be accepted further on. It reaches what an end does, but only a delete or an end excuses it. */
    public static final int ERASES = -6;

    private Effect() {}

    /** The column is updated. */
    public static int written(int column) {
        return 2 * column;
    }

    /** A statement that gives the column comes or goes. */
    public static int carried(int column) {
        return 2 * column + 1;
    }

    public static boolean isOfColumn(int effect) {
        return effect >= 0;
    }

    public static boolean isCarried(int effect) {
        return effect >= 0 && effect % 2 == 1;
    }

    public static int column(int effect) {
        return effect / 2;
    }
}
