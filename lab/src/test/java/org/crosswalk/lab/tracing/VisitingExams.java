package org.crosswalk.lab.tracing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Draws a network in which enrolments let exams through from north to south, and good marks on to west, and edits of its few rows. */
final class VisitingExams {
    enum Feature {
        ACCEPTED_DELETES,
        CHECK,
        RANK,
        LAPTOP,
        DIRECT,
        RING,
        BACK
    }

    private static final String NORTH = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, faculty TEXT);
            CREATE TABLE enrolment (student INTEGER REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE, campus TEXT,
              PRIMARY KEY (student, campus));
            CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE, code TEXT, grade INTEGER,
              PRIMARY KEY (student, code));""";
    private static final String SOUTH = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT);
            CREATE TABLE course (cid INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE, course INTEGER REFERENCES course ON UPDATE CASCADE,
              mark INTEGER, faculty TEXT, PRIMARY KEY (student, course));""";
    private static final String WEST =
            "CREATE TABLE result (student INTEGER, code TEXT, mark INTEGER %s, name TEXT, PRIMARY KEY (student, code));";

    /** In each table that has one. */
    private static final int GRADE = 2;

    final Set<Feature> features = EnumSet.allOf(Feature.class);
    final Network network;

    private final RandomGenerator random;
    private final Map<String, String> files = new TreeMap<>();

    VisitingExams(RandomGenerator random) {
        this.random = random;
        features.removeIf(_ -> random.nextInt(3) > 0);
        campus("north", NORTH, when(Feature.ACCEPTED_DELETES, "accept_deletes = ['south']"));
        campus("south", SOUTH, "");
        campus(
                "west",
                WEST.formatted(when(Feature.CHECK, "CHECK (mark < 80)")),
                when(Feature.RANK, "rank = { north = 5 }"));
        map("""
                north.student(id: s, name: n, faculty: f), north.enrolment(student: s, campus: 'south'), north.exam(student: s, code: k, grade: g)
                -> south.student(id: s, name: n), south.course(cid: c, code: k), south.exam(student: s, course: c, mark: g * 10, faculty: f)""");
        map("""
                south.exam(student: s, course: c, mark: m), south.course(cid: c, code: k), south.student(id: s, name: n), m >= 30
                -> west.result(student: s, code: k, mark: m, name: n)""");
        map(when(
                Feature.DIRECT,
                "north.exam(student: s, code: k, grade: g), g < 6 -> west.result(student: s, code: k, mark: g * 10)"));
        map(when(
                Feature.RING,
                "west.result(student: s, code: k, mark: m) -> north.exam(student: s, code: k, grade: m / 10)"));
        map(
                when(
                        Feature.BACK,
                        "south.exam(student: s, course: c, mark: m), south.course(cid: c, code: k) -> north.exam(student: s, code: k, grade: m / 10)"));
        if (features.contains(Feature.LAPTOP)) {
            addLaptop();
        }
        network = NetworkReader.read(files);
    }

    private String when(Feature feature, String text) {
        return features.contains(feature) ? text : "";
    }

    private void campus(String name, String schema, String trust) {
        files.put("peers/" + name + "/schema.sql", schema);
        files.put(
                "peers/" + name + "/peer.toml",
                "api = '%1$s:7001'\nlink = '%1$s:8001'\n[trust]\n%2$s".formatted(name, trust));
    }

    private void addLaptop() {
        files.put("peers/field/schema.sql", NORTH);
        files.put("peers/field/peer.toml", "api = 'field:7001'");
        for (String atom : List.of(
                "student(id: s, name: n, faculty: f)",
                "enrolment(student: s, campus: c)",
                "exam(student: s, code: k, grade: g)")) {
            map("field.%1$s -> north.%1$s".formatted(atom));
            map("north.%1$s, %2$s f <> 'p' -> field.%1$s"
                    .formatted(atom, atom.startsWith("student") ? "" : "north.student(id: s, faculty: f),"));
        }
    }

    private void map(String rule) {
        if (!rule.isEmpty()) {
            files.put("mappings/m" + files.size() + ".map", "mapping m" + files.size() + ": " + rule + ".");
        }
    }

    List<Edit> firstRows() {
        List<Edit> edits = new ArrayList<>();
        for (Value id : List.of(new Value.Int(1), new Value.Int(2))) {
            edits.add(insert("student", id, new Value.Text("o"), new Value.Text("o")));
            Stream.of(
                            insert("exam", id, new Value.Text("A"), new Value.Int(random.nextInt(2, 8))),
                            insert("enrolment", id, new Value.Text("south")),
                            insert("exam", id, new Value.Text("B"), new Value.Int(random.nextInt(2, 8))))
                    .filter(_ -> random.nextInt(5) > 0)
                    .forEach(edits::add);
        }
        return edits;
    }

    private Edit insert(String table, Value... row) {
        return insert(requireNonNull(network.peer("north").tables().get(table)), column -> row[column]);
    }

    private static Edit insert(Table table, IntFunction<Value> cells) {
        return new Edit.Insert(
                table,
                IntStream.range(0, table.columns().size())
                        .boxed()
                        .collect(Collectors.toMap(column -> column, cells::apply)));
    }

    /** One transaction, which may well break a constraint. */
    List<Edit> edits(Tables shown) {
        return Stream.generate(() -> edit(shown))
                .limit(oneOf(List.of(1, 1, 1, 2, 3)))
                .toList();
    }

    private Edit edit(Tables shown) {
        List<Table> tables = List.copyOf(shown.peer().tables().values());
        Table table = random.nextBoolean() ? tables.getLast() : oneOf(tables);
        if (shown.rows(table.name()).isEmpty() || random.nextInt(5) == 0) {
            return insert(table, column -> value(shown, table, column));
        }
        List<Value> key = key(shown, table.name());
        if (random.nextInt(6) == 0) {
            return new Edit.Delete(table, key);
        }
        int width = table.columns().size();
        int column = random.nextInt(random.nextInt(5) == 0 ? 0 : table.key().size() % width, width);
        return new Edit.Update(table, key, Map.of(column, value(shown, table, column)));
    }

    private List<Value> key(Tables shown, String table) {
        List<List<Value>> keys = shown.rows(table).keySet().stream()
                .sorted(Comparator.comparing(Object::toString))
                .toList();
        return keys.isEmpty() ? List.of(new Value.Int(1)) : oneOf(keys);
    }

    private Value value(Tables shown, Table table, int column) {
        String name = table.columns().get(column).name();
        if (!table.columns().get(column).notNull() && random.nextInt(8) == 0) {
            return Value.NULL;
        }
        return switch (name) {
            case "id", "cid" -> new Value.Int(random.nextInt(1, 4));
            case "student", "course" -> key(shown, name).getFirst();
            case "grade" -> new Value.Int(random.nextInt(10));
            case "mark" -> new Value.Int(10L * random.nextInt(10));
            case "code" -> new Value.Text(oneOf(List.of("A", "B", "C")));
            case "campus" -> new Value.Text(oneOf(List.of("south", "south", "east")));
            default -> new Value.Text(oneOf(List.of("p", "q", "r")));
        };
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    static boolean hasGrades(Table table) {
        return table.position("grade") == GRADE || table.position("mark") == GRADE;
    }

    static boolean isRegrade(List<Edit> edits) {
        return edits.size() == 1
                && edits.getFirst() instanceof Edit.Update update
                && hasGrades(update.table())
                && update.cells().get(GRADE) instanceof Value.Int;
    }

    static String inWords(Edit edit) {
        String whole = edit instanceof Edit.OfRow ofRow
                ? edit.toString()
                        .replace(ofRow.table().toString(), ofRow.table().name())
                : edit.toString();
        return whole.replaceAll("\\w+\\[value=(\\w+)]", "$1");
    }
}
