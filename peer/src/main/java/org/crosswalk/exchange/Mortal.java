package org.crosswalk.exchange;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What lives until an end of a token that it rests on. It remembers which of its row's ends those are. */
abstract sealed class Mortal permits Derivation, Pass {
    /** With more, it is quicker to look up each token than to try each end. */
    private static final int FEW_ENDS = 24;

    /** Its ends among the first so many of a row's list, which only ever grows or is replaced. */
    private List<End> ends = List.of();

    private List<End> searched = List.of();
    private int searchedCount;
    private @Nullable Time death = Time.NEVER;

    abstract boolean restsOn(long token);

    /** All the tokens that it rests on. */
    abstract long[] witness();

    /** Those of its row's ends that it rests on. The result cannot be changed. */
    @SuppressWarnings("ReferenceEquality")
    List<End> endsIn(Row row) {
        List<End> all = row.ends;
        if (all != searched) {
            searched = all;
            searchedCount = 0;
            ends = List.of();
            death = Time.NEVER;
        }
        List<End> found = ends;
        if (searchedCount == 0 && all.size() > FEW_ENDS) {
            Map<Long, List<End>> byToken = row.endsByToken();
            for (long token : witness()) {
                for (End end : byToken.getOrDefault(token, List.of())) {
                    found = found.contains(end) ? found : Row.plus(found, end);
                }
            }
            searchedCount = all.size();
        }
        for (; searchedCount < all.size(); searchedCount++) {
            found = restsOn(all.get(searchedCount).token) ? Row.plus(found, all.get(searchedCount)) : found;
        }
        if (found != ends) {
            ends = List.copyOf(found);
            death = null;
        }
        return ends;
    }

    Time deathIn(Row row) {
        List<End> own = endsIn(row);
        death = death == null ? End.death(own) : death;
        return death;
    }

    /** Spares searching a list that has been made from the last by leaving some out. */
    @SuppressWarnings("ReferenceEquality")
    void forget(Set<End> gone, List<End> before, List<End> after) {
        if (searched == before && searchedCount == before.size()) {
            searched = after;
            searchedCount = after.size();
            if (!Collections.disjoint(gone, ends)) {
                ends = ends.stream().filter(end -> !gone.contains(end)).toList();
                death = null;
            }
        }
    }
}
