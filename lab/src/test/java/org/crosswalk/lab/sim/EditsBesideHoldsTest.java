package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 2, judged without the meaning: a peer shows all of each transaction that it does not list as held, and nothing of the others. */
class EditsBesideHoldsTest {
    /** The host's tables, and the head of the mapping that fills them. */
    enum Shape {
        FLAT(
                "",
                "course INTEGER, title INTEGER, credits INTEGER",
                "host.exam(student: s, course: k, title: t, credits: c, grade: g, room: r)"),
        BY_CODE(
                "code INTEGER PRIMARY KEY, title INTEGER, credits INTEGER",
                "course INTEGER REFERENCES course",
                "host.exam(student: s, course: k, grade: g, room: r), host.course(code: k, title: t, credits: c)"),
        WITH_IDS(
                "code INTEGER NOT NULL UNIQUE, title INTEGER, credits INTEGER, id INTEGER PRIMARY KEY",
                "course INTEGER REFERENCES course",
                "host.exam(student: s, course: i, grade: g, room: r), host.course(id: i, code: k, title: t, credits: c)");

        private final String course;
        private final String ofExam;
        private final String head;

        Shape(String course, String ofExam, String head) {
            this.course = course;
            this.ofExam = ofExam;
            this.head = head;
        }

        Network network() throws IOException {
            List<String> lines = new ArrayList<>(List.of(
                    "peer home: " + Register.SCHEMA.replace('\n', ' '),
                    "peers host and far: CREATE TABLE student (id INTEGER PRIMARY KEY, name INTEGER);",
                    "student is copied: home -> host -> far"));
            if (this != FLAT) {
                lines.addAll(List.of(
                        "peers host and far: CREATE TABLE course (" + course + ");", "course is copied: host -> far"));
            }
            lines.addAll(List.of(
                    "peers host and far: CREATE TABLE exam (student INTEGER REFERENCES student, grade INTEGER CHECK (grade > 0), room INTEGER, "
                            + ofExam + ", PRIMARY KEY (student, course));",
                    "exam is copied: host -> far",
                    "mapping m: home.result(student: s, module: m, grade: g, room: r), home.module(id: m, code: k, title: t, credits: c) -> "
                            + head + "."));
            return Scenario.networkOf(lines);
        }

        List<List<Value>> exams(Tables tables) {
            return tables.rows("exam").values().stream()
                    .map(exam -> Stream.of(
                                    tables.rows("student").get(exam.subList(0, 1)),
                                    this == FLAT
                                            ? exam.subList(3, 6)
                                            : tables.rows("course")
                                                    .getOrDefault(exam.subList(3, 4), List.of())
                                                    .subList(0, 3),
                                    exam.subList(1, 3))
                            .flatMap(List::stream)
                            .toList())
                    .toList();
        }
    }

    private static final int TRANSACTIONS = 12;

    @ParameterizedTest
    @EnumSource
    void examsAreWhatTheOtherTransactionsMakeThem(Shape shape) throws IOException {
        Network network = shape.network();
        assertThat(LongStream.range(0, 40).boxed().flatMap(seed -> play(shape, network, seed).stream()))
                .isEmpty();
    }

    @Test
    void aCourseShowsNoValueOfAHeldTransactionThatDidNotSendIt() throws IOException {
        Network network = Shape.BY_CODE.network();
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        Table module = Networks.table(network, "home", "module");
        Table result = Networks.table(network, "home", "result");
        for (List<Edit> edits : List.of(
                List.of(
                        Networks.insert(Networks.table(network, "home", "student"), 1, 1),
                        Networks.insert(module, 1, 1, 1, 1),
                        Networks.insert(module, 2, 2, 2, 2)),
                List.of(Networks.insert(result, 1, 1, -1, 1), Networks.update(module, 2, 2, 99)),
                List.of(Networks.insert(result, 1, 2, 5, 1)))) {
            cluster.commit("home", null, edits);
            cluster.runUntilQuiet();
        }
        assertThat(cluster.host("host").tables().rows("course").values())
                .noneMatch(row -> row.contains(Networks.value(99)));
    }

    /** Returns the story of the first wrong read. */
    static Optional<String> play(Shape shape, Network network, long seed) {
        Register register = new Register(network, new Random(seed));
        Cluster cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {});
        cluster.startAll();
        List<String> ids = new ArrayList<>();
        StringBuilder story = new StringBuilder(shape + ", seed " + seed);
        while (ids.size() < TRANSACTIONS) {
            List<Edit> edits = register.nextIsAnUndo()
                    ? List.of(new Edit.Undo(ids.getLast(), null, List.of()))
                    : register.nextTransaction();
            story.append("\n%d: %s"
                    .formatted(
                            ids.size(),
                            edits.stream().map(EditsBesideHoldsTest::text).toList()));
            ids.add(((Outcome.Committed) cluster.commit("home", null, edits)).transaction());
            cluster.runUntilQuiet();
            for (String peer : List.of("host", "far")) {
                List<String> held = cluster.host(peer).engine().held(null, TRANSACTIONS).stream()
                        .map(Hold::transaction)
                        .toList();
                IntPredicate shows = txn -> !held.contains(ids.get(txn));
                List<List<Value>> shown = shape.exams(cluster.host(peer).tables());
                if (!register.hasExams(shown, shows)) {
                    return Optional.of("%s%n%s holds %s, and shows %s"
                            .formatted(
                                    story,
                                    peer,
                                    IntStream.range(0, ids.size())
                                            .filter(shows.negate())
                                            .boxed()
                                            .toList(),
                                    texts(shown)));
                }
            }
        }
        return Optional.empty();
    }

    private static List<String> texts(List<List<Value>> rows) {
        return rows.stream().map(Constraints::text).sorted().toList();
    }

    private static String text(Edit edit) {
        return switch (edit) {
            case Edit.Insert insert ->
                "insert " + insert.table().name()
                        + Constraints.text(List.copyOf(new TreeMap<>(insert.cells()).values()));
            case Edit.Update update ->
                "update " + update.table().name() + Constraints.text(update.key()) + " to "
                        + update.table()
                                .describe(
                                        List.copyOf(update.cells().keySet()),
                                        List.copyOf(update.cells().values()));
            case Edit.Delete delete -> "delete " + delete.table().name() + Constraints.text(delete.key());
            default -> edit.toString();
        };
    }
}
