package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * North's results become rows under placeholders at south, whose laptop has the same ids. The engines assert of each step that it is what a
 * trial of all its rows would have given.
 */
class RealIdsInBulkTest {
    private static final String SCHEMA = """
        CREATE TABLE result (number INTEGER, code INTEGER, grade INTEGER, PRIMARY KEY (number, code));
        CREATE TABLE student (id INTEGER PRIMARY KEY, number INTEGER UNIQUE);
        CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER UNIQUE);
        CREATE TABLE exam (
            student INTEGER REFERENCES student (id), course INTEGER REFERENCES course (id), grade INTEGER CHECK (grade < 9),
            PRIMARY KEY (student, course), CHECK (course <> 6 OR grade > 1));
        CREATE TABLE attempt (
            id INTEGER PRIMARY KEY, student INTEGER REFERENCES student (id), course INTEGER REFERENCES course (id), grade INTEGER,
            UNIQUE (student, course));
        CREATE TABLE remark (
            student INTEGER, course INTEGER, grade INTEGER,
            PRIMARY KEY (student, course), FOREIGN KEY (student, course) REFERENCES exam (student, course));
        """;
    private static final String EXAMS = """
        mapping exams: north.result(number: n, code: c, grade: g)
            -> south.student(id: s, number: n), south.course(id: k, code: c), south.exam(student: s, course: k, grade: g).
        """;
    private static final String MORE = """
        mapping attempts: north.result(number: n, code: c, grade: g), g < 4
            -> south.student(id: s, number: n), south.course(id: k, code: c), south.attempt(id: a, student: s, course: k, grade: g).
        mapping remarks: north.result(number: n, code: c, grade: g), g > 2
            -> south.student(id: s, number: n), south.course(id: k, code: c), south.remark(student: s, course: k, grade: g).
        mapping students_out: south.student(id: s, number: n) -> laptop.student(id: s, number: n).
        mapping students_in: laptop.student(id: s, number: n) -> south.student(id: s, number: n).
        mapping courses_out: south.course(id: k, code: c) -> laptop.course(id: k, code: c).
        mapping courses_in: laptop.course(id: k, code: c) -> south.course(id: k, code: c).
        mapping exams_out: south.exam(student: s, course: k, grade: g) -> laptop.exam(student: s, course: k, grade: g).
        mapping exams_in: laptop.exam(student: s, course: k, grade: g) -> south.exam(student: s, course: k, grade: g).
        """;
    private static final int STUDENTS = 6;
    private static final int COURSES = 4;

    private Network network;
    private Cluster cluster;

    private void start(Network given, long seed, Limits limits) {
        network = given;
        cluster = new Cluster(network, seed, new Timing(2, 10, 10, 500, 80_000, limits), new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    @Test
    void editsOfItsExamsDoNotMakeACoursesIdBeginAgain() {
        int exams = 9_000;
        start(Networks.of(SCHEMA, EXAMS, "north", "south"), 1, Limits.USUAL);
        for (int first = 0; first < exams; first += 1_000) {
            cluster.commit(
                    "north",
                    null,
                    IntStream.range(first, first + 1_000)
                            .mapToObj(number -> insert(at("north", "result"), number, 1, 2))
                            .toList());
        }
        cluster.runUntilQuiet();
        List<List<Value>> keys = List.copyOf(rows("south", "exam").keySet());
        long readsBefore = cluster.host("south").disk().reads();

        List<Outcome> answer = new ArrayList<>();
        List<Outcome> corrections = new ArrayList<>();
        cluster.submit("south", null, List.of(insert(at("south", "course"), 7, 1)), answer::add);
        for (int next = 0; answer.isEmpty(); next++) {
            Edit correction = new Edit.Update(at("south", "exam"), keys.get(next), Map.of(2, value(3)));
            cluster.submit("south", null, List.of(correction), corrections::add);
            cluster.runFor(1);
        }
        long reads = cluster.host("south").disk().reads() - readsBefore;
        cluster.runUntilQuiet();

        assertThat(answer).singleElement().isInstanceOf(Outcome.Committed.class);
        assertThat(corrections.getFirst()).isInstanceOf(Outcome.Committed.class);
        assertThat(rows("south", "exam").values())
                .hasSize(exams)
                .allMatch(exam -> exam.get(1).equals(value(7)));
        cluster.host("south").tables().requireSameAs(cluster.host("south").read());
        assertThat(reads).isLessThan(13L * exams);
    }

    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 0);
        return LongStream.range(first, first + Long.getLong("crosswalk.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readersHaveTheEnginesRowsWhileIdsComeAndGo(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        start(Networks.of(SCHEMA, EXAMS + MORE, "north", "south", "laptop"), seed, new Limits(4_000, 1 << 18, 8));
        cluster.commit(
                "north",
                null,
                IntStream.range(0, STUDENTS * COURSES)
                        .mapToObj(i -> insert(at("north", "result"), i / COURSES, i % COURSES, 1 + random.nextInt(4)))
                        .toList());
        cluster.runUntilQuiet();
        Map<String, List<String>> done = Map.of("south", new ArrayList<>(), "laptop", new ArrayList<>());

        for (int move = 0; move < 40; move++) {
            String peer = random.nextInt(3) == 0 ? "laptop" : "south";
            List<String> own = done.get(peer);
            if (random.nextInt(3) == 0) {
                cluster.submit("north", null, List.of(editOfAResult(random)), _ -> {});
            } else if (!own.isEmpty() && random.nextInt(3) == 0) {
                Edit undo = new Edit.Undo(own.remove(random.nextInt(own.size())), null, List.of());
                cluster.submit(peer, null, List.of(undo), _ -> {});
            } else {
                List<Edit> edits = IntStream.rangeClosed(0, random.nextInt(3))
                        .mapToObj(_ -> editWithIds(peer, random))
                        .toList();
                cluster.submit(peer, null, edits, outcome -> {
                    if (outcome instanceof Outcome.Committed committed) {
                        own.add(committed.transaction());
                    }
                });
            }
            cluster.runFor(1 << random.nextInt(8));
        }
        cluster.runUntilQuiet();

        cluster.hosts().forEach(host -> host.tables().requireSameAs(host.read()));
    }

    /** A grade of 9 is held. */
    private Edit editOfAResult(SplittableRandom random) {
        List<Value> key = List.of(value(random.nextInt(STUDENTS)), value(random.nextInt(COURSES)));
        return random.nextInt(4) == 0
                ? new Edit.Delete(at("north", "result"), key)
                : new Edit.Update(at("north", "result"), key, Map.of(2, value(1 + 2 * random.nextInt(5))));
    }

    /** Students and courses draw their ids from the same few numbers. */
    private Edit editWithIds(String peer, SplittableRandom random) {
        int id = 1 + random.nextInt(8);
        String parent = random.nextBoolean() ? "student" : "course";
        return switch (random.nextInt(6)) {
            case 0, 1 -> insert(at(peer, parent), id, random.nextInt(STUDENTS));
            case 2, 3 -> new Edit.Update(at(peer, parent), anyKey(peer, parent, random), Map.of(0, value(id)));
            case 4 -> new Edit.Update(at(peer, "exam"), anyKey(peer, "exam", random), Map.of(2, value(id)));
            default ->
                new Edit.Upsert(
                        at(peer, "exam"),
                        Map.of(
                                0, anyKey(peer, "student", random).getFirst(),
                                1, anyKey(peer, "course", random).getFirst(),
                                2, value(id)));
        };
    }

    private List<Value> anyKey(String peer, String table, SplittableRandom random) {
        List<List<Value>> keys = List.copyOf(rows(peer, table).keySet());
        return keys.isEmpty()
                ? Collections.nCopies(at(peer, table).key().size(), value(0))
                : keys.get(random.nextInt(keys.size()));
    }

    private Map<List<Value>, List<Value>> rows(String peer, String table) {
        return cluster.host(peer).tables().rows(table);
    }

    private Table at(String peer, String name) {
        return Networks.table(network, peer, name);
    }
}
