package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * In the surrogate week, a campus or its laptop gives real ids to a visitor's exam and to the rows above it, and undoes
 * some of that later. No row gets an id twice in one run, so these edits need not wait for one another.
 */
final class RealIds {
    private enum Level {
        STUDENT,
        COURSE,
        SECTION,
        EXAM
    }

    private record Row(int campus, Level level, Object which) {}

    private final Registers registers;
    private final RandomGenerator random;
    private final Set<Row> touched = new HashSet<>();
    private final Queue<Giving> toWithdraw = new ArrayDeque<>();

    RealIds(Registers registers, RandomGenerator random) {
        this.registers = registers;
        this.random = random;
    }

    /** Gives nothing if the student drawn does not suit. */
    List<Transaction> give(Campus campus, int second) {
        Rows rows = new Rows(registers, campus);
        Student student = Clerk.any(registers.visitors(campus), random);
        if (student == null || rows.ids().isHomeOf(student)) {
            return List.of();
        }
        Grade grade = Clerk.any(student.grades, random);
        if (student.moved || grade == null || grade.restsUntil != Grade.NEVER) {
            return List.of();
        }
        Giving giving = new Giving(rows, student, grade, second);
        if (giving.levels.isEmpty()) {
            return List.of();
        }
        grade.stays = true;
        if (giving.levels.contains(Level.EXAM)) {
            // A correction at the campus or on its laptop could not tell which id the exam has there just now.
            grade.restsUntil = second;
        }
        giving.write();
        toWithdraw.add(giving);
        return List.of(giving.transaction);
    }

    /** Undoes the oldest of this run, if it has had the time to show. */
    List<Transaction> withdraw(int second, BitSet closed) {
        Giving oldest = toWithdraw.peek();
        if (oldest == null || oldest.second + Clerk.REST_SECONDS > second) {
            return List.of();
        }
        toWithdraw.remove();
        if (closed.get(oldest.transaction.origin.index())) {
            return List.of();
        }
        oldest.levels.forEach(oldest::flip);
        Transaction undo = new Transaction(oldest.transaction.origin);
        undo.undone = oldest.transaction;
        undo.add(Kind.WITHDRAWAL, Edit.undo(oldest.transaction), oldest.reach);
        return List.of(undo);
    }

    /** One transaction's ids, for some of the four rows that make up a grade. */
    private final class Giving {
        private final Rows rows;
        private final Student student;
        private final Grade grade;
        private final int second;
        private final int courseId;
        private final int sectionId;
        private final Reach reach;
        private final Transaction transaction;
        private final List<Level> levels;

        Giving(Rows rows, Student student, Grade grade, int second) {
            this.rows = rows;
            this.student = student;
            this.grade = grade;
            this.second = second;
            courseId = Registers.courseId(student.home(), grade.course());
            sectionId = Registers.sectionId(student, grade);
            reach = student.route.reachAmongCopies(rows.campus());
            transaction = new Transaction(rows.campus());
            levels = Stream.of(Level.values())
                    .filter(level -> random.nextBoolean() && id(level).equals(Rows.PLACEHOLDER))
                    .filter(level -> touched.add(row(level)))
                    .toList();
        }

        /**
         * An id is filled in, or a course and its section are entered anew and must merge with those that are there. That
         * restates the course's credits, which must not race with a change of them at home.
         */
        void write() {
            levels.forEach(this::flip);
            boolean enters = levels.contains(Level.COURSE)
                    && (rows.has(CREDITS_ON_EXAM) || student.home().family().has(CREDITS_ON_EXAM))
                    && random.nextBoolean();
            Family family = rows.campus().family();
            Family.Words words = family.words();
            for (Level level : levels) {
                Edit edit = switch (level) {
                    case STUDENT -> fill(words.student(), Lookup.student(family, student), level);
                    case COURSE ->
                        enters
                                ? Edit.insert(words.course(), rows.course(courseId))
                                : fill(words.course(), Lookup.course(family, courseId), level);
                    case SECTION ->
                        enters
                                ? Edit.insert(Schema.SECTION, rows.section(sectionId))
                                : fill(Schema.SECTION, Lookup.section(family, sectionId), level);
                    case EXAM -> fill(words.exam(), Lookup.exam(family, student, grade), level);
                };
                transaction.add(Kind.RESOLUTION, edit, reach);
            }
        }

        private Edit fill(String table, Lookup placeholder, Level level) {
            return Edit.update(table, Map.of("id", placeholder), "id", id(level));
        }

        private Object id(Level level) {
            return switch (level) {
                case STUDENT -> rows.ids().student(student);
                case COURSE -> rows.ids().course(courseId);
                case SECTION -> rows.ids().section(sectionId);
                case EXAM -> rows.ids().exam(student, grade);
            };
        }

        private Row row(Level level) {
            Object which = switch (level) {
                case STUDENT -> student;
                case COURSE -> courseId;
                case SECTION -> sectionId;
                case EXAM -> grade;
            };
            return new Row(rows.campus().owner(), level, which);
        }

        /** Changes the model: a placeholder becomes a real id, or the reverse. */
        private void flip(Level level) {
            Ids ids = rows.ids();
            switch (level) {
                case STUDENT -> student.numberedAt ^= ids.bit(student);
                case COURSE -> registers.numberedCourses(ids.owner()).flip(courseId);
                case SECTION -> registers.numberedSections(ids.owner()).flip(sectionId);
                case EXAM -> grade.numberedAt = (byte) (grade.numberedAt ^ ids.bit(student));
            }
        }
    }
}
