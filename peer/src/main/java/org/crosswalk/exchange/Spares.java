package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Drops the derivations that an export can do without. It keeps what is passed, and what no other advert outlasts in every
 * world. Even one that is too brief to pass decides when another may start: without it, that start would be taken back and
 * tried again one phase later, without end.
 */
final class Spares {
    private final Row export;
    private final Seals seals;
    private final Set<Advert> kept = new LinkedHashSet<>();

    private Spares(Row export, Seals seals) {
        this.export = export;
        this.seals = seals;
    }

    static void drop(Row export, Seals seals) {
        new Spares(export, seals).drop();
    }

    /** Whether the first entry, while it lasts, says all that the second would. An entry that has passed goes on under any shadow. */
    static boolean standsFor(Row export, Entry kept, Entry later) {
        return kept.equals(later)
                || (shadows(kept, later)
                        && export.passes.stream().noneMatch(pass -> pass.entry().equals(later)));
    }

    static boolean shadows(Entry earlier, Entry later) {
        return earlier.source().origin() == later.source().origin()
                && earlier.source().isBefore(later.source())
                && Passing.restates(later, earlier);
    }

    static boolean contradicts(Entry a, Entry b) {
        return a.source().origin() == b.source().origin() && Policy.contest(a, b) == 0 && !a.agreesWith(b);
    }

    private void drop() {
        export.passes.forEach(pass -> kept.add(pass.advert));
        for (Advert advert : export.adverts) {
            if (!kept.contains(advert)
                    && advert.born.isBefore(end(advert, advert.gate))
                    && kept.stream().noneMatch(other -> outlasts(other, advert))) {
                kept.add(advert);
            }
        }
        export.adverts.retainAll(kept);
        BitSet needed = new BitSet();
        kept.forEach(advert -> Arrays.stream(export.ends(advert)).forEach(needed::set));
        export.passes.forEach(pass -> Arrays.stream(export.ends(pass)).forEach(needed::set));
        Set<Long> tokens = new HashSet<>();
        needed.stream().forEach(i -> tokens.add(export.news.get(i).token()));
        export.forget(news -> !tokens.contains(news.token()));
    }

    private boolean outlasts(Advert other, Advert advert) {
        return standsFor(export, other.entry, advert.entry)
                && !advert.born.isBefore(other.born)
                && other.gate.isWithin(advert.gate, seals)
                && !export.isEndedBy(
                        other, news -> news.at().isBefore(end(advert, advert.gate.and(news.gate(), seals))))
                && (other.entry.equals(advert.entry)
                        || kept.stream().noneMatch(rival -> comesBetween(rival, other, advert)));
    }

    /** Whether the rival keeps an earlier statement from shadowing a later one, for some of that one's life. */
    private boolean comesBetween(Advert rival, Advert earlier, Advert later) {
        if (!contradicts(rival.entry, later.entry)
                || rival.entry.source().isBefore(earlier.entry.source())
                || later.entry.source().isBefore(rival.entry.source())) {
            return false;
        }
        Gate both = later.gate.and(rival.gate, seals);
        return rival.born.max(later.born).isBefore(end(rival, both).min(end(later, both)));
    }

    private Time end(Advert advert, Gate world) {
        return export.end(advert, gate -> gate.isWithin(world, seals));
    }
}
