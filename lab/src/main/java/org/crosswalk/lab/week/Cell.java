package org.crosswalk.lab.week;

import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Something that an edit sets, named alike at every campus.
 *
 * @param student the student's first number, or empty if it is about none
 * @param rest the rest of its natural key
 */
record Cell(Topic topic, String student, String rest) {
    enum Topic {
        GRADE,
        NAME,
        ENROLMENT,
        PROGRAMME,
        FACULTY,
        /** A new one only. */
        NUMBER,
        CREDITS;

        /** Credits stand in the exams of many students, and are left to the final check. */
        boolean isFollowed() {
            return this != CREDITS;
        }
    }

    /** A cell with a value that reads the same at every campus. For a grade that is its letter. */
    record Setting(Cell cell, String value) {}

    static final String ABSENT = "absent";
    static final String PRESENT = "present";

    /** What this edit sets at a campus of this family. */
    static Setting setBy(Edit edit, Family family) {
        Family.Words words = family.words();
        Map<String, Object> key = Objects.requireNonNull(edit.key() == null ? edit.row() : edit.key());
        Map<String, Object> values = edit.set() == null ? key : edit.set();
        String table = edit.table();
        if (table.equals(words.exam())) {
            Cell cell = new Cell(Topic.GRADE, student(key.get("student")), natural(key.get("course"), Rows::code));
            Object grade = values.get(words.grade());
            return new Setting(cell, grade == null ? ABSENT : family.scale().letter(grade.toString()));
        } else if (table.equals(words.enrolment())) {
            String student = student(key.get("student"));
            return new Setting(new Cell(Topic.ENROLMENT, student, String.valueOf(key.get("campus"))), PRESENT);
        } else if (table.equals(words.student())) {
            String student = student(key.getOrDefault(words.number(), key.get("id")));
            if (edit.set() != null && values.containsKey(words.number())) {
                return setting(Topic.NUMBER, student, "", values.get(words.number()));
            }
            return values.containsKey("name")
                    ? setting(Topic.NAME, student, "", values.get("name"))
                    : setting(Topic.FACULTY, student, "", values.get("faculty"));
        } else if (table.equals(words.course())) {
            String course = natural(key.getOrDefault(words.code(), key.get("id")), Rows::code);
            return setting(Topic.CREDITS, "", course, values.get("credits"));
        }
        return setting(Topic.PROGRAMME, "", String.valueOf(key.get("code")), values.get("title"));
    }

    private static Setting setting(Topic topic, String student, String rest, @Nullable Object value) {
        return new Setting(new Cell(topic, student, rest), String.valueOf(value));
    }

    private static String student(@Nullable Object key) {
        return Rows.firstNumber(natural(key, Rows::number));
    }

    private static String natural(@Nullable Object key, IntFunction<String> ofSurrogate) {
        return key instanceof Integer id ? ofSurrogate.apply(id) : String.valueOf(key);
    }

    /** The cell that edits set. Some campuses show a copy of a student's faculty on each exam, told apart by its course. */
    Cell original() {
        return topic == Topic.FACULTY ? new Cell(topic, student, "") : this;
    }

    @Override
    public String toString() {
        return topic + "(" + (student + " " + rest).strip() + ")";
    }
}
