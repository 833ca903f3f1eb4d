package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** One peer of a network that is shaped like grading week's: its schema, and the atoms by which mappings name its rows. */
record Campus(String name, Scale scale, Set<Trait> traits) {
    /** How a campus writes the scores 1 to 6. A letter stands for two of them, and comes back as the lower. */
    enum Scale {
        POINTS,
        TENTHS,
        LETTERS;

        String convert(String grade, Scale to) {
            if (this == to) {
                return grade;
            }
            String points = switch (this) {
                case POINTS -> grade;
                case TENTHS -> "CAST(%s * 10 AS INTEGER)".formatted(grade);
                case LETTERS -> "CASE WHEN %1$s = 'A' THEN 5 WHEN %1$s = 'B' THEN 3 ELSE 1 END".formatted(grade);
            };
            return switch (to) {
                case POINTS -> points;
                case TENTHS -> points + " * 0.1";
                case LETTERS -> "CASE WHEN %1$s > 4 THEN 'A' WHEN %1$s > 2 THEN 'B' ELSE 'C' END".formatted(points);
            };
        }
    }

    enum Trait {
        /** Students have a surrogate id, and their number is UNIQUE. */
        STUDENT_IDS(Feature.INVENTED_IDS, 30),
        COURSE_IDS(Feature.INVENTED_IDS, 20),
        /** Letters are converted by a look-up table, which each exam refers to. */
        SCALE_TABLE(Feature.LOOK_UPS, 40),
        CREDITS_ON_EXAM(Feature.MANY_TO_ONE, 50),
        /** Each exam needs an examiner, whom no other campus names. */
        EXAMINER(Feature.NOT_NULLS, 25),
        UNIQUE_EMAIL(Feature.UNIQUES, 40),
        /** A CHECK refuses the highest score. */
        NO_BONUS(Feature.CHECKS, 30),
        /** An exam refers to its course's offering, whose surrogate id is named by the course's. */
        OFFERINGS(Feature.NESTED_IDS, 45);

        private final Feature feature;
        private final int percent;

        Trait(Feature feature, int percent) {
            this.feature = feature;
            this.percent = percent;
        }
    }

    static Campus drawn(Dice dice, String name) {
        Set<Trait> traits = EnumSet.noneOf(Trait.class);
        Arrays.stream(Trait.values())
                .filter(trait -> dice.uses(trait.feature, trait.percent))
                .forEach(traits::add);
        if (traits.contains(Trait.OFFERINGS)) {
            traits.add(Trait.COURSE_IDS);
        }
        Scale scale = dice.has(Feature.CONVERSIONS) ? dice.among(Scale.values()) : Scale.POINTS;
        return new Campus(name, traits.contains(Trait.SCALE_TABLE) ? Scale.LETTERS : scale, traits);
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    List<Text> schema() {
        String student = "student INTEGER REFERENCES student";
        String credits = "credits INTEGER NOT NULL";
        List<Text> tables = new ArrayList<>();
        if (has(Trait.SCALE_TABLE)) {
            tables.add(table("scale", "letter VARCHAR(1) PRIMARY KEY", "points INTEGER NOT NULL UNIQUE"));
        }
        tables.add(table(
                "student",
                key(Trait.STUDENT_IDS, "number"),
                "email INTEGER NOT NULL",
                only(Trait.UNIQUE_EMAIL, "UNIQUE (email)")));
        tables.add(table(
                "course",
                key(Trait.COURSE_IDS, "code"),
                "title INTEGER NOT NULL",
                has(Trait.CREDITS_ON_EXAM) ? "" : credits));
        if (has(Trait.OFFERINGS)) {
            tables.add(table("offering", "id INTEGER PRIMARY KEY", "course INTEGER NOT NULL UNIQUE REFERENCES course"));
        }
        tables.add(table("enrolment", student, "campus TEXT", "PRIMARY KEY (student, campus)"));
        tables.add(table(
                "exam",
                student,
                "course INTEGER REFERENCES " + (has(Trait.OFFERINGS) ? "offering" : "course"),
                switch (scale) {
                    case POINTS -> "grade INTEGER NOT NULL" + only(Trait.NO_BONUS, " CHECK (grade < 6)");
                    case TENTHS -> "grade DECIMAL(2,1) NOT NULL" + only(Trait.NO_BONUS, " CHECK (grade < 0.6)");
                    case LETTERS -> "grade VARCHAR(1) NOT NULL" + only(Trait.SCALE_TABLE, " REFERENCES scale");
                },
                only(Trait.CREDITS_ON_EXAM, credits),
                only(Trait.EXAMINER, "examiner INTEGER NOT NULL"),
                "PRIMARY KEY (student, course)"));
        return tables;
    }

    Text student(String... more) {
        return atom("student", only(Trait.STUDENT_IDS, "id: " + studentKey()), "number: n", String.join(", ", more));
    }

    Text enrolment(String where) {
        return atom("enrolment", "student: " + studentKey(), "campus: " + where);
    }

    /** An exam with its course; or, if not {@code isWhole}, just its grade and what it takes to name it. */
    List<Text> exam(String grade, boolean isWhole) {
        String credits = isWhole ? "credits: credits" : "";
        String course = has(Trait.COURSE_IDS) ? "course_at_" + name : "code";
        String offering = "offering_at_" + name;
        List<Text> atoms = new ArrayList<>(List.of(atom(
                "exam",
                "student: " + studentKey(),
                "course: " + (has(Trait.OFFERINGS) ? offering : course),
                "grade: " + grade,
                only(Trait.CREDITS_ON_EXAM, credits))));
        if (has(Trait.OFFERINGS)) {
            atoms.add(atom("offering", "id: " + offering, "course: " + course));
        }
        if (isWhole || has(Trait.COURSE_IDS)) {
            atoms.add(atom(
                    "course",
                    only(Trait.COURSE_IDS, "id: " + course),
                    "code: code",
                    isWhole ? "title: title" : "",
                    has(Trait.CREDITS_ON_EXAM) ? "" : credits));
        }
        if (has(Trait.STUDENT_IDS)) {
            atoms.add(student());
        }
        return atoms;
    }

    Text atom(String table, String... terms) {
        return Text.listing(name + "." + table + "(", given(terms), ", ", ")");
    }

    private String studentKey() {
        return has(Trait.STUDENT_IDS) ? "student_at_" + name : "n";
    }

    private String key(Trait surrogate, String natural) {
        return has(surrogate)
                ? "id INTEGER PRIMARY KEY, " + natural + " INTEGER NOT NULL UNIQUE"
                : natural + " INTEGER PRIMARY KEY";
    }

    private String only(Trait trait, String text) {
        return has(trait) ? text : "";
    }

    private static Text table(String table, String... parts) {
        return Text.listing("CREATE TABLE " + table + " (", given(parts), ", ", ");");
    }

    private static List<String> given(String... parts) {
        return Arrays.stream(parts).filter(part -> !part.isEmpty()).toList();
    }
}
