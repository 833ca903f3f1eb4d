package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

/**
 * The key of each row at one campus. A surrogate id is real where the row is at home, and where a host has given it
 * one. Anywhere else it is a placeholder. A lecturer's laptop has the ids of its campus.
 */
record Ids(Registers registers, Campus campus) {
    private static final long IDS_OF_A_CAMPUS = 100_000_000_000L;

    Object student(Student student) {
        return has(STUDENT_IDS) ? id(isNumbered(student, student.numberedAt), student.id) : Rows.number(student);
    }

    Object course(int courseId) {
        return has(COURSE_IDS)
                ? id(teaches(courseId) || registers.numberedCourses(owner()).get(courseId), courseId)
                : Rows.code(courseId);
    }

    Object section(int sectionId) {
        return id(
                teaches(sectionId / Registers.TERMS)
                        || registers.numberedSections(owner()).get(sectionId),
                sectionId);
    }

    /** An exam that is entered again after a delete gets a new id. */
    Object exam(Student student, Grade grade) {
        long serial = ((long) student.id * Registers.COURSES + grade.course()) * Grade.SITTINGS + grade.sitting;
        return id(isNumbered(student, grade.numberedAt), serial);
    }

    Object enrolment(Student student, int place) {
        return id(isHomeOf(student), (long) student.id * Route.LONGEST + place);
    }

    Object programme(int index) {
        return id(campus.index() == Consortium.LARGEST, index);
    }

    boolean isHomeOf(Student student) {
        return student.home().index() == campus.owner();
    }

    /** The bit that stands for this campus in a student's or a grade's {@code numberedAt}. */
    int bit(Student student) {
        return 1 << student.route.placeOf(campus.owner());
    }

    Campus owner() {
        return registers.consortium.campus(campus.owner());
    }

    private boolean isNumbered(Student student, int numberedAt) {
        return isHomeOf(student) || (numberedAt & bit(student)) != 0;
    }

    private boolean teaches(int courseId) {
        return courseId / Registers.COURSES == campus.owner();
    }

    /** In the surrogate week no two campuses use one id, so that an id which leaks along a mapping shows as wrong. */
    private Object id(boolean isReal, long serial) {
        if (!isReal) {
            return Rows.PLACEHOLDER;
        }
        if (has(SECTIONS)) {
            return campus.owner() * IDS_OF_A_CAMPUS + serial;
        }
        return Math.toIntExact(serial);
    }

    private boolean has(Family.Trait trait) {
        return campus.family().has(trait);
    }
}
