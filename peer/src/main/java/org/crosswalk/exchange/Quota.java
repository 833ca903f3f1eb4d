package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;

/** How many more rows the searches of one piece of work may go through, and what they have left for later. */
final class Quota {
    /** Each changed row adds this share of a slice, so that many rows with a few matches each are not cut off. */
    private static final int SHARE_OF_A_ROW = 32;

    /** So much text in a match costs as much as a further row. */
    private static final int CHARS_PER_ROW = 8_192;

    /** After so many slices' worth of text, even the first match of a changed row is left for later. */
    private static final int SLICES_OF_TEXT = 8;

    final List<Matcher.Rest> rests = new ArrayList<>(0);
    private final int slice;
    private int left;
    private long spentOnTexts;
    private boolean isBinding;

    /** It does not bind until it is told to. */
    Quota(int slice) {
        this.slice = slice;
        left = slice;
    }

    void beginRow(boolean mayCut) {
        isBinding = mayCut;
        left = Math.max(left, slice / SHARE_OF_A_ROW);
    }

    boolean isSpent() {
        return (isBinding && left == 0) || isOutOfText();
    }

    boolean isOutOfText() {
        return isBinding && spentOnTexts > (long) SLICES_OF_TEXT * slice;
    }

    /** Returns whether one more row may be visited. */
    boolean take() {
        boolean hasRoom = !isSpent();
        left = Math.max(0, left - 1);
        return hasRoom;
    }

    /** Counts the texts of a row that is part of a match, since each match may make a copy of them. */
    void spendOn(Row row) {
        long cost = isBinding ? row.textChars() / CHARS_PER_ROW : 0;
        spentOnTexts += cost;
        left = (int) Math.max(0, left - cost);
    }
}
