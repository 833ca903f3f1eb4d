package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Counts the rows that the model implies, one student at a time. */
final class Census {
    final long[] rowsAt;
    final long[] gradesByRegistries = new long[Route.LONGEST + 1];
    final long[] gradesByHops = new long[Route.LONGEST];
    final long[] gradesByCourse = new long[Registers.COURSES];
    long gradesOnRings;
    long visibleRows;
    long enteredRows;

    private final List<BitSet> visitingCourses;

    Census(Registers registers) {
        Consortium consortium = registers.consortium;
        rowsAt = new long[consortium.size()];
        visitingCourses = consortium.campuses().stream().map(_ -> new BitSet()).toList();
        enteredRows = Registers.PROGRAMMES;
        for (Campus campus : consortium.campuses()) {
            visitingCourses(campus).or(registers.numberedCourses(campus));
            int own = Registers.COURSES
                    + visitingCourses(campus).cardinality()
                    + (campus.family().has(SCALE_TABLE) ? Scale.BANDS : 0);
            enteredRows += own;
            count(campus, own + Registers.PROGRAMMES);
        }
    }

    static Census of(Registers registers) {
        Census census = new Census(registers);
        registers.students().forEach(census::add);
        return census;
    }

    void add(Student student) {
        Route route = student.route;
        List<Grade> grades = student.liveGrades();
        int rows = 1 + route.size() + grades.size();
        enteredRows += rows;
        count(student.home(), rows);
        for (int place = 1; place < route.size(); place++) {
            count(route.at(place), rows);
            BitSet known = visitingCourses.get(route.at(place).index());
            for (Grade grade : grades) {
                int course = Registers.courseId(student.home(), grade.course());
                count(route.at(place), known.get(course) ? 0 : 1);
                known.set(course);
            }
        }
        grades.forEach(grade -> gradesByCourse[grade.course()]++);
        gradesByRegistries[route.size()] += grades.size();
        gradesByHops[route.reachFrom(Route.HOME).longestPathHops()] += grades.size();
        gradesOnRings += route.cyclic() ? grades.size() : 0;
    }

    private void count(Campus campus, int rows) {
        rowsAt[campus.index()] += rows;
        visibleRows += rows;
    }

    long grades() {
        return Arrays.stream(gradesByRegistries).sum();
    }

    /** The ids of other campuses' courses that have come here with a grade. */
    BitSet visitingCourses(Campus campus) {
        return visitingCourses.get(campus.index());
    }
}
