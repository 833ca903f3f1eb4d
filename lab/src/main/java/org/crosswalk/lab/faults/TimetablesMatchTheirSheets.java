package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;

/**
 * Promises 2 and 3. In every view the seats, rosters and rooms are just those of the sheets that show, although they come by
 * other mappings. All rows of one course or section have one id, so a real id comes and goes in one step.
 */
record TimetablesMatchTheirSheets() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        if (logbook.ring.isTangled()) {
            logbook.forEachView(
                    peer,
                    view -> check(
                            logbook, view.tables(), text -> complain.accept("at " + view.atMs() + " ms, " + text)));
        }
    }

    private static void check(Logbook logbook, Tables tables, Consumer<String> complain) {
        Set<List<Value>> places = new HashSet<>();
        Set<List<Value>> rooms = new HashSet<>();
        for (List<Value> row : tables.rows("sheet").values()) {
            Logbook.Sent sent = logbook.sent.get(Sheet.number(row, Sheet.ENTRY));
            if (sent == null
                    || !(sent.entry().deed() instanceof Entry.Write(Sheet sheet))
                    || !(sheet.booking() instanceof Sheet.Booking booking)
                    || !sheet.row().equals(row)) {
                complain.accept("nobody sent the sheet " + row);
                continue;
            }
            int distance = logbook.ring.distance(sheet.home(), tables.peer().name());
            if (distance == Ring.NEXT || distance == Ring.FAR) {
                places.add(place(sheet));
            }
            if (distance != Ring.STRICT) {
                rooms.add(sheet.roomRow(booking.room()));
            }
        }
        List<List<Value>> rosters = rosters(tables);
        Set<List<Value>> shown = new HashSet<>();
        rosters.forEach(row -> shown.add(row.subList(0, Timetable.COURSE_ID)));
        Checker.compare("seats and rosters", places, shown, complain);
        Checker.compare("rooms", rooms, new HashSet<>(tables.rows("room").values()), complain);
        requireOneIdEach(rosters, complain);
    }

    /** A sheet's row of the roster, without the ids. */
    static List<Value> place(Sheet sheet) {
        List<Value> row = new ArrayList<>(sheet.row());
        row.add(new Value.Int(sheet.section().term()));
        return row;
    }

    /** The roster, and the seats in the same form. A seat without a parent is left to the schema's rules. */
    static List<List<Value>> rosters(Tables tables) {
        List<List<Value>> rows = new ArrayList<>(tables.rows("roster").values());
        for (List<Value> seat : tables.rows("seat").values()) {
            List<Value> section = tables.rows("section").get(List.of(seat.getLast()));
            List<Value> course = section == null ? null : tables.rows("course").get(List.of(section.get(1)));
            if (section != null && course != null) {
                Value home = new Value.Int(Entry.origin(Sheet.number(seat, Sheet.ID)));
                rows.add(List.of(
                        seat.getFirst(),
                        home,
                        seat.get(1),
                        course.getLast(),
                        section.getLast(),
                        course.getFirst(),
                        section.getFirst()));
            }
        }
        return rows;
    }

    private static void requireOneIdEach(List<List<Value>> rosters, Consumer<String> complain) {
        Map<List<Value>, Value> ids = new HashMap<>();
        for (List<Value> row : rosters) {
            List<Value> course = List.of(row.get(Sheet.HOME), row.get(Timetable.CODE));
            List<Value> section = List.of(row.get(Sheet.HOME), row.get(Timetable.CODE), row.get(Timetable.TERM));
            Map.of(course, row.get(Timetable.COURSE_ID), section, row.get(Timetable.SECTION_ID))
                    .forEach((name, id) -> {
                        Value first = ids.computeIfAbsent(name, _ -> id);
                        if (!first.equals(id)) {
                            complain.accept("%s has both the ids %s and %s".formatted(name, first, id));
                        }
                    });
        }
    }
}
