package org.crosswalk.lab.rights;

import static org.crosswalk.lab.rights.Sheets.EXAM;
import static org.crosswalk.lab.rights.Sheets.STUDENT;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/** Somebody who edits: a peer's owner, who has no rights listed, a person at north, or a laptop of north's. */
record Holder(String name, String peer, List<Leave> rights) {
    /** One right. Its condition is that a column has a text, and an exam's faculty is its student's. */
    record Leave(boolean writes, String table, List<String> columns, String tested, String text) {
        static Leave write(String table, String... columns) {
            return new Leave(true, table, columns.length == 0 ? Sheets.columnsOf(table) : List.of(columns), "", "");
        }

        static Leave read(String table, String... columns) {
            return new Leave(false, table, write(table, columns).columns, "", "");
        }

        Leave where(String column, String value) {
            return new Leave(writes, table, columns, column, value);
        }

        boolean isMetBy(Sheets sheets, Sheets.Name row) {
            return row.table().equals(table)
                    && (tested.isEmpty()
                            || (tested.equals("faculty") ? sheets.isOfLaw(row) : sheets.has(row, tested, text)));
        }

        String words() {
            return "%s %s(%s)".formatted(writes ? "write" : "read", table, String.join(", ", columns))
                    + (tested.isEmpty() ? "" : " where %s = '%s'".formatted(tested, text));
        }
    }

    private static final Leave LAW = Leave.write(STUDENT).where("faculty", "Law");
    private static final Leave NAMES = Leave.read(STUDENT, "name");
    private static final Leave NEW_EXAMS = Leave.write(EXAM, "student", "course", "grade");

    static final Holder OFFICE = new Holder("office", "office", List.of());
    static final Holder NORTH = new Holder("north", "north", List.of());
    static final Holder PAD = new Holder("pad", "pad", List.of(NEW_EXAMS.where("state", "draft"), NAMES));
    /** It is told when an exam becomes final. */
    static final Holder BOOK =
            new Holder("book", "book", List.of(NEW_EXAMS.where("state", "draft"), Leave.read(EXAM), NAMES));
    /** It is made with a filter alone. */
    static final Holder TAB =
            new Holder("tab", "tab", List.of(LAW, Leave.write(EXAM).where("faculty", "Law")));

    static final List<Holder> PEOPLE = List.of(
            new Holder("ada", "north", List.of(Leave.write(EXAM, "grade").where("course", "C1"), NAMES)),
            new Holder("bo", "north", List.of(LAW, Leave.write(EXAM).where("state", "draft"))),
            new Holder("cy", "north", List.of(NEW_EXAMS.where("course", "C1"))));

    boolean isLaptop() {
        return !rights.isEmpty() && name.equals(peer);
    }

    boolean isPerson() {
        return !name.equals(peer);
    }

    List<String> words() {
        return rights.stream().map(Leave::words).toList();
    }

    boolean mayWrite(Sheets sheets, Sheets.Name row, Collection<String> columns) {
        List<String> hers = rights.stream()
                .filter(right -> right.writes && right.isMetBy(sheets, row))
                .flatMap(right -> right.columns.stream())
                .toList();
        return !hers.isEmpty() && hers.containsAll(columns);
    }

    Stream<Value> readable(Sheets sheets) {
        return sheets.rows().keySet().stream()
                .flatMap(row -> rights.stream()
                        .filter(right -> right.isMetBy(sheets, row))
                        .flatMap(right -> sheets.cells(row, right.columns)));
    }

    /** Those that she may write in at least some rows. */
    List<String> usualColumns(String table) {
        return Sheets.columnsOf(table).stream()
                .filter(column -> rights.isEmpty()
                        || rights.stream()
                                .anyMatch(right ->
                                        right.writes && right.table.equals(table) && right.columns.contains(column)))
                .toList();
    }
}
