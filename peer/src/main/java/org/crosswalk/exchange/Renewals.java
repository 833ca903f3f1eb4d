package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.plan.Relation;

/**
 * Tells the news that takes something away from the news that may only change its witness. When the exam by which a course
 * was sent is deleted, all that rests on the course ends and is derived again. That end can outrun its replacement, and a
 * reader must not see the gap.
 */
public final class Renewals {
    private Renewals() {}

    /**
     * Marks the news that has just come into a row, if something that it ends has been derived again or may yet be.
     *
     * @param known how many adverts the row had before
     */
    static void mark(Row row, int known) {
        List<News> fresh = row.news.subList(row.oldNews, row.news.size());
        fresh.replaceAll(item ->
                item.renewing(fresh.stream().anyMatch(twin -> twin.renews() && twin.token() == item.token())
                        || isReplaced(row, known, item)
                        || cutsAcross(row, item)));
    }

    /** A derivation is over for good if any of its passes is, even if the same token only renews another. */
    static List<News> ofOneDerivation(List<News> news) {
        return news.size() < 2
                ? news
                : news.stream()
                        .map(item -> item.renewing(
                                news.stream().allMatch(twin -> twin.renews() || twin.token() != item.token())))
                        .toList();
    }

    public static boolean areAnyIn(Row row) {
        return row.news.stream().anyMatch(News::renews);
    }

    /**
     * The entries that would stand if some hidden adverts of a row were shown and all renewals had come, the better first.
     *
     * @param mayFill the gates of the adverts that count
     * @param isShown the transactions whose ends count
     */
    public static List<Entry> expected(Row row, Policy policy, Predicate<Gate> mayFill, Predicate<Stamp> isShown) {
        Predicate<News> counts =
                item -> item.gate().visible() && isShown.test(item.at().stamp());
        Predicate<News> isFinal = counts.and(item -> !item.renews());
        List<Entry> expected = new ArrayList<>();
        for (Candidate candidate : Candidates.of(row, policy, mayFill, isFinal)) {
            Stamp lastBorn = candidate.adverts.getLast().bornIn();
            if (!candidate.entry.isMarker()
                    && lasts(candidate.standing)
                    && candidate.adverts.stream()
                            .anyMatch(advert ->
                                    outlives(row, advert, advert.bornIn().equals(lastBorn) ? isFinal : counts))) {
                expected.add(candidate.entry);
            }
        }
        return expected;
    }

    private static boolean isReplaced(Row row, int known, News item) {
        return ended(row, item)
                .anyMatch(old -> row.adverts.subList(known, row.adverts.size()).stream()
                        .anyMatch(advert -> saysTheSame(old, advert)
                                && !advert.restsOn(item.token())
                                && !item.at().max(old.born).stamp().isBefore(advert.bornIn())));
    }

    /** Whether it ends another origin's value in a row that stays. That may rest on it only by way of a row further on. */
    private static boolean cutsAcross(Row row, News item) {
        return ended(row, item)
                        .anyMatch(old ->
                                old.entry.source().origin() != item.at().stamp().origin())
                && row.adverts.stream()
                        .anyMatch(advert -> advert.entry.column() == Relation.EXISTS
                                && !advert.entry.isMarker()
                                && outlives(row, advert, _ -> true));
    }

    private static Stream<Advert> ended(Row row, News item) {
        return row.adverts.stream().filter(advert -> advert.restsOn(item.token()));
    }

    private static boolean outlives(Row row, Advert advert, Predicate<News> counts) {
        return row.news.stream().noneMatch(item -> advert.restsOn(item.token()) && counts.test(item));
    }

    private static boolean lasts(Lifetime life) {
        return !life.isEmpty() && life.end(life.spells() - 1).equals(Time.NEVER);
    }

    private static boolean saysTheSame(Advert a, Advert b) {
        return a.entry.source().equals(b.entry.source())
                && Policy.contest(a.entry, b.entry) == 0
                && a.entry.agreesWith(b.entry);
    }
}
