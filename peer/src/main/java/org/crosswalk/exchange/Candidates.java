package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Works out, from the adverts and news of a row, when each of its entries is live and when it stands. */
public final class Candidates {
    private record Target(int column, Stamp source) {}

    private Candidates() {}

    /** The entries that ever arrive, by {@link Policy#order}, counting only what is behind gates that pass the test. */
    public static List<Candidate> of(Row row, Policy policy, Predicate<Gate> counts) {
        return of(row, row.adverts, policy, counts, news -> counts.test(news.gate()));
    }

    /** The same, with a test of its own for news, and with all the adverts that the row is to have. */
    public static List<Candidate> of(
            Row row, List<Advert> adverts, Policy policy, Predicate<Gate> counts, Predicate<News> isHeard) {
        List<Candidate> candidates = new ArrayList<>(row.adverts.size());
        Map<Entry, Candidate> byEntry = HashMap.newHashMap(row.adverts.size());
        // One item may end many adverts, and the test may have to search the row.
        Time[] heard = new Time[row.news.size()];
        boolean hasMarkers = false;
        for (Advert advert : adverts) {
            Time start = row.start(advert);
            Time end = Time.NEVER;
            for (int i : row.ends(advert)) {
                News news = row.news.get(i);
                heard[i] = heard[i] != null ? heard[i] : isHeard.test(news) ? news.at() : Time.NEVER;
                end = end.min(heard[i]);
            }
            if (start.isBefore(end) && counts.test(advert.gate)) {
                Candidate candidate = byEntry.computeIfAbsent(advert.entry, Candidate::new);
                if (candidate.adverts.isEmpty()) {
                    candidates.add(candidate);
                }
                candidate.add(advert, Lifetime.of(start, end));
                hasMarkers |= advert.entry.isMarker();
            }
        }
        Comparator<Entry> order = policy.order(row.id);
        candidates.sort((a, b) -> order.compare(a.entry, b.entry));
        if (hasMarkers && row.id.kind() != RowId.Kind.EXPORT) {
            cut(row.id, candidates, policy);
        }
        contests(candidates).forEach(Candidates::stand);
        return candidates;
    }

    /** Splits the candidates of a row into those that compete with each other. */
    static List<List<Candidate>> contests(List<Candidate> candidates) {
        List<List<Candidate>> contests = new ArrayList<>(candidates.size());
        for (int start = 0, end = 1; start < candidates.size(); end++) {
            if (end == candidates.size()
                    || Policy.contest(candidates.get(start).entry, candidates.get(end).entry) != 0) {
                contests.add(candidates.subList(start, end));
                start = end;
            }
        }
        return contests;
    }

    private static void cut(RowId row, List<Candidate> candidates, Policy policy) {
        Map<Target, List<Candidate>> targets = new HashMap<>();
        List<Candidate> cuttable = candidates.stream()
                .filter(candidate -> !candidate.entry.isMarker() && !(candidate.entry.value() instanceof Value.Null))
                .toList();
        for (Candidate candidate : cuttable) {
            Target target = new Target(candidate.entry.column(), candidate.entry.source());
            targets.computeIfAbsent(target, _ -> new ArrayList<>(1)).add(candidate);
        }
        Map<Target, Time> undone = new HashMap<>();
        candidates.stream()
                .filter(undo -> undo.entry.kind() == Entry.Kind.UNDO && policy.isOwn(undo.entry.source()))
                .forEach(undo ->
                        undone.merge(new Target(undo.entry.column(), undo.entry.target()), actsFrom(undo), Time::min));
        for (Candidate marker : candidates) {
            Stamp editor = marker.entry.source();
            List<Candidate> named = marker.entry.isMarker()
                    ? targets.getOrDefault(new Target(marker.entry.column(), marker.entry.target()), List.of())
                    : List.of();
            if (named.isEmpty()) {
                continue;
            }
            Time end = undone.getOrDefault(new Target(marker.entry.column(), editor), Time.NEVER);
            Lifetime cut = Lifetime.of(actsFrom(marker), end);
            if (policy.isOwn(editor)) {
                named.forEach(candidate -> override(candidate, marker.entry, cut));
            } else if (policy.isOwn(marker.entry.target()) && policy.acceptsDeletes(row.owner(), editor)) {
                for (Candidate own : marker.entry.column() == Relation.EXISTS ? cuttable : List.<Candidate>of()) {
                    if (policy.isOwn(own.entry.source()) && own.entry.source().isBefore(editor)) {
                        own.live = own.live.minus(cut);
                    }
                }
                named.forEach(candidate -> candidate.live = candidate.live.minus(cut));
            }
        }
    }

    /** A derived marker may rest on the very entry that it cuts, so it cannot act in its own phase. */
    private static Time actsFrom(Candidate marker) {
        boolean isLogged = marker.adverts.getFirst().witness.length == 0;
        return isLogged ? marker.live.start(0) : marker.live.start(0).next();
    }

    /** A marker that mappings have brought home cuts too, but as a derived effect and no edit. */
    private static void override(Candidate candidate, Entry marker, Lifetime cut) {
        candidate.live = candidate.live.minus(cut);
        if (marker.conversions() == 0 && !cut.isEmpty()) {
            candidate.overriders = new LinkedHashMap<>(candidate.overriders);
            candidate.overriders.merge(marker.source(), cut, Lifetime::or);
        }
    }

    private static void stand(List<Candidate> contest) {
        if (contest.size() == 1) {
            contest.getFirst().standing = contest.getFirst().live;
            return;
        }
        Map<Stamp, Lifetime> better = new HashMap<>();
        for (Candidate candidate : contest) {
            candidate.outdone = better.getOrDefault(candidate.entry.source(), Lifetime.NONE);
            candidate.standing = candidate.live.minus(candidate.outdone);
            better.merge(candidate.entry.source(), candidate.live, Lifetime::or);
        }
    }
}
