package org.crosswalk.lab.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/** Promise 5. While a campus and the next are unharmed, its sheets show there in time, whatever befalls the others. */
record ConnectedPeersGoOn(long withinMs) implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        String origin = logbook.ring.name(Ring.index(peer) - Ring.NEXT);
        Map<Long, NavigableMap<Long, Long>> shownAt = firstShown(logbook, peer);
        Map<Long, Long> removalTimes = logbook.removalTimes();
        for (Logbook.Ack ack : logbook.acksOf(origin)) {
            long dueMs = ack.atMs() + withinMs;
            // A sheet that is removed in time need never show.
            if (ack.entry().deed() instanceof Entry.Write(Sheet sheet)
                    && removalTimes.getOrDefault(sheet.id(), Long.MAX_VALUE) > dueMs
                    && logbook.faultsAndLags()
                            .noneMatch(fault -> fault.overlaps(ack.atMs(), dueMs)
                                    && (fault.touched().contains(origin)
                                            || fault.touched().contains(peer)))) {
                var shown = shownAt.getOrDefault(sheet.id(), new TreeMap<>()).ceilingEntry(sheet.entry());
                if (shown == null || shown.getValue() > dueMs) {
                    complain.accept(ack + " showed " + (shown == null ? "never" : "only at " + shown.getValue() + " ms")
                            + ", and was held: " + reasons(logbook, peer, ack));
                }
            }
        }
    }

    private static List<String> reasons(Logbook logbook, String peer, Logbook.Ack ack) {
        return logbook.looks(peer).stream()
                .flatMap(look -> look.held().stream())
                .filter(hold -> hold.transaction().equals(ack.transaction()))
                .map(Hold::message)
                .distinct()
                .toList();
    }

    /** For each sheet, when each of its entries was first seen. */
    private static Map<Long, NavigableMap<Long, Long>> firstShown(Logbook logbook, String peer) {
        Map<Long, NavigableMap<Long, Long>> shownAt = new HashMap<>();
        for (Logbook.Look look : logbook.looks(peer)) {
            look.after().rows("sheet").values().forEach(row -> note(shownAt, row, look.endedMs()));
        }
        for (Logbook.Stream stream : logbook.streams(peer)) {
            for (Logbook.Event event : stream.events()) {
                for (Step.Change change : event.step().changes()) {
                    List<Value> row = change.row();
                    if (row != null && change.table().name().equals("sheet")) {
                        note(shownAt, row, event.atMs());
                    }
                }
            }
        }
        return shownAt;
    }

    private static void note(Map<Long, NavigableMap<Long, Long>> shownAt, List<Value> row, long atMs) {
        shownAt.computeIfAbsent(Sheet.number(row, Sheet.ID), _ -> new TreeMap<>())
                .merge(Sheet.number(row, Sheet.ENTRY), atMs, Math::min);
    }
}
