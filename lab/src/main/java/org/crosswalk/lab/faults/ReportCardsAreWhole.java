package org.crosswalk.lab.faults;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;

/** Promises 1, 2 and 4. After each step a report card is as one of its transactions left it, and as no earlier one than before. In the end that is the last. */
record ReportCardsAreWhole() implements Checker {
    @Override
    public List<String> peers(Ring ring) {
        return ring.namesWithLaptops();
    }

    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        if (!logbook.ring.hasOffices()) {
            return;
        }
        Map<Long, Integer> reached = new HashMap<>();
        for (Logbook.Stream stream : logbook.streams(peer)) {
            // A peer has shown what was then lost with its disk.
            boolean mayBeLost = !stream.equals(logbook.streams(peer).getLast());
            Map<Long, List<ReportCard>> histories = Maps.filterKeys(
                    logbook.histories,
                    file -> !(mayBeLost && author(file, logbook.ring).equals(peer)));
            Logbook.replay(stream, view -> {
                if (!logbook.mayBeAnOldCopy(peer, view.atMs(), view.atMs())) {
                    check(
                            histories,
                            view.tables(),
                            reached,
                            card -> view.held().contains(logbook.undos.getOrDefault(card, "")),
                            text -> complain.accept("at " + view.atMs() + " ms, " + text));
                }
            });
        }
        Map<Long, ReportCard> shown =
                ReportCard.allIn(logbook.looks(peer).getLast().after());
        logbook.histories.forEach((file, history) -> {
            ReportCard last = shown.getOrDefault(file, ReportCard.NONE);
            if (logbook.ring.distance(Ring.index(author(file, logbook.ring)), peer) < Ring.REACH
                    && !last.equals(history.getLast())) {
                complain.accept("file %d ends as %s, and not as %s".formatted(file, last, history.getLast()));
            }
        });
    }

    /** It is as the last of these transactions left it, but that later ones may have passed an undo which is listed as held. */
    private static boolean fits(ReportCard now, List<ReportCard> history, Predicate<ReportCard> isOfHeldUndo) {
        ReportCard last = history.getLast();
        return now.equals(last)
                || (now.pupils().equals(last.pupils())
                        && now.marks().keySet().equals(last.marks().keySet())
                        && IntStream.range(0, ReportCard.SUBJECTS.size())
                                .allMatch(subject -> now.points()
                                                .get(subject)
                                                .equals(last.points().get(subject))
                                        || wasUndone(now.points().get(subject), subject, history, isOfHeldUndo)));
    }

    /** Whether a mark was last changed by a held undo of this value, and that is not the last transaction. */
    private static boolean wasUndone(
            Value value, int subject, List<ReportCard> history, Predicate<ReportCard> isOfHeldUndo) {
        List<ReportCard> cards =
                history.stream().filter(card -> !card.equals(ReportCard.NONE)).toList();
        List<Value> marks =
                cards.stream().map(card -> card.points().get(subject)).toList();
        int changed = marks.size() - 1;
        while (changed > 0 && marks.get(changed - 1).equals(marks.getLast())) {
            changed--;
        }
        return changed >= 2
                && changed < cards.size() - 1
                && isOfHeldUndo.test(cards.get(changed))
                && marks.get(changed - 1).equals(value);
    }

    private String author(long file, Ring ring) {
        return peers(ring).get((int) (file / Secretary.FILES));
    }

    private static void check(
            Map<Long, List<ReportCard>> histories,
            Tables tables,
            Map<Long, Integer> reached,
            Predicate<ReportCard> isOfHeldUndo,
            Consumer<String> complain) {
        Map<Long, ReportCard> shown = ReportCard.allIn(tables);
        histories.forEach((file, history) -> {
            int before = reached.getOrDefault(file, 0);
            ReportCard now = shown.getOrDefault(file, ReportCard.NONE);
            OptionalInt next = IntStream.range(before, history.size())
                    .filter(last -> fits(now, history.subList(0, last + 1), isOfHeldUndo))
                    .findFirst();
            if (next.isEmpty()) {
                complain.accept("file %d %s: %s after %s"
                        .formatted(
                                file, history.contains(now) ? "goes back" : "shows in part", now, history.get(before)));
            }
            reached.put(file, next.orElse(before));
        });
        Map<Value, Value> notes = new HashMap<>();
        for (List<Value> mark : tables.rows("mark").values()) {
            if (notes.put(mark.get(ReportCard.FILE), mark.get(ReportCard.NOTE)) instanceof Value other
                    && !other.equals(mark.get(ReportCard.NOTE))) {
                complain.accept("%s lacks the note %s of its pupil's other mark".formatted(mark, other));
            }
        }
    }
}
