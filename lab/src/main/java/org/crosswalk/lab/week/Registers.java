package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** The model: what the consortium's registries should say, once everything has arrived. */
final class Registers {
    static final int COURSES = 400;
    /** In the surrogate week, a course has a section in each term. */
    static final int TERMS = 2;

    static final int PROGRAMMES = 50;

    final Plan plan;
    final Habits habits;
    final Consortium consortium;
    final Routes routes;
    final int[] programmeEditions = new int[PROGRAMMES];

    /** How often the credits of each course have changed, by {@link #courseId}. */
    final int[] creditChanges;

    /** How many runs these registers have been through. */
    int runs;

    private final List<Student> students = new ArrayList<>();
    private final List<List<Student>> own = new ArrayList<>();
    private final List<List<Student>> visitors = new ArrayList<>();
    private final List<BitSet> numberedCourses = new ArrayList<>();
    private final List<BitSet> numberedSections = new ArrayList<>();

    Registers(Plan plan) {
        this(plan, Habits.STANDARD);
    }

    Registers(Plan plan, Habits habits) {
        this.plan = plan;
        this.habits = habits;
        consortium = new Consortium(plan.peers(), plan.seed(), plan.surrogate());
        routes = new Routes(consortium);
        creditChanges = new int[plan.peers() * COURSES];
        for (int campus = 0; campus < plan.peers(); campus++) {
            own.add(new ArrayList<>());
            visitors.add(new ArrayList<>());
            numberedCourses.add(new BitSet());
            numberedSections.add(new BitSet());
        }
    }

    static int courseId(Campus home, int course) {
        return home.owner() * COURSES + course;
    }

    static int sectionId(Student student, Grade grade) {
        return courseId(student.home(), grade.course()) * TERMS + (student.id + grade.course()) % TERMS;
    }

    Student register(Route route) {
        Student student = new Student(students.size(), route);
        students.add(student);
        own(student.home()).add(student);
        for (int place = 1; place < route.size(); place++) {
            visitors(route.at(place)).add(student);
        }
        return student;
    }

    /** Moves the student to a route that has one more campus. */
    void enrol(Student student, Route longer) {
        student.route = longer;
        student.moved = true;
        visitors(longer.at(longer.size() - 1)).add(student);
    }

    List<Student> students() {
        return students;
    }

    List<Student> own(Campus campus) {
        return own.get(campus.index());
    }

    List<Student> visitors(Campus campus) {
        return visitors.get(campus.index());
    }

    /** Its own students, and then its visitors. */
    List<Student> known(Campus campus) {
        return Stream.concat(own(campus).stream(), visitors(campus).stream()).toList();
    }

    /** The other campuses' courses that this one has entered under ids of its own. */
    BitSet numberedCourses(Campus campus) {
        return numberedCourses.get(campus.index());
    }

    BitSet numberedSections(Campus campus) {
        return numberedSections.get(campus.index());
    }
}
