package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What lives until an end of a token that it rests on. It remembers which of its row's ends those are. */
abstract sealed class Mortal permits Derivation, Pass {
    /** Its ends among the first so many of a row's list, which only ever grows or is replaced. */
    private Ends ends = Ends.NONE;

    private List<End> searched = List.of();
    private int searchedCount;

    abstract boolean restsOn(long token);

    /** All the tokens that it rests on. */
    abstract long[] witness();

    /** Those of its row's ends that it rests on. It is the same object for as long as they are the same. */
    @SuppressWarnings("ReferenceEquality")
    Ends endsIn(Row row) {
        if (row.ends != searched || searchedCount < searched.size()) {
            search(row);
        }
        return ends;
    }

    @SuppressWarnings("ReferenceEquality")
    private void search(Row row) {
        List<End> all = row.ends;
        if (all != searched) {
            searched = all;
            searchedCount = 0;
            ends = Ends.NONE;
        }
        List<End> found = new ArrayList<>();
        if (searchedCount == 0 && all.size() > Row.FEW_ENDS) {
            EndsByToken byToken = row.endsByToken();
            for (long token : witness()) {
                Ends ofToken = byToken.get(token);
                // A witness may have a token twice.
                boolean isNew = !ofToken.isEmpty() && !found.contains(ofToken.get(0));
                for (int i = 0; isNew && i < ofToken.size(); i++) {
                    found.add(ofToken.get(i));
                }
            }
            searchedCount = all.size();
        }
        for (int i = searchedCount; i < all.size(); i++) {
            if (restsOn(all.get(i).token)) {
                found.add(all.get(i));
            }
        }
        searchedCount = all.size();
        ends = ends.plus(Ends.of(found));
    }

    /** Spares searching a list that has been made from the last by leaving some out. */
    @SuppressWarnings("ReferenceEquality")
    void forget(Set<End> gone, List<End> before, List<End> after) {
        if (searched == before && searchedCount == before.size()) {
            searched = after;
            searchedCount = after.size();
            ends = ends.only(end -> !gone.contains(end));
        }
    }
}
