package org.crosswalk.lab.simulation.script;

import java.util.Locale;

/** What a drawn transaction is to do, if its peer has rows for that. The hot row is the first in the table that most peers have. */
public enum Aim {
    ANYTHING,
    GIVE_A_REAL_ID,
    UPDATE_THE_HOT_ROW,
    DELETE_THE_HOT_ROW,
    /** Changes its key or a UNIQUE value, and may enter another row under the old one. */
    RENAME_THE_HOT_ROW,
    /** Enters a row under the key that was given up last, or deletes the hot row and enters it anew. */
    REUSE_A_KEY,
    UPDATE_A_JOINED_COLUMN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
