package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An edit costs the same however many like it came before. North's exams go to south, which invents their course's id, and on to an
 * archive. An office knows the real ids. Each case is played at two sizes, and counts what the disks and the links carry.
 */
class FlatCostsTest {
    private static final int FEW = 100;
    private static final int MANY = 4 * FEW;

    /** Halfway between a flat cost and one that grows with the size, which would be four times as high. */
    private static final double MOST_GROWTH = 2;

    private static final Value LAW = new Value.Text("LAW");

    private record Cost(long reads, long diskBytes, long linkBytes) {}

    /** The office gets none of the updates, so without it every link on their way is up. */
    @ParameterizedTest
    @ValueSource(strings = {"south", "archive", "office"})
    void oneRowIsUpdatedAgainAndAgain(String absent) {
        assertFlat(size -> {
            Run run = new Run();
            run.enter(1, _ -> LAW);
            run.cluster.host(absent).setOffline(true);
            // Else the few updates are over before it counts as away.
            run.cluster.runFor(2_000);
            Cost cost = run.measure(() -> {
                run.times(size, n -> run.regrade(0, LAW, n % 10));
                run.regrade(0, LAW, 10);
                run.cluster.host(absent).setOffline(false);
            });
            assertThat(run.rows("archive", "exam")).singleElement().matches(row -> row.contains(number(10)));
            return cost;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theExamsOfOneCourseAreDeleted(boolean isOldestFirst) {
        assertFlat(size -> {
            Run run = new Run();
            run.enter(size, _ -> LAW);
            Cost cost = run.measure(() -> run.times(
                    size,
                    n -> run.commit(
                            "north",
                            new Edit.Delete(
                                    run.table("north", "exam"),
                                    List.of(number(isOldestFirst ? n : size - 1 - n), LAW)))));
            assertThat(run.rows("archive", "exam")).isEmpty();
            assertThat(run.rows("archive", "course")).isEmpty();
            return cost;
        });
    }

    @Test
    void theExamsOfOneCourseAreHeldOneByOne() {
        assertThatHoldsAreFlat(1);
    }

    @Test
    void allExamsOfOneCourseAreHeldOneByOne() {
        assertThatHoldsAreFlat(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"LAW", "UNKNOWN"})
    void allExamsAreHeldInACourseThatHasAnIdOrIsItselfAtFault(String code) {
        assertFlat(size -> {
            Run run = new Run();
            run.insert("office", "course", number(50), LAW);
            Value grade = number(code.equals("LAW") ? 11 : 5);
            Cost cost = run.measure(
                    () -> run.times(size, n -> run.insert("north", "exam", number(n), new Value.Text(code), grade)));
            assertThat(run.cluster.host("south").engine().status().held()).isEqualTo(size);
            return cost;
        });
    }

    @Test
    void allExamsOfOneCourseAreHeldAndThenCorrectedOneByOne() {
        assertFlat(size -> {
            Run run = new Run();
            run.times(size, n -> run.insert("north", "exam", number(n), LAW, number(11)));
            Cost cost = run.measure(() -> run.times(size, n -> run.regrade(n, LAW, 9)));
            assertThat(run.rows("south", "exam")).hasSize(size);
            return cost;
        });
    }

    @Test
    void theStatusIsAskedForAfterALostDiskWithManyCorrectionsAndFills() {
        Run run = new Run();
        run.enter(FEW, n -> new Value.Text("C" + n));
        for (List<Value> exam : run.rows("south", "exam")) {
            run.commit("south", new Edit.Update(run.table("south", "exam"), exam.subList(0, 2), Map.of(2, number(9))));
            run.commit(
                    "south",
                    new Edit.Update(run.table("south", "course"), exam.subList(1, 2), Map.of(0, exam.getFirst())));
        }
        run.cluster.runUntilQuiet();
        List<List<Value>> exams = run.rows("south", "exam");
        Host south = run.cluster.host("south");
        south.wipe();
        south.start();
        run.cluster.runFor(30_000);
        run.cluster.runUntilQuiet();
        // So that no row is in the heap.
        south.kill();
        south.start();

        long before = south.disk().reads();
        assertThat(south.engine().status().orphans().count()).isZero();
        assertThat(south.disk().reads() - before).isLessThan(FEW / 4);
        run.cluster.runUntilQuiet();
        assertThat(run.rows("south", "exam")).containsExactlyInAnyOrderElementsOf(exams);
    }

    private static void assertThatHoldsAreFlat(int sound) {
        assertFlat(size -> {
            Run run = new Run();
            run.times(sound, n -> run.insert("north", "exam", number(size + n), LAW, number(5)));
            Cost cost = run.measure(() -> run.times(size, n -> {
                run.insert("north", "exam", number(n), LAW, number(11));
                run.insert("north", "exam", number(n), new Value.Text("ART"), number(5));
            }));
            assertThat(run.cluster.host("south").engine().status().held()).isEqualTo(size);
            assertThat(run.rows("south", "exam")).hasSize(size + sound);
            return cost;
        });
    }

    @Test
    void examsAreEnteredInACourseWhoseFirstIsHeld() {
        assertFlat(size -> {
            Run run = new Run();
            run.insert("north", "exam", number(size), LAW, number(11));
            Cost cost = run.measure(() -> run.enter(size, _ -> LAW));
            assertThat(run.cluster.host("south").engine().status().held()).isOne();
            assertThat(run.rows("south", "exam")).hasSize(size);
            return cost;
        });
    }

    @Test
    void anOfficeGivesRealIdsWhileExamsAreRegraded() {
        int examsOfCourse = 5;
        assertFlat(size -> {
            Run run = new Run();
            IntFunction<Value> course = exam -> new Value.Text("C" + exam / examsOfCourse);
            run.enter(size, course);
            Cost cost = run.measure(() -> run.times(size, n -> {
                run.regrade(n, course.apply(n), 9);
                if (n % examsOfCourse == 2) {
                    run.insert("office", "course", number(n), course.apply(n));
                }
            }));
            assertThat(run.rows("archive", "exam")).hasSize(size).allMatch(row -> row.contains(number(9)));
            assertThat(run.cluster.host("archive").engine().status().placeholders())
                    .isZero();
            return cost;
        });
    }

    @Test
    void examsAreEnteredAndRegradedInACourseThatHasItsRealId() {
        assertFlat(size -> {
            Run run = new Run();
            run.insert("office", "course", number(50), LAW);
            Cost cost = run.measure(() -> {
                run.enter(size, _ -> LAW);
                run.times(size, n -> run.regrade(n, LAW, 9));
            });
            assertThat(run.rows("archive", "exam")).hasSize(size).allMatch(row -> row.contains(number(50)));
            return cost;
        });
    }

    @Test
    @ExpectedToFail("a live edit beside a returning campus's backlog costs more the longer that is")
    void aLiveEditDoesNotWaitForABacklog() {
        long few = workBeforeLiveEditShows(5 * FEW);
        long many = workBeforeLiveEditShows(5 * MANY);
        assertThat((double) many).isLessThan(MOST_GROWTH * few);
    }

    /** The most that the disks carry between the commit of one of the office's edits and its step at the archive. */
    private static long workBeforeLiveEditShows(int backlog) {
        // Both backlogs are many times what an origin may have under way.
        Run run = new Run(new Timing(2, 10, 40, 500, 8_000, new Limits(100, 16_384, 256)));
        run.cluster.host("north").setOffline(true);
        run.enter(backlog, exam -> new Value.Text("C" + exam / 20));
        run.cluster.host("north").setOffline(false);
        long most = 0;
        for (int id = 0; run.cluster.host("archive").tables().rows("exam").size() < backlog; id++) {
            List<Value> key = List.of(number(id));
            long before = run.total().diskBytes();
            run.insert("office", "course", number(id), new Value.Text("live " + id));
            assertThat(run.cluster.runUntil(
                            () -> run.cluster
                                    .host("archive")
                                    .tables()
                                    .rows("course")
                                    .containsKey(key),
                            10_000))
                    .isTrue();
            most = Math.max(most, run.total().diskBytes() - before);
        }
        return most;
    }

    private static void assertFlat(IntFunction<Cost> ofSize) {
        Cost few = ofSize.apply(FEW);
        Cost many = ofSize.apply(MANY);
        double most = MOST_GROWTH * MANY / FEW;
        assertThat((double) many.reads()).as("reads").isLessThan(most * few.reads());
        assertThat((double) many.diskBytes()).as("bytes on disk").isLessThan(most * few.diskBytes());
        assertThat((double) many.linkBytes()).as("bytes sent").isLessThan(most * few.linkBytes());
    }

    private static Value number(int n) {
        return new Value.Int(n);
    }

    private static final class Run implements Observer {
        private final Network network = network();
        private final Cluster cluster;
        private long sent;

        Run() {
            this(Timing.USUAL);
        }

        Run(Timing timing) {
            cluster = new Cluster(network, 1, timing, this);
            cluster.startAll();
            cluster.runUntilQuiet();
        }

        @Override
        public void sent(String from, String to, byte[] frame) {
            sent += frame.length;
        }

        Cost measure(Runnable work) {
            Cost before = total();
            work.run();
            cluster.runUntilQuiet();
            Cost after = total();
            return new Cost(
                    after.reads() - before.reads(),
                    after.diskBytes() - before.diskBytes(),
                    after.linkBytes() - before.linkBytes());
        }

        Cost total() {
            List<MemoryStore> disks = cluster.hosts().stream().map(Host::disk).toList();
            return new Cost(
                    disks.stream().mapToLong(MemoryStore::reads).sum(),
                    disks.stream().mapToLong(MemoryStore::bytes).sum(),
                    sent);
        }

        void enter(int exams, IntFunction<Value> course) {
            times(exams, n -> insert("north", "exam", number(n), course.apply(n), number(5)));
            cluster.runUntilQuiet();
        }

        void times(int count, IntConsumer action) {
            IntStream.range(0, count).forEach(action);
        }

        void insert(String peer, String table, Value... values) {
            Map<Integer, Value> cells = new HashMap<>();
            List.of(values).forEach(value -> cells.put(cells.size(), value));
            commit(peer, new Edit.Insert(table(peer, table), cells));
        }

        void regrade(int student, Value course, int grade) {
            commit(
                    "north",
                    new Edit.Update(
                            table("north", "exam"), List.of(number(student), course), Map.of(2, number(grade))));
        }

        void commit(String peer, Edit edit) {
            assertThat(cluster.commit(peer, null, List.of(edit))).isInstanceOf(Outcome.Committed.class);
        }

        Table table(String peer, String name) {
            return network.peer(peer).tables().get(name);
        }

        List<List<Value>> rows(String peer, String table) {
            return new ArrayList<>(cluster.host(peer).tables().rows(table).values());
        }
    }

    private static Network network() {
        String course = "CREATE TABLE course (id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE);";
        String exam =
                "CREATE TABLE exam (student INT, course INT REFERENCES course, grade INT%s, PRIMARY KEY (student, course));";
        Map<String, String> files = new TreeMap<>(Map.of(
                "peers/north/schema.sql",
                "CREATE TABLE exam (student INT, course TEXT, grade INT, PRIMARY KEY (student, course));",
                "peers/office/schema.sql",
                course,
                "peers/south/schema.sql",
                course.replace("UNIQUE", "UNIQUE CHECK (code <> 'UNKNOWN')") + exam.formatted(" CHECK (grade <= 10)"),
                "peers/archive/schema.sql",
                course + exam.formatted(""),
                "mappings/all.map",
                """
                    mapping exams: north.exam(student: s, course: k, grade: g)
                      -> south.course(id: c, code: k), south.exam(student: s, course: c, grade: g).
                    mapping ids: office.course(id: c, code: k) -> south.course(id: c, code: k).
                    mapping courses: south.course(id: c, code: k) -> archive.course(id: c, code: k).
                    mapping records: south.exam(student: s, course: c, grade: g), south.course(id: c, code: k)
                      -> archive.exam(student: s, course: c, grade: g), archive.course(id: c, code: k).
                    """));
        for (String peer : List.of("north", "office", "south", "archive")) {
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
        }
        return NetworkReader.read(files);
    }
}
