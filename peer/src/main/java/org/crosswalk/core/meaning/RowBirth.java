package org.crosswalk.core.meaning;

import org.crosswalk.model.value.Value;

/** The number by which readers tell a row from the others that have had its key, and follow it to a new one. */
public final class RowBirth {
    private RowBirth() {}

    /** It is never 0. */
    public static long of(Image row) {
        Life oldest = row.life();
        for (Image.Piece part : row.parts()) {
            oldest = part.life().isLive() && part.life().birth().isBefore(oldest.birth()) ? part.life() : oldest;
        }
        return ((Value.Int) oldest.identity()).value() | 1;
    }

    /** It is 0 for a row that many give, as exams give their course. That is nothing but its key, while they come and go. */
    public static long unlessGathered(Image row) {
        return row.isGathered() ? 0 : of(row);
    }
}
