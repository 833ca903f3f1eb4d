package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** What a transaction that is still behind its gate would take from a row. */
public final class Losses {
    private Losses() {}

    /** Whether it ends, and does not replace, a cell that has only ever come by routes which pass the test. */
    public static boolean hasAnyBy(Row row, Stamp transaction, Predicate<List<Integer>> isStuck) {
        Map<Integer, Boolean> byColumn = new HashMap<>();
        for (Advert advert : row.news.isEmpty() ? List.<Advert>of() : row.adverts) {
            if (advert.entry.isMarker() || !advert.entry.value().isReal()) {
                continue;
            }
            if (advert.gate.carrier().equals(transaction)) {
                byColumn.put(advert.entry.column(), false);
            } else if (row.end(advert, Gate::visible).equals(Time.NEVER)
                    && row.end(advert, gate -> gate.carrier().equals(transaction))
                            .isBefore(Time.NEVER)) {
                byColumn.merge(advert.entry.column(), isStuck.test(advert.route), Boolean::logicalAnd);
            }
        }
        return byColumn.containsValue(true);
    }
}
