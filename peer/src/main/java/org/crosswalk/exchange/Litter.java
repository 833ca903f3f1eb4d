package org.crosswalk.exchange;

import java.util.HashSet;
import java.util.List;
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
        boolean isTable = row.id.kind() == RowId.Kind.TABLE;
        Set<Advert> litter = new HashSet<>();
        for (Advert advert : row.adverts) {
            if (row.isEndedBy(
                    advert,
                    news -> !advert.born.isBefore(news.at())
                            && (!isTable || showsNoLater(news.gate(), advert.gate))
                            && news.gate().isWithin(advert.gate, seals))) {
                litter.add(advert);
            }
        }
        if (!litter.isEmpty()) {
            row.passes.forEach(pass -> litter.remove(pass.advert));
            // A table keeps one advert of every entry, by which Renewals knows that another may come.
            Set<Entry> entries = new HashSet<>();
            for (Advert advert : isTable ? row.adverts.reversed() : List.<Advert>of()) {
                if (entries.add(advert.entry)) {
                    litter.remove(advert);
                }
            }
            row.adverts.removeIf(litter::contains);
        }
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
