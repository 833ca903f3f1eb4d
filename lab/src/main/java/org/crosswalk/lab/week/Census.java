package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;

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
    private final List<BitSet> visitingSections;

    Census(Registers registers) {
        Consortium consortium = registers.consortium;
        rowsAt = new long[consortium.size()];
        visitingCourses = consortium.campuses().stream().map(_ -> new BitSet()).toList();
        visitingSections = consortium.campuses().stream().map(_ -> new BitSet()).toList();
        enteredRows = Registers.PROGRAMMES;
        for (Campus campus : consortium.campuses()) {
            visitingCourses(campus).or(registers.numberedCourses(campus));
            int taught = Registers.COURSES * (campus.family().has(SECTIONS) ? 1 + Registers.TERMS : 1);
            int own = taught
                    + visitingCourses(campus).cardinality()
                    + (campus.family().has(SCALE_TABLE) ? Scale.BANDS : 0);
            enteredRows += campus.isCopy() ? own - taught : own;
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
            Campus host = route.at(place);
            count(host, rows);
            if (host.owner() != student.home().index()) {
                grades.forEach(grade -> countParents(host, student, grade));
            }
        }
        grades.forEach(grade -> gradesByCourse[grade.course()]++);
        gradesByRegistries[route.size()] += grades.size();
        gradesByHops[route.reachFrom(Route.HOME).longestPathHops()] += grades.size();
        gradesOnRings += route.cyclic() ? grades.size() : 0;
    }

    private void countParents(Campus host, Student student, Grade grade) {
        countOnce(host, visitingCourses(host), Registers.courseId(student.home(), grade.course()));
        if (host.family().has(SECTIONS)) {
            countOnce(host, visitingSections(host), Registers.sectionId(student, grade));
        }
    }

    private void countOnce(Campus host, BitSet known, int id) {
        count(host, known.get(id) ? 0 : 1);
        known.set(id);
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

    BitSet visitingSections(Campus campus) {
        return visitingSections.get(campus.index());
    }
}
