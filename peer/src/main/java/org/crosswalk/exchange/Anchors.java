package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Gives a parent row passes that last as long as it does, whichever adverts support it, and so rest on nothing. Only a child
 * that came together with the parent reads them. Such a child is itself a reason for the parent, so no cycle can keep itself
 * alive by them, and it need not be sent again when the exam that witnesses its course is deleted.
 */
final class Anchors {
    private final Row row;
    private final Gate world;
    private final Predicate<Gate> counts;
    private final LongSupplier tokens;

    Anchors(Row row, Gate world, Predicate<Gate> counts, LongSupplier tokens) {
        this.row = row;
        this.world = world;
        this.counts = counts;
        this.tokens = tokens;
    }

    /** Brings the anchors of these columns into line with what passes to joins. */
    void pick(List<Candidate> candidates, Set<Integer> columns) {
        List<Advert> values = new ArrayList<>(columns.size());
        for (Pass pass : row.passes) {
            if (pass.has(Pass.ANCHORS | Pass.JOINS)
                    && columns.contains(pass.entry().column())
                    && pass.entry().kind() != Entry.Kind.FAILED
                    && values.stream().noneMatch(other -> areAlike(other.entry, pass.entry()))) {
                values.add(pass.advert);
            }
        }
        values.forEach(value -> pick(value, candidates));
    }

    private void pick(Advert value, List<Candidate> candidates) {
        List<Pass> anchors = row.passes.stream()
                .filter(pass -> pass.has(Pass.ANCHORS) && areAlike(pass.entry(), value.entry))
                .toList();
        Lifetime past = Lifetime.of(Time.FIRST, new Time(row.horizon, 0));
        Lifetime wanted = wanted(value.entry, candidates, anchors).minus(past);
        Lifetime gaps = wanted;
        for (Pass anchor : anchors) {
            if (counts.test(anchor.gate)) {
                Lifetime life = Lifetime.of(anchor.born, row.end(anchor, row.news.size(), counts));
                Lifetime unwanted = life.minus(wanted).minus(past);
                if (!unwanted.isEmpty()) {
                    end(anchor, unwanted.start(0));
                    life = Lifetime.of(anchor.born, unwanted.start(0));
                }
                gaps = gaps.minus(life);
            }
        }
        Lifetime times = wanted.fromFirstOf(gaps);
        for (int spell = 0; spell < times.spells(); spell++) {
            Pass anchor = new Pass(value, tokens.getAsLong(), times.start(spell), Pass.ANCHORS, world);
            anchor.isNew = true;
            row.passes.add(anchor);
            if (times.end(spell).isBefore(Time.NEVER)) {
                end(anchor, times.end(spell));
            }
        }
    }

    /** When the value passes to joins by an advert that does not itself rest on one of its anchors. */
    private static Lifetime wanted(Entry value, List<Candidate> candidates, List<Pass> anchors) {
        Lifetime wanted = Lifetime.NONE;
        for (Candidate candidate : candidates) {
            for (int i = 0; areAlike(candidate.entry, value) && i < candidate.adverts.size(); i++) {
                Advert advert = candidate.adverts.get(i);
                if (anchors.stream().noneMatch(anchor -> advert.restsOn(anchor.token))) {
                    wanted = wanted.or(candidate.joins.and(candidate.lives.get(i)));
                }
            }
        }
        return wanted;
    }

    /** A child that outlives the parent's support brings other support, so only an end that was decided here is final. */
    private void end(Pass anchor, Time at) {
        boolean renews = row.news.stream()
                .anyMatch(item ->
                        item.at().equals(at) && row.adverts.stream().anyMatch(advert -> advert.restsOn(item.token())));
        row.news.add(new News(anchor.token, at, world, renews));
    }

    private static boolean areAlike(Entry a, Entry b) {
        return a.column() == b.column() && !a.isMarker() && a.depth() == b.depth() && a.agreesWith(b);
    }
}
