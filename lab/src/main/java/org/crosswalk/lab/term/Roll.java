package org.crosswalk.lab.term;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The model: who has entered which student, exam and value. A student is wherever a path of her enrolments leads. */
final class Roll {
    static final class Student {
        final Sent made;
        /** Visits that never end. Other peers enter exams only there, so nothing may be held. */
        final Set<String> lasting;

        final Set<String> enrolled;
        final Set<String> everEnrolled;
        /** Only her own peer enters exams for such a one. */
        final boolean mayBeExpelled;

        boolean isGone;

        Student(Sent made, Set<String> lasting, boolean mayBeExpelled) {
            this.made = made;
            this.lasting = lasting;
            this.mayBeExpelled = mayBeExpelled;
            enrolled = new TreeSet<>(lasting);
            everEnrolled = new TreeSet<>(lasting);
        }

        String home() {
            return Registries.campusOf(made.peer);
        }
    }

    static final class Exam {
        final Sent made;
        final long student;
        final String code;
        boolean isGone;
        /** In a script: its student, its course, and how many exams she has had in that before. */
        final String word;

        boolean isResat;

        Exam(Sent made, long student, String code, long earlier) {
            word = student + "/" + code + (earlier == 0 ? "" : "/" + earlier);
            this.made = made;
            this.student = student;
            this.code = code;
        }
    }

    record Entry(Cell cell, Sent sent) {}

    final Map<Long, Student> students = new TreeMap<>();
    final Map<Long, Exam> exams = new TreeMap<>();
    final Map<Long, Entry> values = new HashMap<>();
    /** Those that campuses have given to their visitors. */
    final Map<View.Visit, Long> ids = new HashMap<>();

    final List<Sent> sent = new ArrayList<>();
    private long serial = 100;

    /** A script's line gets the same values whichever lines before it are dropped, since hashes of values break ties. */
    void skipTo(long first) {
        serial = Math.max(serial, first);
    }

    long next() {
        return serial++;
    }

    /** A value that nobody has entered before. */
    long enter(Cell cell, Sent by) {
        long value = next();
        values.put(value, new Entry(cell, by));
        by.writes.put(cell, value);
        by.students.add(studentOf(cell));
        return value;
    }

    Student student(long born) {
        return Objects.requireNonNull(students.get(born));
    }

    Exam exam(long seat) {
        return Objects.requireNonNull(exams.get(seat));
    }

    long studentOf(Cell cell) {
        return cell.topic() == Cell.Topic.GRADE ? exam(cell.row()).student : cell.row();
    }

    /** Whether the cell's row must stay at this peer once it has come. */
    boolean lasts(String peer, Cell cell) {
        Student student = student(studentOf(cell));
        return student.lasting.contains(Registries.campusOf(peer))
                && !student.isGone
                && (cell.topic() != Cell.Topic.GRADE || !exam(cell.row()).isGone);
    }
}
