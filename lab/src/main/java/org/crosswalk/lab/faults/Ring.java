package org.crosswalk.lab.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The network under test. Each campus sends its sheets of grades to the next three, and is the origin of this pattern:
 *
 * <pre>
 * sheets:  0 → 1 → 3 → 2,  0 → 2,  1 → 2      so 3 is the far corner of a diamond, and 2 of a triangle
 * grades:  0 → 1 → 2 → 3 → 0,  0 → 2          and the marks come home rounded
 * </pre>
 *
 * At 1 each sheet's course gets a placeholder id, until 0 publishes a real one. At 2 a mark over 100 is held.
 *
 * @param isTangled whether it also has a {@link Timetable}
 * @param hasOffices whether it also has {@link Offices}
 */
record Ring(int size, boolean isTangled, boolean hasOffices) {
    static final int REACH = 4;
    static final int NEXT = 1;
    static final int STRICT = 2;
    static final int FAR = 3;
    static final int MOST_CAMPUSES = 1_000;

    static final int[][] SHEET_HOPS = {{0, 1}, {1, 3}, {3, 2}, {0, 2}, {1, 2}};
    static final int[][] GRADE_HOPS = {{0, 1}, {1, 2}, {2, 3}, {0, 2}};

    Ring {
        if (size < REACH || size > MOST_CAMPUSES) {
            throw new IllegalArgumentException("a ring has from " + REACH + " to " + MOST_CAMPUSES + " campuses");
        }
    }

    Ring(int size, boolean isTangled) {
        this(size, isTangled, false);
    }

    Ring(int size) {
        this(size, false);
    }

    static int index(String campus) {
        return Integer.parseInt(campus.substring(1));
    }

    String name(int index) {
        return "c" + Math.floorMod(index, size);
    }

    List<String> names() {
        return IntStream.range(0, size).mapToObj(this::name).toList();
    }

    List<String> namesWithLaptops() {
        return Stream.concat(names().stream(), Offices.laptops(this).stream()).toList();
    }

    /** The far corner of the diamond that this campus relays. */
    String acrossFrom(String campus) {
        return name(index(campus) + FAR - NEXT);
    }

    /** How many places a campus is after another's home. */
    int distance(long home, String campus) {
        return Math.floorMod(index(campus) - home, size);
    }

    Map<String, String> files(IntSupplier ports) {
        Map<String, String> files = new HashMap<>();
        for (int home = 0; home < size; home++) {
            files.put("peers/" + name(home) + "/schema.sql", schema(home) + (isTangled ? Timetable.SCHEMA : ""));
            files.put(
                    "peers/" + name(home) + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(ports.getAsInt(), ports.getAsInt()));
            files.put(
                    "mappings/" + name(home) + ".map",
                    mappings(home) + (isTangled ? Timetable.mappings(this, home) : ""));
        }
        if (hasOffices) {
            Offices.addFiles(this, ports, files);
        }
        return files;
    }

    private String schema(int campus) {
        return """
            CREATE TABLE sheet (id INTEGER PRIMARY KEY, home INTEGER NOT NULL, entry INTEGER NOT NULL, course TEXT NOT NULL);
            CREATE TABLE grade (id INTEGER PRIMARY KEY, home INTEGER NOT NULL, entry INTEGER NOT NULL,
                sheet INTEGER NOT NULL REFERENCES sheet (id), mark INTEGER NOT NULL, remark INTEGER,
                CHECK (mark <= 100 OR home <> %d));
            CREATE TABLE catalogue (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE sitting (sheet INTEGER PRIMARY KEY REFERENCES sheet (id), course INTEGER NOT NULL REFERENCES course (id));
            CREATE TABLE tally (id INTEGER PRIMARY KEY, entry INTEGER NOT NULL);
            """.formatted(Math.floorMod(campus - STRICT, size));
    }

    private String mappings(int home) {
        String sheet = "sheet(id: i, home: " + home + ", entry: e, course: k)";
        String grade = "grade(id: i, home: " + home + ", entry: e, sheet: s, mark: m, remark: r)";

        String sitting = "course(id: c, code: k), " + name(home + NEXT) + ".sitting(sheet: i, course: c)";
        return copies("sheets", home, sheet, SHEET_HOPS)
                + copies("grades", home, grade, GRADE_HOPS)
                + rule("echo", home, 3, grade, 0, grade.replace("mark: m", "mark: m / 10 * 10"))
                + rule("sittings", home, 0, sheet, NEXT, sitting)
                + rule("courses", home, 0, "catalogue(id: c, code: k)", NEXT, "course(id: c, code: k)");
    }

    String copies(String what, int home, String atom, int[][] hops) {
        return Stream.of(hops)
                .map(hop -> rule(what, home, hop[0], atom, hop[1], atom))
                .collect(Collectors.joining());
    }

    private String rule(String what, int home, int from, String body, int to, String head) {
        return "mapping %s_%d_%d_%d: %s.%s -> %s.%s.\n"
                .formatted(what, home, from, to, name(home + from), body, name(home + to), head);
    }
}
