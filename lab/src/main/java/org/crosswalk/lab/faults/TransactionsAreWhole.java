package org.crosswalk.lab.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;

/** Promise 2. In every view a sheet has all its grades, from the same entry, and its sitting where there should be one. */
record TransactionsAreWhole() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        logbook.forEachView(peer, view -> {
            Tables tables = view.tables();
            Map<Long, Integer> gradesByEntry = new HashMap<>();
            tables.rows("grade")
                    .values()
                    .forEach(row -> gradesByEntry.merge(Sheet.number(row, Sheet.ENTRY), 1, Integer::sum));
            for (List<Value> row : tables.rows("sheet").values()) {
                long entry = Sheet.number(row, Sheet.ENTRY);
                Integer grades = gradesByEntry.remove(entry);
                Logbook.Sent sent = logbook.sent.get(entry);
                if (sent != null && sent.entry().deed() instanceof Entry.Write(Sheet sheet)) {
                    int distance = logbook.ring.distance(sheet.home(), peer);
                    boolean seated = tables.rows("sitting").containsKey(Sheet.key(sheet.id()));
                    if (grades == null
                            || grades != sheet.size()
                            || seated != (distance == Ring.NEXT)
                            || (distance == 0 && Logbook.tally(tables) < entry)) {
                        complain.accept(
                                "at %d ms, %s shows in part, with %s grades".formatted(view.atMs(), sheet, grades));
                    }
                }
            }
            gradesByEntry.forEach((entry, _) -> complain.accept(
                    "at %d ms, entry %d shows grades without their sheet".formatted(view.atMs(), entry)));
        });
    }
}
