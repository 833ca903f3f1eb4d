package org.crosswalk.core.admission.reach;

/**
 * Where a change can land at this peer.
 *
 * @param table the index of one of this peer's tables
 * @param effect one on a column, or {@link Effect#APPEARS} for any on the table's rows
 * @param isGuarded it lands only if the guard of the last mapping is open for its subject
 * @param isRepeatedParent it lands beside a child, whose mapping repeats this parent
 * @param rivalHead 0, or a head by which it lands only if that has brought a <i>rival</i>: a row with the stuck row's key and
 *     another constant. The two are one row where they meet, and the stuck constant may take that out of a filter
 */
public record Place(int table, int effect, boolean isGuarded, boolean isRepeatedParent, int rivalHead) {
    Place in(int otherTable) {
        return new Place(otherTable, effect, isGuarded, isRepeatedParent, rivalHead);
    }

    public boolean isColumn() {
        return Effect.isOfColumn(effect);
    }

    public int column() {
        return Effect.column(effect);
    }
}
