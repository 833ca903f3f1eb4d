package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Clears a crowded row of wrong guesses: the adverts and passes that were taken back from their very birth. Left in, they would be
 * tried again with every later guess, and a dispute would cost the square of its length.
 */
final class Litter {
    private static final int CROWDED = 12;

    private Litter() {}

    /** Must follow the end of a round, when all that rests on them has been told. The news stays, for what is still on its way. */
    static void clear(Row row, Seals seals) {
        if (row.news.isEmpty() || row.adverts.size() + row.passes.size() < CROWDED) {
            return;
        }
        row.passes.removeIf(
                pass -> !pass.born.isBefore(row.end(pass, row.news.size(), gate -> gate.isWithin(pass.gate, seals))));
        Set<Advert> passed = new HashSet<>();
        row.passes.forEach(pass -> passed.add(pass.advert));
        boolean isTable = row.id.kind() == RowId.Kind.TABLE;
        // A table keeps one advert of every entry, by which Renewals knows that another may come.
        Map<Entry, Advert> last = new HashMap<>();
        row.adverts.stream().filter(_ -> isTable).forEach(advert -> last.put(advert.entry, advert));
        row.adverts.removeIf(advert -> row.isEndedBy(
                        advert,
                        news -> !advert.born.isBefore(news.at())
                                && news.gate().isWithin(advert.gate, seals)
                                && (!isTable || showsNoLater(news.gate(), advert.gate)))
                && !passed.contains(advert)
                && !advert.equals(last.get(advert.entry)));
    }

    /** A table shows an advert until the news against it shows, whatever is sealed. */
    private static boolean showsNoLater(Gate news, Gate advert) {
        return news.visible()
                || (!advert.visible()
                        && news.carrier().equals(advert.carrier())
                        && advert.needs().containsAll(news.needs())
                        && (advert.returned() || !news.returned()));
    }
}
