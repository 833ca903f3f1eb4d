package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One campus with surrogate ids gives real ones to its visiting students or courses, by entering them under their
 * UNIQUE number or code. It counts the cells that this turns from placeholders into values.
 */
final class Numbering {
    private static final int EDITS_IN_A_TRANSACTION = 100;
    private static final int ONE_COLLIDES_IN = 10;

    final List<Transaction> transactions = new ArrayList<>();
    long cells;
    long collisions;

    private final Rows rows;
    private final RandomGenerator random;
    private final Reach here;

    Numbering(Rows rows, long wantedCells, RandomGenerator random) {
        this.rows = rows;
        this.random = random;
        here = Reach.only(rows.campus().index());
        if (rows.has(STUDENT_IDS)) {
            students(wantedCells);
        } else if (rows.has(COURSE_IDS)) {
            courses(wantedCells);
        }
    }

    private void students(long wantedCells) {
        for (Student student : rows.registers().visitors(rows.campus())) {
            int place = student.route.placeOf(rows.campus().index());
            boolean numbered = (student.numberedAt & (1 << place)) != 0;
            if (cells < wantedCells && !numbered && !student.moved && !student.grades.isEmpty()) {
                student.numberedAt |= 1 << place;
                student.restated = true;
                cells += 1 + student.route.size() + student.liveGrades().size();
                Transaction transaction = open();
                transaction.add(Kind.RESOLUTION, Edit.insert(rows.words().student(), rows.student(student)), here);
                if (creditsAreFixed(student) && random.nextInt(ONE_COLLIDES_IN) == 0) {
                    collide(student, place, transaction);
                }
            }
        }
    }

    /** Enters an exam under the real id that is already here under the placeholder, so the two rows must merge. */
    private void collide(Student student, int place, Transaction transaction) {
        Grade grade = Corrections.takeSettledGrade(student, random);
        if (grade != null) {
            grade.set(Corrections.scoreUnlike(student.route, place, random, grade.score()), place);
            grade.stays = true;
            Edit edit = Edit.insert(rows.words().exam(), rows.exam(student, grade));
            transaction.add(Kind.RESOLUTION, edit, student.route.reachFrom(place));
            collisions++;
        }
    }

    private void courses(long wantedCells) {
        Map<Integer, Integer> exams = new TreeMap<>();
        for (Student student : rows.registers().visitors(rows.campus())) {
            if (creditsAreFixed(student) && !student.moved) {
                student.liveGrades()
                        .forEach(grade ->
                                exams.merge(Registers.courseId(student.home(), grade.course()), 1, Integer::sum));
            }
        }
        exams.forEach((course, count) -> {
            if (cells < wantedCells
                    && !rows.registers().numberedCourses(rows.campus()).get(course)) {
                rows.registers().numberedCourses(rows.campus()).set(course);
                cells += 1 + count;
                open().add(Kind.RESOLUTION, Edit.insert(rows.words().course(), rows.course(course)), here);
            }
        });
    }

    /** The rows entered here restate the credits, which must not race with a change of them at home. */
    private static boolean creditsAreFixed(Student student) {
        return student.home().family().has(CREDITS_ON_EXAM);
    }

    private Transaction open() {
        if (transactions.isEmpty() || transactions.getLast().size() >= EDITS_IN_A_TRANSACTION) {
            transactions.add(new Transaction(rows.campus()));
        }
        return transactions.getLast();
    }
}
