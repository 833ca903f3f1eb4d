package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;

/**
 * How much more the searches of one piece of work may do, and what they have left for later. A slice is so many rows that match. It
 * is counted in looks, since a row that matches nothing costs far less, and a hub with many mappings looks at each row once for each.
 */
final class Quota {
    private static final int LOOKS_PER_MATCH = 16;

    /** So much of a record costs as much as a further look. */
    private static final int BYTES_PER_LOOK = 16_384;

    /** Each changed row adds this share of a slice, so that many rows with a few matches each are not cut off. */
    private static final int SHARE_OF_A_ROW = 32;

    /** So much text in a match costs as much as a further row. */
    private static final int CHARS_PER_ROW = 8_192;

    /** After so many slices' worth of text, even the first match of a changed row is left for later. */
    private static final int SLICES_OF_TEXT = 8;

    final List<Matcher.Rest> rests = new ArrayList<>(0);
    private final int slice;
    private long left;
    private long spentOnTexts;
    private boolean isBinding;

    /** It does not bind until it is told to. */
    Quota(int slice) {
        this.slice = slice;
        left = (long) LOOKS_PER_MATCH * slice;
    }

    void beginRow(boolean mayCut) {
        isBinding = mayCut;
        left = Math.max(left, (long) LOOKS_PER_MATCH * (slice / SHARE_OF_A_ROW));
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
        spend(1);
        return hasRoom;
    }

    /** The row that was taken has led to a match. */
    void spendOnMatch() {
        spend(LOOKS_PER_MATCH - 1);
    }

    /** It stays in the heap until the turn ends. */
    void spendOnReading(Row row) {
        spend(row.storedBytes / BYTES_PER_LOOK);
    }

    /** Counts the texts of a row that is part of a match, since each match may make a copy of them. */
    void spendOn(Row row) {
        long cost = isBinding ? row.textChars() / CHARS_PER_ROW : 0;
        spentOnTexts += cost;
        spend(LOOKS_PER_MATCH * cost);
    }

    private void spend(long looks) {
        left = Math.max(0, left - looks);
    }
}
