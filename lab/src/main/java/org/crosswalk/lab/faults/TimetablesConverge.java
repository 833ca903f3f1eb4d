package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Promises 3 to 5. In the end each course and section has its real id if there is one, and the flags follow the remarks. */
record TimetablesConverge() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        if (!logbook.ring.isTangled()) {
            return;
        }
        Tables tables = logbook.looks(peer).getLast().after();
        Ledger near = logbook.ledgerOf(logbook.ring.name(Ring.index(peer) - Ring.NEXT));
        Ledger far = logbook.ledgerOf(logbook.ring.name(Ring.index(peer) - Ring.FAR));
        Set<List<Value>> rosters = rosters(near);
        rosters.addAll(rosters(far));
        Set<List<Value>> shown = new HashSet<>();
        for (List<Value> row : TimetablesMatchTheirSheets.rosters(tables)) {
            shown.add(row.stream()
                    .map(value -> value.isReal() ? value : PeersConverge.UNKNOWN)
                    .toList());
        }
        Checker.compare("final seats and rosters", rosters, shown, complain);
        Checker.compare("final flags", flags(logbook, far), tables.rows("flag").keySet(), complain);
        Set<Timetable.Section> sections = new HashSet<>(near.sectionIds.keySet());
        near.sheets.values().forEach(sheet -> sections.add(sheet.section()));
        if (tables.rows("section").size() != sections.size()) {
            complain.accept("final sections: %s instead of %s"
                    .formatted(tables.rows("section").values(), sections));
        }
    }

    private static Set<List<Value>> rosters(Ledger ledger) {
        Set<List<Value>> rows = new HashSet<>();
        for (Sheet sheet : ledger.sheets.values()) {
            List<Value> row = new ArrayList<>(TimetablesMatchTheirSheets.place(sheet));
            row.add(id(ledger.courseIds.get(sheet.course())));
            row.add(id(ledger.sectionIds.get(sheet.section())));
            rows.add(row);
        }
        return rows;
    }

    private static Value id(@Nullable Long real) {
        return real == null ? PeersConverge.UNKNOWN : new Value.Int(real);
    }

    private static Set<List<Value>> flags(Logbook logbook, Ledger ledger) {
        Map<Long, Value> remarks = PeersConverge.latestRemarks(logbook);
        Set<List<Value>> flags = new HashSet<>();
        for (Sheet sheet : ledger.sheets.values()) {
            for (long grade : sheet.grades()) {
                if (Timetable.isFlagged(remarks.getOrDefault(grade, Value.NULL))) {
                    flags.add(Sheet.key(grade));
                }
            }
        }
        return flags;
    }
}
