package org.crosswalk.lab.week;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The students and grades that are there before the week begins. */
final class Intake {
    /** Visitors even out the campuses' sizes, so homes are drawn far more steeply than the 0.8 that rows must show. */
    private static final double SKEW = 1.2;

    private static final int FEWEST_STUDENTS = 3;

    private Intake() {}

    static Registers generate(Plan plan) {
        return generate(plan, Habits.STANDARD);
    }

    /** Admits students until the registries show the planned number of rows. Every lecturer's laptop gets at least one. */
    static Registers generate(Plan plan, Habits habits) {
        Registers registers = new Registers(plan, habits);
        RandomGenerator random = new SplittableRandom(plan.seed()).split();
        int campuses = registers.consortium.homes();
        Zipf homes = new Zipf(campuses, SKEW);
        Census census = new Census(registers);
        int dealtInTurn = FEWEST_STUDENTS * campuses;
        for (int id = 0; id < dealtInTurn || census.visibleRows < plan.rows(); id++) {
            int home = id < dealtInTurn ? id % campuses : homes.draw(random);
            Route route = plan.surrogate() && id < campuses
                    ? registers.routes.home(home).with(registers.consortium.laptopOf(home))
                    : registers.routes.draw(home, random);
            Student student = registers.register(route);
            int grades = random.nextInt(habits.mostGrades() + 1);
            while (student.grades.size() < grades) {
                int course = habits.popularity().draw(random);
                if (student.grade(course) == null) {
                    int score = score(student.route, Route.HOME, random.nextInt(Scale.BANDS), random);
                    student.grades.add(new Grade(course, score, Route.HOME));
                }
            }
            census.add(student);
        }
        return registers;
    }

    /** A score in this band that a clerk at this place can enter. */
    static int score(Route route, int place, int band, RandomGenerator random) {
        return route.onlyMiddles(place) ? Scale.middle(band) : Scale.anyScore(band, random);
    }
}
