package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.definition.NetworkReader;
import org.junit.jupiter.api.Test;

class AttachCommandTest extends WithAttachedPostgres {
    @Test
    void rowsGoBothWaysWithEachSidesOwnIds() throws Exception {
        at("south", "INSERT INTO student VALUES (3, 'Cy', NULL, 0, NULL); INSERT INTO mark VALUES (3, 'L101', 7.5)");
        sql(
                "INSERT INTO \"Sample\" VALUES ('a', '2026-01-02 03:04:05.678+02', '2001-02-03', true, 0.1, E'=1;\\n\"x\" ', '{\"a\":1}')");
        attach();
        awaitRows("SELECT student, course, code, title, grade FROM exam JOIN course ON id = course", "3|1|L101||7.5");
        sql(
                "UPDATE \"Sample\" SET paid = false; UPDATE course SET title = 'Law'; UPDATE student SET name = 'Cyd' WHERE id = 3");
        awaitRows("north", "SELECT id, title FROM course", "[[1,\"Law\"]]");
        assertThat(site.rows("north", "SELECT * FROM sample"))
                .isEqualTo(
                        "[[\"a\",\"2026-01-02T01:04:05.678\",\"2001-02-03\",false,0.1,\"=1;\\n\\\"x\\\" \",\"{\\\"a\\\": 1}\"]]");
        at("south", "INSERT INTO mark VALUES (1, 'A1', 9)");
        awaitRows("SELECT course, grade FROM exam WHERE student = 1", "2|9.0");

        try (Connection application = postgres.connect();
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN; INSERT INTO course (code, title) VALUES ('B2', 'Both')");
            at("south", "INSERT INTO mark VALUES (2, 'B2', 6)");
            awaitRows("north", "SELECT id FROM course WHERE code = 'B2'", "[[4]]");
            statement.execute("COMMIT");
        }
        awaitRows("SELECT course, (SELECT count(*) FROM crosswalk.held) FROM exam WHERE student = 2", "3|0");

        sql("ALTER TABLE student ADD remark text; UPDATE student SET remark = 'kept' WHERE id = 1");
        at("north", "UPDATE student SET locker = 3 - locker WHERE id < 3");
        awaitRows("SELECT locker, remark FROM student WHERE id = 1", "2|kept");

        sql("TRUNCATE exam");
        awaitRows("north", "SELECT count(*) FROM exam", "[[0]]");
        awaitStudents("1|Ada|2|0\n2|Bo|1|0\n3|Cyd||0");

        at("south", "UPDATE student SET credits = 7 WHERE id = 2");
        awaitRows("SELECT credits FROM student WHERE id = 2", "7");
        at("south", "UPDATE student SET note = 'follows her' WHERE id = 2");
        sql("UPDATE student SET id = 20 WHERE id = 2; UPDATE student SET id = 21, name = 'Bob' WHERE id = 20");
        awaitRows(
                "south",
                "SELECT id, name, credits, note FROM student WHERE locker = 1",
                "[[21,\"Bob\",7,\"follows her\"]]");

        sql("UPDATE \"Sample\" SET body = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i)");
        sql("UPDATE \"Sample\" SET code = 'b'");
        awaitRows("north", "SELECT code, length(body) FROM sample", "[[\"b\",32000]]");

        sql("ALTER TABLE student RENAME credits TO points");
        assertThat(attaches.getLast().waitFor()).isNotZero();
        awaitReport("PostgreSQL lacks its column credits");
        try (HttpClient http = HttpClient.newHttpClient()) {
            Clerk monitor = new Clerk(
                    http,
                    Addresses.apiUri(NetworkReader.read(site.net()).peer("north")),
                    Credentials.of(site.net(), "north").token());
            assertThat(monitor.get("/metrics"))
                    .contains(
                            "crosswalk_attach_stopped 1",
                            "crosswalk_attach_sending_lag_seconds",
                            "crosswalk_attach_arrival_lag_seconds");
        }
        awaitRows("SELECT active FROM pg_replication_slots", "f");
        Site.run(0, "attach", site.net(), "north", "--postgres", postgres.url("admin"), "--detach");
        assertThat(sql("SELECT count(*), to_regnamespace('crosswalk') FROM pg_replication_slots"))
                .isEqualTo("0|");
        assertThat(site.client("north").attachment()).isEmpty();
    }

    @Test
    void aCommitThatLosesARaceIsMergedOrHeldAndOverridesOnlyWhatItSaw() throws Exception {
        sql("SET ROLE registrar; CREATE TABLE loan (student bigint REFERENCES student); INSERT INTO loan VALUES (1)");
        at("south", "INSERT INTO student VALUES (7, 'Gus', NULL, 1, NULL)");
        attach();
        awaitStudents("1|Ada|1|0\n2|Bo|2|0\n7|Gus||1");
        awaitAttached(1);
        killAttach();
        at(
                "south",
                "BEGIN; UPDATE student SET credits = 5 WHERE id IN (1, 7); INSERT INTO student VALUES (3, 'Cy', 9, 0, NULL); COMMIT");
        at("north", "DELETE FROM student WHERE id = 2");
        site.settle();
        sql("UPDATE student SET name = name || '!'; UPDATE student SET credits = 2 WHERE id = 7");
        sql("INSERT INTO student VALUES (4, 'Di', 9), (5, 'Ed', NULL); UPDATE student SET name = 'Held' WHERE id = 1");
        sql("UPDATE student SET name = 'Eddy' WHERE id = 5");
        sql("INSERT INTO student VALUES (6, 'Flo', NULL); UPDATE student SET name = 'Later' WHERE id = 1");
        attach();
        awaitRows(
                "north",
                "SELECT id, name, credits FROM student ORDER BY id",
                "[[1,\"Later\",5],[3,\"Cy\",0],[6,\"Flo\",0],[7,\"Gus!\",5]]");
        awaitRows("SELECT name FROM student WHERE locker = 9", "Cy");
        sql("INSERT INTO \"Sample\" (code, at, share) VALUES ('a', now(), 'NaN')");
        awaitReport("1 in crosswalk.held, 1 in crosswalk.orphaned");
        assertThat(sql("SELECT changes FROM crosswalk.orphaned")).contains("Bo!");

        killAttach();
        attach();
        at("south", "UPDATE student SET credits = 6 WHERE id = 1");
        awaitRows("SELECT id, credits FROM student ORDER BY id", "1|6\n3|0\n6|0\n7|5");
        at("south", "UPDATE student SET locker = 8 WHERE id = 4");
        sql("UPDATE \"Sample\" SET share = 0.5");
        awaitRows("north", "SELECT share FROM sample", "[[0.5]]");
        sql("UPDATE student SET credits = 3 WHERE id = 7");
        awaitStudents("1|Later|1|6\n3|Cy|9|0\n4|Di|8|0\n5|Eddy||0\n6|Flo||0\n7|Gus!||3");

        at("north", "DELETE FROM student WHERE id = 1");
        at("north", "INSERT INTO course VALUES (3000000000, 'BIG', 'Too large for an integer')");
        at("north", "DELETE FROM student WHERE id = 6");
        awaitRows("SELECT count(*) FROM student", "5");
        assertThat(sql("SELECT reason FROM crosswalk.held"))
                .contains("a row of loan needs 1 in student", "out of range");
        sql("DELETE FROM loan");
        at("north", "DELETE FROM course");
        awaitRows("SELECT min(id), (SELECT count(*) FROM crosswalk.held) FROM student", "3|0");
    }

    @Test
    void noCommitIsLostOrRepeatedWhenEachOfTheThreeIsKilledUnderLoad() throws Exception {
        attach();
        awaitAttached(1);
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicInteger acknowledged = new AtomicInteger();
        AtomicInteger renames = new AtomicInteger();
        try (ExecutorService pool = Executors.newCachedThreadPool()) {
            // A repeat of the statement changes nothing, and reads the counter from the row that south keeps renaming.
            var application =
                    pool.submit(() -> repeat(isOver, acknowledged, i -> postgres.tryStatement("""
                    WITH new AS (INSERT INTO student VALUES (100 + %d, 'New') ON CONFLICT DO NOTHING RETURNING 1)
                    UPDATE student SET credits = credits + 1 FROM new WHERE id = 1""".formatted(i))));
            var south = pool.submit(() -> repeat(isOver, renames, i -> {
                at("south", "UPDATE student SET name = 'Ada " + i + "' WHERE id = 1");
                return true;
            }));
            try {
                awaitProgress(acknowledged);
                killAttach();
                attach();
                awaitProgress(acknowledged);
                site.kill("north");
                site.up();
                awaitProgress(acknowledged);
                postgres.close();
                postgres.start();
                awaitProgress(acknowledged);
            } finally {
                isOver.set(true);
            }
            application.get();
            south.get();
        }
        awaitStudents("1|Ada %s|1|%s\n2|Bo|2|0".formatted(renames, acknowledged)
                + IntStream.rangeClosed(1, acknowledged.get())
                        .mapToObj(i -> "\n" + (100 + i) + "|New||0")
                        .collect(Collectors.joining()));
    }

    @Test
    void aLostSlotALongStopAndALostDiskHeal() throws Exception {
        attach();
        awaitStudents("1|Ada|1|0\n2|Bo|2|0");
        awaitAttached(1);
        killAttach();
        awaitRows("SELECT active FROM pg_replication_slots", "f");
        sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        // The peer answers 410 for this place, as it does for one that is long past.
        sql("UPDATE crosswalk.state SET event = '0-0'");
        sql(
                "DELETE FROM student WHERE id = 2; INSERT INTO student VALUES (3, 'Cy'); UPDATE student SET credits = 4 WHERE id = 1");
        at(
                "south",
                "INSERT INTO student VALUES (4, 'Di', NULL, 0, NULL); UPDATE student SET name = 'Ade' WHERE id = 1");
        site.settle();
        attach("--pair-by-names");
        awaitStudents("1|Ade|1|4\n3|Cy||0\n4|Di||0");

        killAttach();
        at("south", "INSERT INTO mark VALUES (4, 'L101', 7)");
        site.settle();
        site.client("north").setOffline(true);
        attach();
        awaitRows("SELECT id FROM course", "1");
        sql("INSERT INTO student VALUES (5, 'Ed'); INSERT INTO exam VALUES (5, 1, 8)");
        at("north", "INSERT INTO student VALUES (7, 'Gus', NULL, 0)");
        awaitRows("SELECT max(id) FROM student", "7");
        sql("DELETE FROM student WHERE id = 3");
        awaitRows("north", "SELECT id FROM student ORDER BY id", "[[1],[4],[5],[7]]");
        site.kill("north");
        Files.move(site.data().resolve("north"), scratch.resolve("lost"));
        at("south", "INSERT INTO student VALUES (6, 'Flo', NULL, 0, NULL)");
        site.up();
        awaitStudents("1|Ade|1|4\n4|Di||0\n5|Ed||0\n6|Flo||0\n7|Gus||0");
        awaitRows("SELECT student, course FROM exam ORDER BY 1", "4|1\n5|1");
        awaitRows("north", "SELECT student, course FROM exam ORDER BY 1", "[[4,1],[5,1]]");
    }

    @Test
    void aRenamedColumnKeepsHeldValuesAndANewOneEntersNoDefaults() throws Exception {
        attach();
        awaitAttached(1);
        sql("INSERT INTO \"Sample\" (code, at, share, body) VALUES ('a', now(), 'NaN', 'kept')");
        awaitRows("SELECT count(*) FROM crosswalk.held", "1");
        killAttach();
        String change = """
                ALTER TABLE "Sample" RENAME COLUMN body TO essay; ALTER TABLE student ADD COLUMN room text DEFAULT 'nowhere';
                CREATE TABLE "Élève" (id integer PRIMARY KEY);""";

        sql("SET ROLE registrar;" + change + "ALTER TABLE crosswalk._sample RENAME body TO essay");
        Files.writeString(site.net().resolve("peers/north/schema.sql"), change, StandardOpenOption.APPEND);
        Site.run(0, "apply", site.net());
        attach();
        sql("UPDATE \"Sample\" SET share = 1");

        awaitRows("north", "SELECT essay FROM sample", "[[\"kept\"]]");
        assertThat(site.client("north").why("student", "{\"id\": 1}").findValuesAsText("transaction").stream()
                        .distinct())
                .hasSize(1);
    }

    private static void repeat(AtomicBoolean isOver, AtomicInteger done, IntPredicate step) {
        while (!isOver.get()) {
            done.addAndGet(step.test(done.get() + 1) ? 1 : 0);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    /** Each read on the way must show whole commits, each of which adds a student and a credit. */
    private void awaitProgress(AtomicInteger acknowledged) throws Exception {
        int goal = acknowledged.get() + 20;
        await("south has more commits", () -> {
            JsonNode row = site.client("south")
                    .query(List.of("SELECT count(*), sum(credits) FROM student"))
                    .at("/0/rows/0");
            assertThat(row.path(1).asInt()).isEqualTo(Math.max(0, row.path(0).asInt() - 2));
            return row.path(1).asInt() >= goal;
        });
    }

    @Test
    void aParentThatItMayOnlyReadIsLockedWithoutFiringTriggers() throws Exception {
        sql("""
                CREATE TABLE locker (id integer PRIMARY KEY); INSERT INTO locker SELECT generate_series(1, 4); GRANT SELECT ON locker TO registrar;
                ALTER TABLE student ADD FOREIGN KEY (locker) REFERENCES locker""");
        attach();
        at("south", "INSERT INTO student VALUES (3, 'Cy', 3, 0, NULL)");
        awaitRows("SELECT name FROM student JOIN locker l ON l.id = locker WHERE locker = 3 AND l.xmax <> 0", "Cy");

        sql(
                "CREATE TRIGGER same BEFORE UPDATE ON student FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
        at("south", "INSERT INTO student VALUES (4, 'Di', 4, 0, NULL)");
        awaitRows("SELECT count(*) FROM crosswalk.held WHERE reason LIKE '%GRANT UPDATE%'", "1");
        sql("GRANT UPDATE (id) ON locker TO registrar");
        awaitRows("SELECT name FROM student WHERE locker = 4", "Di");
    }
}
