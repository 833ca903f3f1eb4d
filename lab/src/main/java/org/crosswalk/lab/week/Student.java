package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the model knows of one student. {@link Rows} turns it into each registry's shape. */
final class Student {
    final int id;
    final List<Grade> grades = new ArrayList<>();
    Route route;
    int nameChanges;
    int facultyChanges;
    int numberChanges;

    /** One bit for each place at which the registry has replaced the student's placeholder by an id of its own. */
    int numberedAt;

    /** The route or the number is newer than this run's start, so the registries may not have the student under it yet. */
    boolean moved;

    List<NewVisit> newVisits = List.of();

    /** A second campus restates the name and faculty during this run, so home leaves them alone. */
    boolean restated;

    Student(int id, Route route) {
        this.id = id;
        this.route = route;
    }

    Campus home() {
        return route.at(Route.HOME);
    }

    /** The grade in this course, even a deleted one. */
    @Nullable
    Grade grade(int course) {
        for (Grade grade : grades) {
            if (grade.course() == course) {
                return grade;
            }
        }
        return null;
    }

    List<Grade> liveGrades() {
        return grades.stream().filter(grade -> !grade.deleted).toList();
    }
}
