package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Writes one everyday transaction at one campus, and makes the same changes in the model. */
final class Clerk {
    /** How many students or grades a clerk looks at before giving up on a kind of edit. */
    static final int TRIES = 40;

    /** An edit that is undone before a registry shows it might rightly never show, and could not be timed. */
    static final int REST_SECONDS = 10;

    private final Registers registers;
    private final RandomGenerator random;
    private final int second;
    private final Rows rows;
    private final Transaction transaction;
    private int course;

    Clerk(Registers registers, Campus campus, int second, RandomGenerator random) {
        this.registers = registers;
        this.random = random;
        this.second = second;
        rows = new Rows(registers, campus);
        transaction = new Transaction(campus);
        course = registers.habits.popularity().draw(random);
    }

    Transaction write(int size, Mix mix) {
        Set<Kind> possible = EnumSet.range(Kind.NEW_GRADE, Kind.STUDENT_UPDATE);
        while (transaction.size() < size) {
            Kind kind = mix.furthestBehind(possible);
            if (kind == null) {
                break;
            }
            int before = transaction.size();
            for (int attempt = 0; attempt < TRIES && transaction.size() == before; attempt++) {
                attempt(kind, attempt, size - before);
            }
            mix.count(kind, transaction.size() - before);
            if (transaction.size() == before) {
                possible.remove(kind);
            }
        }
        return transaction;
    }

    private void attempt(Kind kind, int attempt, int room) {
        if (rows.campus().isCopy()) {
            lecture(kind, attempt);
            return;
        }
        Student student = any(registers.own(rows.campus()), random);
        if (student == null) {
            return;
        }
        switch (kind) {
            case NEW_GRADE -> enterGrade(student, attempt);
            case CORRECTION -> correct(student);
            case CORRECTION_AWAY -> correctVisitor();
            case DELETE -> delete(student);
            case REGISTRATION -> register(room);
            case ENROLMENT -> enrol(student);
            case STUDENT_UPDATE -> update(student);
            default -> throw new IllegalArgumentException(kind + " is not everyday work");
        }
    }

    /** A lecturer enters grades for the campus's own students whom the laptop has for certain, and corrects any. */
    private void lecture(Kind kind, int attempt) {
        if (kind == Kind.CORRECTION_AWAY) {
            correctVisitor();
        } else if (kind == Kind.NEW_GRADE) {
            Student student = any(registers.visitors(rows.campus()), random);
            if (student != null && rows.ids().isHomeOf(student) && !student.moved && !student.grades.isEmpty()) {
                enterGrade(student, attempt);
            }
        }
    }

    /** A sheet stays with one course until it gets hard to find students who have not taken it. */
    private void enterGrade(Student student, int attempt) {
        if (attempt >= TRIES / 4) {
            course = registers.habits.popularity().draw(random);
        }
        Grade earlier = student.grade(course);
        int place = student.route.placeOf(rows.campus().index());
        if (earlier != null && !(earlier.deleted && earlier.restsUntil <= second && place == Route.HOME)) {
            return;
        }
        student.grades.remove(earlier);
        int score = Intake.score(student.route, place, random.nextInt(Scale.BANDS), random);
        Grade grade = new Grade(course, score, place);
        grade.sitting = (byte) (earlier == null ? 0 : (earlier.sitting + 1) % Grade.SITTINGS);
        grade.isNew = true;
        student.grades.add(grade);
        Edit insert = Edit.insert(rows.words().exam(), rows.exam(student, grade));
        if (place == Route.HOME) {
            grade.restsUntil = second + REST_SECONDS;
            transaction.add(Kind.NEW_GRADE, insert, student);
        } else {
            grade.restsUntil = Grade.FOR_THE_REST_OF_THE_RUN;
            grade.stays = true;
            grade.onItsWay = true;
            transaction.add(Kind.NEW_GRADE, insert, student.route.reachFrom(place));
        }
    }

    private void correct(Student student) {
        Grade grade = restedGrade(student);
        if (grade != null) {
            grade.restsUntil = second + REST_SECONDS;
            grade.set(Corrections.scoreUnlike(student.route, Route.HOME, random, grade.score()), Route.HOME);
            transaction.add(Kind.CORRECTION, Corrections.edit(rows, student, grade, grade.score()), student);
        }
    }

    private void correctVisitor() {
        Student student = any(registers.visitors(rows.campus()), random);
        if (student == null || !rows.campus().family().correctsVisitors()) {
            return;
        }
        Grade grade = Corrections.takeSettledGrade(student, random);
        if (grade != null) {
            int place = student.route.placeOf(rows.campus().index());
            grade.set(Corrections.scoreUnlike(student.route, place, random, grade.score()), place);
            Edit edit = Corrections.edit(rows, student, grade, grade.score());
            transaction.add(Kind.CORRECTION_AWAY, edit, student.route.reachFrom(place));
        }
    }

    private void delete(Student student) {
        Grade grade = restedGrade(student);
        if (grade != null
                && !grade.stays
                && student.liveGrades().stream()
                                .filter(other -> !other.onItsWay)
                                .count()
                        > 1) {
            grade.restsUntil = second + REST_SECONDS;
            grade.deleted = true;
            transaction.add(Kind.DELETE, Edit.delete(rows.words().exam(), rows.examKey(student, grade)), student);
        }
    }

    /** The room is tested before the route is drawn, or short routes would be favoured. */
    private void register(int room) {
        if (room <= Route.LONGEST) {
            return;
        }
        Student student = registers.register(registers.routes.draw(rows.campus().index(), random));
        student.moved = true;
        transaction.add(Kind.REGISTRATION, Edit.insert(rows.words().student(), rows.student(student)), student);
        for (int place = 0; place < student.route.size(); place++) {
            transaction.add(Kind.REGISTRATION, enrolment(student, place), student);
        }
    }

    private void enrol(Student student) {
        Route longer = registers.routes.extend(student.route, random);
        if (longer.size() > student.route.size() && student.grades.stream().allMatch(grade -> grade.held == null)) {
            registers.enrol(student, longer);
            transaction.beginVisit(student, longer.at(longer.size() - 1));
            transaction.add(Kind.ENROLMENT, enrolment(student, longer.size() - 1), student);
        }
    }

    private Edit enrolment(Student student, int place) {
        return Edit.insert(rows.words().enrolment(), rows.enrolment(student, place));
    }

    private void update(Student student) {
        if (student.restated) {
            return;
        }
        boolean faculty = !rows.has(FACULTY_ON_EXAM) && !student.grades.isEmpty() && random.nextBoolean();
        student.facultyChanges += faculty ? 1 : 0;
        student.nameChanges += faculty ? 0 : 1;
        Edit edit = faculty
                ? Edit.update(rows.words().student(), rows.studentKey(student), "faculty", Rows.faculty(student))
                : Edit.update(rows.words().student(), rows.studentKey(student), "name", Rows.name(student));
        transaction.add(Kind.STUDENT_UPDATE, edit, student);
    }

    private @Nullable Grade restedGrade(Student student) {
        Grade grade = any(student.grades, random);
        return grade == null || grade.deleted || grade.held != null || grade.restsUntil > second ? null : grade;
    }

    static <T> @Nullable T any(List<T> choices, RandomGenerator random) {
        return choices.isEmpty() ? null : choices.get(random.nextInt(choices.size()));
    }
}
