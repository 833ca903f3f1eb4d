package org.crosswalk.host.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.sql.FakeEngine.ask;
import static org.crosswalk.host.sql.FakeEngine.put;
import static org.crosswalk.host.sql.FakeEngine.remove;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.cli.LoopDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FollowerTest {
    private static final String NAMES = "SELECT name FROM student ORDER BY id";
    private static final String COUNT = "SELECT count(*) FROM student";
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private final FakeEngine engine = new FakeEngine();

    @TempDir
    private Path folder;

    @Test
    void aQuerySeesEveryPublishedStepAndNoOther() {
        try (SqlTables tables = engine.open(folder.resolve("odd ?name=#%20"))) {
            assertThat(ask(tables, NAMES)).isEqualTo("[]");
            tables.publish(engine.step(put("student", 1, "Ada"), put("student", 2, "Bo")));
            List<Step> later = engine.step(remove("student", 1), put("student", 2, "Bob"));
            assertThat(ask(tables, NAMES)).isEqualTo("[[\"Ada\"],[\"Bo\"]]");
            tables.publish(later);
            assertThat(ask(tables, NAMES)).isEqualTo("[[\"Bob\"]]");
        }
    }

    @Test
    void aRestartCatchesUpFromTheKeptSteps() throws InterruptedException {
        engine.forgotten = writeDurably(students(1, 3));
        IntStream.range(4, 200).forEach(id -> engine.step(put("student", id, "late")));
        try (SqlTables tables = engine.open(folder)) {
            assertThat(ask(tables, COUNT)).isEqualTo("[[199]]");
            assertThat(engine.pagesRead).hasValue(0);
        }
    }

    @Test
    void theFilesOfARunningCopyAreEnoughToGoOn(@TempDir Path image) throws IOException {
        try (SqlTables tables = engine.open(folder)) {
            for (int i = 0; i < 20; i++) {
                tables.publish(engine.step(students(i * 50, 50)));
                ask(tables, COUNT);
            }
            Files.copy(file(), image.resolve("tables.db"));
            Files.copy(folder.resolve("tables.db" + Checksums.SUFFIX), image.resolve("tables.db" + Checksums.SUFFIX));
            // A power cut may leave any part of the log.
            byte[] log = Files.readAllBytes(folder.resolve("tables.db-wal"));
            Files.write(image.resolve("tables.db-wal"), Arrays.copyOf(log, log.length * 2 / 3));
        }
        assertCount(engine.open(image), 1000);
    }

    @Test
    void afterAPowerCutItGoesOnFromWhatWasSavedWhateverBecameOfTheFile(@TempDir Path image) throws Exception {
        engine.forgotten = writeDurably(students(1, 5000));
        try (SqlTables tables =
                new SqlTables(folder, FakeEngine.NORTH, 1, engine.lastStep(), engine, Duration.ofHours(1), LIMIT)) {
            // The disk gets none of the file's later pages, and all of the latest log.
            Files.copy(file(), image.resolve("tables.db"));
            for (int id = 1; id <= 300; id++) {
                tables.publish(engine.step(remove("student", id * 16)));
                ask(tables, "SELECT 1");
            }
            for (String suffix : List.of("-wal", Checksums.SUFFIX, SavedCopy.SUFFIX)) {
                Files.copy(folder.resolve("tables.db" + suffix), image.resolve("tables.db" + suffix));
            }
        }
        assertCount(engine.open(image), 4700);
        assertThat(engine.pagesRead).as("it is not rebuilt").hasValue(0);
    }

    @Test
    void afterAStopItGoesOnFromTheFile() throws IOException {
        try (SqlTables tables = new SqlTables(folder, FakeEngine.NORTH, 1, 0, engine, Duration.ofHours(1), LIMIT)) {
            tables.publish(engine.step(students(1, 3)));
            ask(tables, COUNT);
        }
        engine.forgotten = engine.lastStep();
        assertCount(engine.open(folder), 3);
        assertThat(engine.pagesRead).hasValue(0);
    }

    @Test
    void itIsKeptIfTheDiskHasRoomForACommitAndNoneForItsCheckpoint() throws Exception {
        LoopDisk disk = LoopDisk.mount(folder.resolve("image"), folder.resolve("disk"));
        try (SqlTables tables = engine.open(disk.folder())) {
            tables.publish(engine.step(students(1, 3)));
            assertThat(ask(tables, COUNT)).isEqualTo("[[3]]");
            engine.betweenPages = () -> {
                throw new IllegalStateException("the store has failed too");
            };
            disk.fillUpTo(14 << 20);

            tables.publish(engine.step(IntStream.range(4, 54)
                    .mapToObj(id -> put("student", id, "n".repeat(100_000)))
                    .toArray(Step.Change[]::new)));
            assertThat(ask(tables, COUNT)).isEqualTo("[[53]]");
            tables.publish(engine.step(remove("student", 1)));
            assertThat(ask(tables, COUNT)).isEqualTo("[[52]]");

            disk.makeRoom();
            tables.publish(engine.step(remove("student", 2)));
            await("it is written", () -> tables.durableStep() == engine.lastStep());
            assertThat(ask(tables, COUNT)).isEqualTo("[[51]]");
        } finally {
            disk.unmount();
        }
    }

    @Test
    void itIsOverdueWhileARebuildOutlastsAQuery() throws Exception {
        Semaphore pages = new Semaphore(0);
        engine.step(students(1, 3));
        engine.betweenPages = () -> {
            pages.acquireUninterruptibly();
            pages.release();
        };
        try (SqlTables tables = engine.open(folder, FakeEngine.NORTH, 1, Duration.ofMillis(50))) {
            try {
                await("it is overdue", tables::isOverdue);
            } finally {
                pages.release();
            }
            await("it is no longer", () -> !tables.isOverdue());
        }
    }

    @Test
    void itIsRebuiltIfTheStepsAreGone() throws InterruptedException {
        writeDurably(students(1, 3));
        engine.step(remove("student", 1));
        engine.forgotten = engine.lastStep();
        assertCount(engine.open(folder), 2);
    }

    @Test
    void itIsRebuiltIfItIsMissingOrUnreadable() throws Exception {
        writeDurably(students(1, 5000));
        Files.delete(file());
        assertCount(engine.open(folder), 5000);
        Files.writeString(file(), "not a database".repeat(100));
        assertCount(engine.open(folder), 5000);
    }

    @Test
    void itIsRebuiltIfAQueryFindsDamage() throws Exception {
        writeDurably(students(1, 5000));
        byte[] bytes = Files.readAllBytes(file());
        Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 7);
        Files.write(file(), bytes);
        try (SqlTables tables = engine.open(folder)) {
            assertThatThrownBy(() -> ask(tables, COUNT)).hasMessageContaining("try again");
            assertThat(ask(tables, COUNT)).isEqualTo("[[5000]]");
        }
    }

    @Test
    void aCopyThatIsAheadOfTheEngineIsDroppedAtOnce() throws InterruptedException {
        writeDurably(students(1, 3));
        FakeEngine afterPowerCut = new FakeEngine();
        afterPowerCut.open(folder).close();
        afterPowerCut.step(put("student", 9, "Other"));
        assertCount(afterPowerCut.open(folder), 1);
    }

    @Test
    void itIsRebuiltForAnotherSeriesOrSchema() throws InterruptedException {
        writeDurably(students(1, 3));
        FakeEngine other = new FakeEngine();
        other.step(put("student", 9, "Other"));
        Peer north = FakeEngine.NORTH;
        LinkedHashMap<String, Table> fewer = new LinkedHashMap<>(north.tables());
        fewer.remove("account");
        assertCount(other.open(folder, new Peer("north", north.api(), null, fewer, north.trust()), 2, LIMIT), 1);
        try (SqlTables tables = other.open(folder, north, 2, LIMIT)) {
            assertThat(ask(tables, COUNT, "SELECT * FROM account")).isEqualTo("[[1]] []");
        }
    }

    @Test
    void itGainsATableAColumnAndAnIndexWithoutBeingRebuilt() throws Exception {
        String student = "CREATE TABLE student (id INT PRIMARY KEY, name TEXT";
        Peer before = peerWith(student + "); CREATE INDEX i ON student (name);");
        Peer after = peerWith(student + ", year INT UNIQUE); CREATE TABLE note (id INT PRIMARY KEY);");
        List<Value> ada = List.of(new Value.Int(1), new Value.Text("Ada"));
        try (SqlTables tables = engine.open(folder, before, 1, LIMIT)) {
            tables.publish(engine.step(new Step.Change(before.tables().get("student"), ada.subList(0, 1), ada)));
            TestNetwork.await("it is in the file", () -> tables.durableStep() == 1);
        }
        engine.betweenPages = () -> {
            throw new IllegalStateException("it is being rebuilt");
        };
        for (int opening = 0; opening < 2; opening++) {
            try (SqlTables tables = engine.open(folder, after, 1, LIMIT)) {
                assertThat(ask(tables, "SELECT name FROM student WHERE year IS NULL", "SELECT * FROM note"))
                        .isEqualTo("[[\"Ada\"]] []");
            }
        }
    }

    @Test
    void oldRowsHaveTheDefaultsOfNewColumnsAsNewRowsDo() throws Exception {
        String student = "CREATE TABLE student (id INT PRIMARY KEY";
        Peer before = peerWith(student + ");");
        Peer after = peerWith(student + """
                , a INT NOT NULL DEFAULT -9223372036854775807, b TEXT DEFAULT 'it''s é', c TEXT DEFAULT '', d TEXT DEFAULT '07',
                e REAL DEFAULT 1.0, f REAL DEFAULT -0.1, g DECIMAL(5, 2) DEFAULT 1.5, h BOOLEAN DEFAULT TRUE,
                i DATE DEFAULT '1960-01-02', j TIMESTAMP DEFAULT '2020-01-02 03:04:05', k REAL DEFAULT 1.2345678901234567e300);""");
        List<Value> one = List.of(new Value.Int(1));
        List<Value> two = List.of(new Value.Int(2));
        try (SqlTables tables = engine.open(folder, before, 1, LIMIT)) {
            tables.publish(engine.step(new Step.Change(before.tables().get("student"), one, one)));
            TestNetwork.await("it is in the file", () -> tables.durableStep() == 1);
        }
        engine.betweenPages = () -> {
            throw new IllegalStateException("it is being rebuilt");
        };
        try (SqlTables tables = engine.open(folder, after, 1, LIMIT)) {
            tables.publish(engine.step(new Step.Change(after.tables().get("student"), two, two)));
            String columns = "a, b, c, d, e / 2, f, g, h, i, j, k FROM student";
            assertThat(ask(tables, "SELECT " + columns + " WHERE id = 1"))
                    .isEqualTo(ask(tables, "SELECT " + columns + " WHERE id = 2"))
                    .contains("it's é", "0.5");
            assertThat(ask(tables, "SELECT count(*) FROM (SELECT DISTINCT " + columns.replace("e / 2", "e") + ") t"))
                    .isEqualTo("[[1]]");
        }
    }

    private static Peer peerWith(String schema) {
        return NetworkReader.read(
                        Map.of("peers/north/peer.toml", "api = \"north:1\"", "peers/north/schema.sql", schema))
                .peer("north");
    }

    @Test
    void aRebuildWhileRowsMoveShowsOnlyWholeSteps() {
        engine.step(students(100, 5000));
        try (SqlTables tables = engine.open(folder)) {
            // Each step moves a row from a page that is still to be read to one that has been.
            engine.betweenPages = () -> {
                long step = engine.lastStep();
                tables.publish(engine.step(remove("student", 5100 - step), put("student", step, "moved")));
            };
            assertThat(ask(tables, COUNT)).isEqualTo("[[5000]]");
        }
    }

    @Test
    void aQueryIsToldWhyTheCopyCannotCatchUpAndALaterOneSucceeds() throws Exception {
        engine.step(students(1, 3));
        engine.betweenPages = () -> {
            throw new IllegalStateException("the disk is full");
        };
        try (SqlTables tables = engine.open(folder)) {
            assertThatThrownBy(() -> ask(tables, COUNT)).hasMessageEndingWith("the disk is full");
            engine.betweenPages = () -> {};
            TestNetwork.await("the copy has caught up", () -> tables.durableStep() == 1);
            assertThat(ask(tables, COUNT)).isEqualTo("[[3]]");
        }
    }

    @Test
    void aSlowQueryKeepsItsSnapshotAndHoldsNobodyUp() throws IOException {
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(students(0, 1)));
            List<Value> counts = new ArrayList<>();
            tables.query(List.of(COUNT, COUNT), List.of(), null, new Results() {
                @Override
                public void begin(List<String> columns) {}

                @Override
                public void row(List<Value> row) {
                    counts.addAll(row);
                }

                @Override
                public void end() {
                    // These are more rows than wait in memory, so some come back through the feed.
                    List<List<Step>> steps = IntStream.range(0, 40)
                            .mapToObj(i -> engine.step(students(i * 1000, 1000)))
                            .toList();
                    steps.forEach(tables::publish);
                    assertThat(CompletableFuture.supplyAsync(() -> ask(tables, COUNT))
                                    .join())
                            .isEqualTo("[[40000]]");
                }
            });
            assertThat(counts).containsExactly(new Value.Int(1), new Value.Int(1));
        }
    }

    @Test
    void slowQueriesThatAlwaysOverlapDoNotLetTheLogGrow() throws Exception {
        String name = "x".repeat(100_000);
        Deque<SlowQuery> running = new ArrayDeque<>();
        try (SqlTables tables = engine.open(folder)) {
            long longestLog = 0;
            for (int round = 0; round < 40; round++) {
                running.add(new SlowQuery(tables));
                tables.publish(engine.step(IntStream.range(0, 20)
                        .mapToObj(id -> put("student", id, engine.lastStep() + name))
                        .toArray(Step.Change[]::new)));
                assertThat(SqlTables.retrying(() -> ask(tables, COUNT))).isEqualTo("[[20]]");
                longestLog = Math.max(longestLog, Files.size(folder.resolve("tables.db-wal")));
                if (running.size() == 2) {
                    running.remove().finish();
                }
            }
            running.remove().finish();
            assertThat(longestLog).as("of 160 MB that were written").isLessThan(64 << 20);
        }
    }

    @Test
    void slowQueriesThatAlwaysOverlapDoNotKeepItFromBeingSaved() throws Exception {
        try (SqlTables tables = engine.open(folder)) {
            SlowQuery earlier = new SlowQuery(tables);
            // Whenever a step is applied, a query runs that began before it.
            for (int round = 0; round < 40 && tables.durableStep() == 0; round++) {
                tables.publish(engine.step(students(round, 1)));
                SlowQuery later = new SlowQuery(tables);
                tables.publish(engine.step(students(round, 1)));
                earlier.finish();
                earlier = later;
                Thread.sleep(50);
            }
            long saved = tables.durableStep();
            earlier.finish();

            assertThat(saved).isPositive();
        }
    }

    @Test
    void closingBreaksOffASlowQueryAndKeepsTheFile() throws Exception {
        SlowQuery slow;
        try (SqlTables tables = new SqlTables(folder, FakeEngine.NORTH, 1, 0, engine, Duration.ofHours(1), LIMIT)) {
            tables.publish(engine.step(students(1, 3)));
            slow = new SlowQuery(tables);
        }
        engine.forgotten = engine.lastStep();

        assertThat(folder.resolve("tables.db-wal")).doesNotExist();
        assertThatThrownBy(slow::finish)
                .hasRootCauseMessage(QueryException.closed().getMessage());
        assertCount(engine.open(folder), 3);
        assertThat(engine.pagesRead).as("it is not rebuilt").hasValue(0);
    }

    @Test
    void itIsRebuiltIfTheDiskHasNoRoomBesideTheSavedCopy() throws Exception {
        LoopDisk disk = LoopDisk.mount(folder.resolve("image"), folder.resolve("disk"));
        try {
            try (SqlTables tables = engine.open(disk.folder())) {
                tables.publish(engine.step(IntStream.range(0, 40)
                        .mapToObj(id -> put("student", id, "n".repeat(100_000)))
                        .toArray(Step.Change[]::new)));
                await("it is saved", () -> tables.durableStep() == 1);
            }
            engine.step(
                    IntStream.range(1, 40).mapToObj(id -> remove("student", id)).toArray(Step.Change[]::new));
            Files.delete(disk.folder().resolve("tables.db"));
            Files.delete(disk.folder().resolve("tables.db" + Checksums.SUFFIX));
            disk.fillUpTo(2 << 20);

            assertCount(engine.open(disk.folder()), 1);
        } finally {
            disk.unmount();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void otherProgramsStayLockedOutAfterASaving() throws Exception {
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(students(1, 3)));
            await("it is saved", () -> tables.durableStep() == 1);

            String inode = ":" + Files.getAttribute(file(), "unix:ino") + " ";
            assertThat(Files.readAllLines(Path.of("/proc/locks")))
                    .anyMatch(lock ->
                            lock.contains(" WRITE " + ProcessHandle.current().pid() + " ") && lock.contains(inode));
        }
    }

    /** A request that has its snapshot once it is constructed, and goes on with more statements until it is told to end. */
    private static final class SlowQuery implements Results {
        private final CountDownLatch started = new CountDownLatch(1);
        private final CountDownLatch mayEnd = new CountDownLatch(1);
        private final FutureTask<Boolean> answered;

        SlowQuery(SqlTables tables) throws InterruptedException {
            answered = new FutureTask<>(() -> SqlTables.retrying(() -> {
                tables.query(Collections.nCopies(500, "SELECT 1"), List.of(), null, this);
                return true;
            }));
            Thread.ofPlatform().daemon().start(answered);
            started.await();
        }

        void finish() throws Exception {
            mayEnd.countDown();
            assertThat(answered.get()).isTrue();
        }

        @Override
        public void begin(List<String> columns) throws IOException {
            started.countDown();
            try {
                var _ = mayEnd.await(50, TimeUnit.MILLISECONDS);
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        }

        @Override
        public void row(List<Value> row) {}

        @Override
        public void end() {}
    }

    /** Nobody asks, so it is the timer that makes the step durable. */
    private long writeDurably(Step.Change... changes) throws InterruptedException {
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(changes));
            while (tables.durableStep() < engine.lastStep()) {
                Thread.sleep(10);
            }
            return tables.durableStep();
        }
    }

    private Path file() {
        return folder.resolve("tables.db");
    }

    private static void assertCount(SqlTables opened, int count) {
        try (opened) {
            assertThat(ask(opened, COUNT)).isEqualTo("[[" + count + "]]");
        }
    }

    private static Step.Change[] students(int firstId, int count) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(id -> put("student", id, "student " + id))
                .toArray(Step.Change[]::new);
    }
}
