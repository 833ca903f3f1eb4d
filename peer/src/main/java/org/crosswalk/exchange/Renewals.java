package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    /** Marks the news that has just come into a row, if an advert from this position on replaces one that it ends. */
    static void mark(Row row, int known) {
        List<News> fresh = row.news.subList(row.oldNews, row.news.size());
        fresh.replaceAll(item -> item.renewing(isReplaced(row, known, item)
                || fresh.stream().anyMatch(twin -> twin.renews() && twin.token() == item.token())));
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
     * The entries that would stand if some hidden adverts of a row were shown and all renewals had come.
     *
     * @param mayFill the gates of the adverts that count
     * @param isShown the transactions whose ends count
     */
    public static List<Entry> expected(Row row, Policy policy, Predicate<Gate> mayFill, Predicate<Stamp> isShown) {
        Predicate<News> counts =
                item -> item.gate().visible() && isShown.test(item.at().stamp());
        Predicate<News> isFinal = counts.and(item -> !item.renews());
        List<Entry> expected = new ArrayList<>();
        for (Candidate candidate : Candidates.of(row, row.adverts, policy, mayFill, isFinal)) {
            Stamp lastBorn = candidate.adverts.getLast().bornIn();
            if (!candidate.entry.isMarker()
                    && lasts(candidate.standing)
                    && candidate.adverts.stream()
                            .anyMatch(advert -> outlives(
                                    row,
                                    advert,
                                    advert.bornIn().equals(lastBorn) && !isRenewed(row, advert, mayFill)
                                            ? isFinal
                                            : counts))) {
                expected.add(candidate.entry);
            }
        }
        if (expected.stream().anyMatch(entry -> entry.column() == Relation.EXISTS)) {
            row.adverts.stream()
                    .filter(advert -> isUndercut(row, advert, counts))
                    .forEach(advert -> expected.add(advert.entry));
        }
        return expected;
    }

    /** One of these transactions that has deleted the row, by news that has come under another and is still hidden. */
    public static Optional<Stamp> hiddenDeleter(Row row, Set<Stamp> among) {
        Predicate<News> isTheirs = item -> among.contains(item.at().stamp());
        List<Advert> inserts = row.adverts.stream()
                .filter(advert -> advert.entry.column() == Relation.EXISTS && !advert.entry.isMarker())
                .toList();
        return row.news.stream()
                .filter(item -> !item.gate().visible() && isTheirs.test(item))
                .filter(_ -> inserts.stream()
                        .noneMatch(advert -> outlives(
                                row, advert, isTheirs.or(item -> item.gate().visible()))))
                .map(item -> item.at().stamp())
                .findFirst();
    }

    /** Whether all that shows this entry only renews an advert that is hidden, because its transaction waits. */
    public static boolean renewsHidden(Row row, Entry entry, Predicate<Stamp> isWaiting) {
        return row.adverts.stream()
                .filter(advert ->
                        !advert.gate.visible() && advert.entry.equals(entry) && isWaiting.test(advert.bornIn()))
                .anyMatch(hidden -> outlives(row, hidden, item -> !item.renews())
                        && row.adverts.stream()
                                .filter(advert -> advert.gate.visible() && advert.entry.equals(entry))
                                .allMatch(shown -> !outlives(
                                        row,
                                        hidden,
                                        item -> !shown.bornIn()
                                                .isBefore(item.at().stamp()))));
    }

    /** The transactions that have entered or ended something which is still hidden. */
    public static Stream<Stamp> authorsOfHidden(Row row) {
        return Stream.concat(
                row.adverts.stream().filter(advert -> !advert.gate.visible()).map(advert -> advert.entry.source()),
                row.news.stream()
                        .filter(item -> !item.gate().visible())
                        .map(item -> item.at().stamp()));
    }

    /**
     * Whether an older transaction has ended a cell's entry, and no later one for good. A correction rests on its row, which may rest on the value
     * that it corrects, by way of a grade scale. An older correction of that value then renews it at another peer.
     */
    private static boolean isUndercut(Row row, Advert advert, Predicate<News> counts) {
        Entry entry = advert.entry;
        Predicate<News> isOlder = item -> item.at().stamp().isBefore(entry.source());
        return entry.column() != Relation.EXISTS
                && !entry.isMarker()
                && advert.gate.visible()
                && !outlives(row, advert, counts.and(isOlder))
                && row.adverts.stream()
                        .filter(twin -> saysTheSame(twin, advert))
                        .allMatch(twin -> outlives(
                                row, twin, counts.and(isOlder.or(News::renews).negate())));
    }

    /** Whether the same has come since by the same route, so that nothing more is to be awaited for it. */
    private static boolean isRenewed(Row row, Advert old, Predicate<Gate> mayFill) {
        return row.adverts.subList(row.adverts.indexOf(old) + 1, row.adverts.size()).stream()
                .anyMatch(advert ->
                        saysTheSame(old, advert) && advert.route.equals(old.route) && mayFill.test(advert.gate));
    }

    private static boolean isReplaced(Row row, int known, News item) {
        // An entry may have thousands of adverts, of which the latest is the easiest to replace.
        Map<Entry, Advert> ended = new HashMap<>();
        row.adverts.stream()
                .filter(old -> old.restsOn(item.token()))
                .forEach(old -> ended.merge(old.entry, old, (a, b) -> a.born.isBefore(b.born) ? b : a));
        return row.adverts.subList(known, row.adverts.size()).stream()
                .filter(advert -> !advert.restsOn(item.token()))
                .anyMatch(advert -> ended.values().stream()
                                .anyMatch(old -> saysTheSame(old, advert)
                                        && !item.at().max(old.born).stamp().isBefore(advert.bornIn()))
                        && outlives(
                                row,
                                advert,
                                end -> !item.at().stamp().isBefore(end.at().stamp())));
    }

    private static boolean outlives(Row row, Advert advert, Predicate<News> counts) {
        return !row.isEndedBy(advert, counts);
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
