package org.crosswalk.lab.faults;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

    private String author(long file, Ring ring) {
        return peers(ring).get((int) (file / Secretary.FILES));
    }

    private static void check(
            Map<Long, List<ReportCard>> histories,
            Tables tables,
            Map<Long, Integer> reached,
            Consumer<String> complain) {
        Map<Long, ReportCard> shown = ReportCard.allIn(tables);
        histories.forEach((file, history) -> {
            int before = reached.getOrDefault(file, 0);
            ReportCard now = shown.getOrDefault(file, ReportCard.NONE);
            int further = history.subList(before, history.size()).indexOf(now);
            if (further < 0) {
                complain.accept("file %d %s: %s after %s"
                        .formatted(
                                file, history.contains(now) ? "goes back" : "shows in part", now, history.get(before)));
            }
            reached.put(file, before + Math.max(0, further));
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
