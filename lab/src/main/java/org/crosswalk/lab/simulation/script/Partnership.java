package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One campus sends another the students who are enrolled there, with their grades, and may take corrections back. */
record Partnership(Campus from, Campus to) {
    /** A ring, which is a chain without cycles, or a diamond whose legs may differ in length; and perhaps a shortcut. */
    static List<Partnership> drawn(Dice dice, List<Campus> campuses) {
        int last = campuses.size() - 1;
        int endOfFirstLeg = dice.chance(50) ? dice.between(0, last - 2) : -1;
        Set<Partnership> all = new LinkedHashSet<>();
        for (int i = 0; i < last; i++) {
            all.add(new Partnership(campuses.get(i), campuses.get(i == endOfFirstLeg ? last : i + 1)));
        }
        if (endOfFirstLeg >= 0) {
            all.add(new Partnership(campuses.getFirst(), campuses.get(endOfFirstLeg + 1)));
        }
        if (dice.uses(Feature.CYCLES, endOfFirstLeg < 0 ? 90 : 20)) {
            all.add(new Partnership(campuses.getLast(), campuses.getFirst()));
        }
        while (dice.chance(25)) {
            int start = dice.between(0, last - 1);
            all.add(new Partnership(campuses.get(start), campuses.get(dice.between(start + 1, last))));
        }
        return List.copyOf(all);
    }

    List<String> names() {
        return List.of(from.name(), to.name());
    }

    List<Text> mappings(boolean takesCorrections) {
        // Every enrolment travels with the student, so that the receiver knows where the grades go next.
        Text students = Text.mapping(
                name("students"),
                List.of(from.student("email: email"), enrolledAtReceiver(), from.enrolment("campus")),
                List.of(to.student("email: email"), to.enrolment("campus")));
        return takesCorrections
                ? List.of(students, grades(true), new Partnership(to, from).grades(false))
                : List.of(students, grades(true));
    }

    private Text grades(boolean isWhole) {
        List<Text> body = new ArrayList<>(from.exam("g", isWhole));
        body.add(enrolledAtReceiver());
        String grade = from.scale().convert("g", to.scale());
        if (from.has(Campus.Trait.SCALE_TABLE) && from.scale() != to.scale()) {
            body.add(from.atom("scale", "letter: g", "points: points"));
            grade = Campus.Scale.POINTS.convert("points", to.scale());
        }
        return Text.mapping(name(isWhole ? "grades" : "corrections"), body, to.exam(grade, isWhole));
    }

    private Text enrolledAtReceiver() {
        return from.enrolment("'" + to.name() + "'");
    }

    private String name(String what) {
        return what + "_" + from.name() + "_" + to.name();
    }
}
