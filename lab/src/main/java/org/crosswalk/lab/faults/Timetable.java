package org.crosswalk.lab.faults;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * What a tangled {@link Ring} adds to the pattern of campus 0:
 *
 * <ul>
 *   <li>At 1 a sheet gets a seat in a section of its course. Both have invented ids, and 0 gives and withdraws real ones.
 *   <li>1 joins the three into a roster for 3, and a sheet that changes its course changes a column of that join.
 *   <li>Each sheet has a room, whose key is renamed and soon used again. Rooms go 0 → 1 → 3.
 *   <li>1 flags to 3 the grades with an odd remark, so the cell that four campuses contest is tested.
 * </ul>
 */
final class Timetable {
    static final int TERMS = 2;

    /** The columns of the roster after those that it shares with a sheet. */
    static final int CODE = 3;

    static final int TERM = 4;
    static final int COURSE_ID = 5;
    static final int SECTION_ID = 6;

    static final String SCHEMA = """
        CREATE TABLE timetable (id INTEGER PRIMARY KEY, code TEXT NOT NULL, term INTEGER NOT NULL, UNIQUE (code, term));
        CREATE TABLE section (id INTEGER PRIMARY KEY, course INTEGER NOT NULL REFERENCES course (id),
            term INTEGER NOT NULL, UNIQUE (course, term));
        CREATE TABLE seat (sheet INTEGER PRIMARY KEY REFERENCES sheet (id), entry INTEGER NOT NULL,
            section INTEGER NOT NULL REFERENCES section (id));
        CREATE TABLE roster (sheet INTEGER PRIMARY KEY REFERENCES sheet (id), home INTEGER NOT NULL, entry INTEGER NOT NULL,
            code TEXT NOT NULL, term INTEGER NOT NULL, course INTEGER NOT NULL, section INTEGER NOT NULL);
        CREATE TABLE room (id INTEGER PRIMARY KEY, home INTEGER NOT NULL, entry INTEGER NOT NULL, sheet INTEGER NOT NULL);
        CREATE TABLE flag (grade INTEGER PRIMARY KEY);
        """;

    /** With the home's number, and the names of campuses 0, 1 and 3. */
    private static final String MAPPINGS = """
        mapping seats_%1$d: %2$s.sheet(id: i, home: %1$d, entry: e, course: k) -> %3$s.course(id: c, code: k),
            %3$s.section(id: s, course: c, term: i / 1000 %% 2), %3$s.seat(sheet: i, entry: e, section: s).
        mapping sections_%1$d: %2$s.timetable(id: s, code: k, term: t) -> %3$s.course(id: c, code: k),
            %3$s.section(id: s, course: c, term: t).
        mapping roster_%1$d: %3$s.seat(sheet: i, entry: e, section: s), %3$s.section(id: s, course: c, term: t),
            %3$s.course(id: c, code: k) -> %4$s.roster(sheet: i, home: %1$d, entry: e, code: k, term: t, course: c, section: s).
        mapping rooms_%1$d: %2$s.room(id: i, home: %1$d, entry: e, sheet: s) -> %3$s.room(id: i, home: %1$d, entry: e, sheet: s).
        mapping far_rooms_%1$d: %3$s.room(id: i, home: %1$d, entry: e, sheet: s) -> %4$s.room(id: i, home: %1$d, entry: e, sheet: s).
        mapping flags_%1$d: %3$s.grade(id: i, home: %1$d, remark: r), r / 1000 %% 2 = 1 -> %4$s.flag(grade: i).
        """;

    record Section(String course, long term) {}

    private Timetable() {}

    static String mappings(Ring ring, int home) {
        return MAPPINGS.formatted(home, ring.name(home), ring.name(home + Ring.NEXT), ring.name(home + Ring.FAR));
    }

    static boolean isFlagged(Value remark) {
        return remark instanceof Value.Int(long entry) && entry / Ring.MOST_CAMPUSES % 2 == 1;
    }

    /** Those of an entry's edits that the plain ring lacks. */
    static List<Edit> edits(Entry entry, Peer peer) {
        return switch (entry.deed()) {
            case Entry.Write(Sheet sheet)
            when sheet.booking() instanceof Sheet.Booking booking -> book(sheet, booking, peer);
            case Entry.Remove(Sheet sheet)
            when sheet.booking() instanceof Sheet.Booking booking ->
                List.of(new Edit.Delete(Entry.table(peer, "room"), Sheet.key(booking.room())));
            case Entry.Schedule(Section(String course, long term)) ->
                List.of(new Edit.Insert(
                        Entry.table(peer, "timetable"),
                        Entry.cells(
                                List.of(new Value.Int(entry.number()), new Value.Text(course), new Value.Int(term)))));
            case Entry.Cancel cancel ->
                List.of(new Edit.Delete(Entry.table(peer, "timetable"), Sheet.key(cancel.id())));
            default -> List.of();
        };
    }

    private static List<Edit> book(Sheet sheet, Sheet.Booking booking, Peer peer) {
        Table rooms = Entry.table(peer, "room");
        if (sheet.id() == sheet.entry()) {
            return List.of(new Edit.Insert(rooms, Entry.cells(sheet.roomRow(booking.room()))));
        }
        Value self = new Value.Int(sheet.entry());
        List<Value> former = Sheet.key(booking.formerRoom());
        if (booking.room() == booking.formerRoom()) {
            return List.of(new Edit.Update(rooms, former, Map.of(Sheet.ENTRY, self)));
        }
        return List.of(
                new Edit.Update(rooms, former, Map.of(Sheet.ID, new Value.Int(booking.room()), Sheet.ENTRY, self)),
                new Edit.Update(
                        Entry.table(peer, "sheet"),
                        Sheet.key(sheet.id()),
                        Map.of(Sheet.COURSE, new Value.Text(sheet.course()))));
    }
}
