package org.crosswalk.lab.register;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** How a campus keys its students, courses and exams. */
enum Shape {
    /** By numbers and codes. */
    NATURAL(false, false, false),
    /** Students and courses have ids. */
    SURROGATE(true, true, false),
    /** Every table has an id. */
    SERIAL(true, true, true),
    /** Students and courses have ids, but exams name them by number and code. */
    BY_CODE(true, false, false),
    /** Only exams have ids. */
    NUMBERED(false, false, true),
    /** By numbers and codes, with the student's name on each of her exams and not on her own row. */
    FLAT(false, false, false);

    /** Those that keep all that they are sent. */
    static final List<Shape> LOSSLESS = List.of(NATURAL, SURROGATE, SERIAL, BY_CODE, NUMBERED);

    private final boolean parentsHaveIds;
    final boolean refersById;
    private final boolean examsHaveIds;

    Shape(boolean parentsHaveIds, boolean refersById, boolean examsHaveIds) {
        this.parentsHaveIds = parentsHaveIds;
        this.refersById = refersById;
        this.examsHaveIds = examsHaveIds;
    }

    boolean hasId(Kind kind) {
        return kind == Kind.EXAM ? examsHaveIds : parentsHaveIds;
    }

    String schema() {
        return parent(Kind.STUDENT)
                + parent(Kind.COURSE)
                + "CREATE TABLE exam (%s%s, %s, grade INTEGER, remark TEXT, tracer TEXT, note TEXT, %s%s (student, course));"
                        .formatted(
                                examsHaveIds ? "id INTEGER PRIMARY KEY, " : "",
                                reference(Kind.STUDENT),
                                reference(Kind.COURSE),
                                this == FLAT ? "name TEXT, " : "",
                                examsHaveIds ? "UNIQUE" : "PRIMARY KEY");
    }

    private String parent(Kind kind) {
        String key = parentsHaveIds
                ? "id INTEGER PRIMARY KEY, " + kind.code() + " TEXT NOT NULL UNIQUE"
                : kind.code() + " TEXT PRIMARY KEY";
        String cell = this == FLAT && kind == Kind.STUDENT ? "" : kind.cells.getFirst() + " TEXT, ";
        return "CREATE TABLE %s (%s, %stracer TEXT, note TEXT); ".formatted(kind, key, cell);
    }

    String reference(Kind parent) {
        return "%s %s NOT NULL REFERENCES %s (%s) ON DELETE CASCADE ON UPDATE CASCADE"
                .formatted(parent, refersById ? "INTEGER" : "TEXT", parent, refersById ? "id" : parent.code());
    }

    /** One side of a mapping. Two sides share their ids if they have the same suffix. */
    String atoms(String peer, Kind kind, String suffix) {
        String row = atom(peer, kind, suffix, true);
        return kind == Kind.EXAM && refersById
                ? String.join(
                        ", ", atom(peer, Kind.STUDENT, suffix, false), atom(peer, Kind.COURSE, suffix, false), row)
                : row;
    }

    /** One side of a mapping to or from a campus that is {@link #FLAT}. The name goes with each exam. */
    String atomsBesideFlat(String peer, Kind kind, String suffix) {
        String student = atom(peer, Kind.STUDENT, suffix, false);
        return switch (kind) {
            case STUDENT -> with(student, Kind.TRACER);
            case COURSE -> atoms(peer, kind, suffix);
            case EXAM ->
                this == FLAT
                        ? with(atoms(peer, kind, suffix), Kind.NAME)
                        : with(student, Kind.NAME) + ", "
                                + atoms(peer, kind, suffix).replace(student + ", ", "");
        };
    }

    private static String with(String atom, String cell) {
        return atom.replace(")", ", " + cell + ": " + cell + ")");
    }

    String atom(String peer, Kind kind, String suffix, boolean withCells) {
        List<String> terms = new ArrayList<>();
        if (hasId(kind)) {
            terms.add("id: " + kind + suffix);
        }
        if (kind == Kind.EXAM) {
            Kind.PARENTS.forEach(parent -> terms.add(parent + ": " + variable(parent, suffix)));
        } else {
            terms.add(kind.code() + ": " + kind.code());
        }
        if (withCells) {
            kind.cells.forEach(cell -> terms.add(cell + ": " + cell));
        }
        return "%s.%s(%s)".formatted(peer, kind, String.join(", ", terms));
    }

    /** By which a child refers to this parent. */
    String variable(Kind parent, String suffix) {
        return refersById ? parent + suffix : parent.code();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
