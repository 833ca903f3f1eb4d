package org.crosswalk.lab.faults;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/**
 * Promise 4. Each grade is exactly as a clerk had sent it, never its rounded echo, and shows only where mappings lead. A
 * sheet goes only when its origin removes it, and does not come back.
 */
record RowsHaveSupport() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        logbook.forEachView(
                peer,
                view -> view.tables().rows("grade").values().stream()
                        .filter(row -> !wasSent(logbook, peer, row, view.atMs()))
                        .forEach(row -> complain.accept(
                                "at " + view.atMs() + " ms, nothing supports " + Constraints.text(row))));
        Map<Long, Long> removalTimes = logbook.removalTimes();
        for (Logbook.Stream stream : logbook.streams(peer)) {
            Set<Long> gone = new HashSet<>();
            for (Logbook.Event event : stream.events()) {
                for (Step.Change change : event.step().changes()) {
                    if (change.table().name().equals("sheet")) {
                        long id = Sheet.number(change.key(), Sheet.ID);
                        boolean removed = change.row() == null;
                        if (removed
                                ? event.atMs() < removalTimes.getOrDefault(id, Long.MAX_VALUE)
                                : gone.contains(id)) {
                            complain.accept("at %d ms, sheet %d %s"
                                    .formatted(event.atMs(), id, removed ? "vanishes" : "is back"));
                        }
                        if (removed) {
                            gone.add(id);
                        }
                    }
                }
            }
        }
    }

    private static boolean wasSent(Logbook logbook, String peer, List<Value> row, long atMs) {
        long grade = Sheet.number(row, Sheet.ID);
        Logbook.Sent write = logbook.sent.get(Sheet.number(row, Sheet.ENTRY));
        if (row.get(Sheet.REMARK) instanceof Value.Int(long entry)) {
            Logbook.Sent remark = logbook.sent.get(entry);
            if (remark == null || !remark.entry().deed().equals(new Entry.Remark(grade))) {
                return false;
            }
        }
        return write != null
                && write.atMs() <= atMs
                && write.entry().deed() instanceof Entry.Write(Sheet sheet)
                && logbook.ring.distance(sheet.home(), peer) < Ring.REACH
                && row.equals(sheet.gradeRow(grade, row.get(Sheet.REMARK)));
    }
}
