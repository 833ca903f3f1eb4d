package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Drops the derivations that an export can do without. It keeps what is passed, and what no other advert outlasts in every
 * world. Even one that is too brief to pass decides when another may start: without it, that start would be taken back and
 * tried again one phase later, without end.
 */
final class Spares {
    private record Rivalry(int column, int origin) {}

    private final Row export;
    private final Seals seals;
    private final Set<Advert> kept = new HashSet<>();
    private final Set<Entry> passed = new HashSet<>();
    /** What is kept, by contest and origin. Only those bear on each other. */
    private final Map<Rivalry, List<Advert>> rivalries = new HashMap<>();

    private Spares(Row export, Seals seals) {
        this.export = export;
        this.seals = seals;
    }

    /**
     * Adds the offered adverts, but for those that another of the same entry outlasts. Most of what a join finds again is such.
     * Even a repeat may be needed: the copy that is here has the gate of whichever transaction had the join run before.
     */
    static void admit(Row export, List<Advert> offered, Seals seals) {
        Spares spares = new Spares(export, seals);
        Map<Entry, List<Advert>> byEntry = new HashMap<>();
        export.adverts.forEach(advert ->
                byEntry.computeIfAbsent(advert.entry, _ -> new ArrayList<>()).add(advert));
        for (Advert advert : offered) {
            List<Advert> twins = byEntry.computeIfAbsent(advert.entry, _ -> new ArrayList<>());
            if (twins.stream().noneMatch(twin -> spares.lastsAsLong(twin, advert))) {
                twins.add(advert);
                export.adverts.add(advert);
            }
        }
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
        for (Pass pass : export.passes) {
            passed.add(pass.entry());
            keep(pass.advert);
        }
        for (Advert advert : export.adverts) {
            if (!kept.contains(advert) && advert.born.isBefore(end(advert, advert.gate)) && !isSpare(advert)) {
                keep(advert);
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

    private void keep(Advert advert) {
        if (kept.add(advert)) {
            rivalsOf(advert).add(advert);
        }
    }

    private List<Advert> rivalsOf(Advert advert) {
        return rivalries.computeIfAbsent(
                new Rivalry(advert.entry.column(), advert.entry.source().origin()), _ -> new ArrayList<>());
    }

    private boolean isSpare(Advert advert) {
        List<Advert> rivals = rivalsOf(advert);
        boolean hasPassed = passed.contains(advert.entry);
        for (Advert other : rivals) {
            boolean isTwin = other.entry.equals(advert.entry);
            if ((isTwin || (!hasPassed && shadows(other.entry, advert.entry)))
                    && lastsAsLong(other, advert)
                    && (isTwin || rivals.stream().noneMatch(rival -> comesBetween(rival, other, advert)))) {
                return true;
            }
        }
        return false;
    }

    private boolean lastsAsLong(Advert other, Advert advert) {
        return !advert.born.isBefore(other.born)
                && other.gate.isWithin(advert.gate, seals)
                && !export.isEndedBy(
                        other,
                        news -> !advert.restsOn(news.token())
                                && news.at().isBefore(end(advert, advert.gate.and(news.gate(), seals))));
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
