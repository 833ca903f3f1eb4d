package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.Sources;

/** An examiner's laptop, as {@code crosswalk laptop --where} makes it for two of a campus's courses. */
record Examiner(Campus campus, int index) {
    /** As many as the catalogue of a campus has pairs of courses. */
    static final int MOST_OF_A_CAMPUS = Registers.COURSES / 2;

    String name() {
        return campus.name() + "_examiner" + index;
    }

    /** The first examiners have the most popular. */
    List<Integer> courses() {
        return List.of(2 * index, 2 * index + 1);
    }

    List<String> codes() {
        return courses().stream()
                .map(course -> Rows.code(Registers.courseId(campus, course)))
                .toList();
    }

    Map<String, String> files(Sources network, int port) {
        String home = "peers/" + campus.name() + "/";
        Sources alone = new Sources(network.files().subMap(home, home + Character.MAX_VALUE));
        Family.Words words = campus.family().words();
        Map<String, String> filter = new HashMap<>();
        if (campus.family().has(Family.Trait.SCALE_TABLE)) {
            filter.put(Schema.SCALE, "TRUE");
        }
        filter.put(words.course(), words.code() + " IN ('" + String.join("', '", codes()) + "')");
        return new Laptop(name(), alone.read().peer(campus.name()), "127.0.0.1:" + port, filter, false, List.of())
                .files(alone);
    }

    /** Corrects grades that the laptop has had since before the run, and grades those students in the other course. The model follows. */
    List<Edit> sheet(Registers registers, int size, RandomGenerator random) {
        Rows rows = new Rows(registers, campus);
        List<Edit> edits = new ArrayList<>();
        for (Student student : registers.own(campus)) {
            for (int course : courses()) {
                if (edits.size() < size && student.grade(course) instanceof Grade grade && isSettled(student, grade)) {
                    grade.restsUntil = Grade.FOR_THE_REST_OF_THE_RUN;
                    grade.set(Corrections.scoreUnlike(student.route, Route.HOME, random, grade.score()), Route.HOME);
                    edits.add(Corrections.edit(rows, student, grade, grade.score()));
                    courses().stream()
                            .filter(other -> student.grade(other) == null)
                            .forEach(other -> edits.add(enter(rows, student, other, random)));
                }
            }
        }
        return edits;
    }

    private static boolean isSettled(Student student, Grade grade) {
        return !student.moved && grade.held == null && grade.restsUntil == Grade.NEVER;
    }

    private static Edit enter(Rows rows, Student student, int course, RandomGenerator random) {
        Grade grade = new Grade(
                course, Intake.score(student.route, Route.HOME, random.nextInt(Scale.BANDS), random), Route.HOME);
        grade.restsUntil = Grade.FOR_THE_REST_OF_THE_RUN;
        grade.onItsWay = true;
        student.grades.add(grade);
        return Edit.insert(rows.words().exam(), rows.exam(student, grade));
    }
}
