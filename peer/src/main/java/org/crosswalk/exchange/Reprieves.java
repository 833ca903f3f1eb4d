package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps alive an edit that a repair has overtaken. It comes from a peer that the repair has yet to reach, so it rests on tokens
 * that are taken back here, and its transaction would show without it. Each such token is replaced by a stand-in, which is closed
 * when that news comes once more: from the sender, together with the twin.
 */
final class Reprieves {
    private Reprieves() {}

    /** Must precede the adding of a delivery to its row. */
    static void grant(Row row, Delivery delivery, Stamp carrier, Seals seals) {
        for (Advert advert : delivery.adverts()) {
            if (!row.news.isEmpty() && advert.entry.source().equals(carrier) && isFirstOfItsEntry(row, advert)) {
                Set<Long> closed = overtaken(row, advert, seals);
                advert.witness = closed.isEmpty()
                        ? advert.witness
                        : Arrays.stream(advert.witness)
                                .map(token -> closed.contains(token) ? standIn(token) : token)
                                .sorted()
                                .toArray();
            }
        }
        List<News> again = new ArrayList<>(0);
        for (News item : delivery.news()) {
            long standIn = standIn(item.token());
            if (row.adverts.stream().anyMatch(advert -> advert.restsOn(standIn))
                    || delivery.adverts().stream().anyMatch(advert -> advert.restsOn(standIn))) {
                again.add(new News(standIn, item.at(), item.gate(), item.renews()));
            }
        }
        delivery.news().addAll(again);
    }

    /** Otherwise an edit could go round a cycle for ever, just ahead of its end. */
    private static boolean isFirstOfItsEntry(Row row, Advert advert) {
        return row.adverts.stream()
                .noneMatch(other -> other.entry.column() == advert.entry.column()
                        && other.entry.source().equals(advert.entry.source()));
    }

    /** A swap also closes tokens at other times than the first. Such news is told from a delete by the row's still being there. */
    private static Set<Long> overtaken(Row row, Advert advert, Seals seals) {
        List<News> ends = row.news.stream()
                .filter(item -> advert.restsOn(item.token())
                        && item.at().stamp().isBefore(advert.entry.source())
                        && item.gate().isSealed(seals))
                .toList();
        boolean isTakenBack = ends.stream().anyMatch(item -> item.at().equals(Time.FIRST));
        boolean isThere = isTakenBack
                && row.everLiving().stream()
                        .anyMatch(other -> other.isExistence() && row.hasLasted(other, advert.born));
        return ends.stream()
                .filter(item -> isThere || item.at().equals(Time.FIRST))
                .map(News::token)
                .collect(Collectors.toSet());
    }

    private static long standIn(long token) {
        return (token + 1) * 0x9e3779b97f4a7c15L >>> 2;
    }
}
