package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Changes the credits of a large course: one row at home, and each of its exams where credits are kept on exams. */
final class FanOuts {
    private static final int COURSES_IN_TURN = 6;

    /** Deletes shrink a course during the run, so it has to start somewhat larger than asked. */
    private static final double MARGIN = 1.05;

    private record Course(Campus home, int index, int examRows) {}

    final IntSummaryStatistics derivedRows = new IntSummaryStatistics();
    final IntSummaryStatistics hops = new IntSummaryStatistics();

    private final Registers registers;
    private final List<Course> courses;

    /** Takes the smallest courses that are large enough, or else the largest there is. */
    FanOuts(Registers registers, int wantedRows) {
        this.registers = registers;
        List<Course> all = new ArrayList<>();
        for (Campus home : registers.consortium.campuses()) {
            if (!home.family().has(CREDITS_ON_EXAM)) {
                int[] rows = new int[Registers.COURSES];
                for (Student student : registers.own(home)) {
                    int copies = examCopies(student.route);
                    student.liveGrades().forEach(grade -> rows[grade.course()] += copies);
                }
                for (int index = 0; index < rows.length; index++) {
                    all.add(new Course(home, index, rows[index]));
                }
            }
        }
        all.sort(Comparator.comparingInt(Course::examRows));
        List<Course> large = all.stream()
                .filter(course -> course.examRows() >= wantedRows * MARGIN)
                .limit(COURSES_IN_TURN)
                .toList();
        courses = large.isEmpty() ? List.of(all.getLast()) : large;
    }

    private static int examCopies(Route route) {
        int copies = 0;
        for (int place = 1; place < route.size(); place++) {
            copies += route.at(place).family().has(CREDITS_ON_EXAM) ? 1 : 0;
        }
        return copies;
    }

    List<Transaction> next(BitSet closed) {
        List<Course> open = courses.stream()
                .filter(course -> !closed.get(course.home().index()))
                .toList();
        if (open.isEmpty()) {
            return List.of();
        }
        Course course = open.get((int) (derivedRows.getCount() % open.size()));
        Transaction transaction = new Transaction(course.home());
        Set<Reach> reaches = new LinkedHashSet<>();
        int changed = 0;
        for (Student student : registers.own(course.home())) {
            Grade grade = student.grade(course.index());
            if (grade != null && !grade.deleted && !grade.onItsWay) {
                transaction.students.add(student);
                reaches.add(student.route.reachFrom(Route.HOME));
                changed += examCopies(student.route);
            }
        }
        int id = Registers.courseId(course.home(), course.index());
        registers.creditChanges[id]++;
        Rows rows = new Rows(registers, course.home());
        Reach reach = Reach.union(reaches);
        Edit edit = Edit.update(rows.words().course(), rows.courseKey(id), "credits", rows.credits(id));
        transaction.add(Kind.FAN_OUT, edit, reach);
        derivedRows.accept(changed);
        hops.accept(reach.longestPathHops());
        return List.of(transaction);
    }
}
