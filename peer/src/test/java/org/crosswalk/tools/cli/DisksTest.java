package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What befalls north's disk, on real processes. North and south exchange students, and keep their exams to themselves. */
@Timeout(300)
class DisksTest {
    @TempDir
    Path folder;

    private Site site;
    private Path north;
    private LoopDisk disk;

    @BeforeEach
    void define() throws IOException {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        north = site.data().resolve("north");
        new TestNetwork(site.net())
                .campus("north")
                .campus("south")
                .students("north", "south")
                .students("south", "north");
    }

    @AfterEach
    void down() throws InterruptedException {
        site.down();
        if (disk != null) {
            disk.unmount();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPowerCutLosesNothingAcknowledged(boolean hasJournal) throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), north, hasJournal);
        site.up("north");
        long flushes = disk.flushes();
        PeerClient client = site.client("north");
        AtomicInteger acknowledged = new AtomicInteger();
        Thread clerk = Thread.ofPlatform().start(() -> {
            try {
                while (true) {
                    client.commit(insertStudents(acknowledged.get(), 5));
                    acknowledged.addAndGet(5);
                }
            } catch (IOException _) {
                // The power has gone.
            }
        });
        await("there is something to lose", () -> acknowledged.get() > 500 && site.students("north") > 0);
        site.kill("north");
        clerk.join();
        assertThat(disk.flushes() - flushes)
                .as("two for each commit")
                .isGreaterThanOrEqualTo(acknowledged.get() / 5 * 2L);
        Path unsynced = Files.writeString(north.resolve("unsynced"), "this shows that the cut is real");
        disk.cutPower();
        assertThat(unsynced).doesNotExist();

        site.up("north");
        assertThat(site.students("north")).isIn(acknowledged.get(), acknowledged.get() + 5);
        site.client("north").commit(insertStudents(acknowledged.get(), 5));
        assertThat(site.students("north")).isEqualTo(acknowledged.get() + 5);
    }

    @Test
    void aFullDiskRefusesEditsAndRecoversWhenThereIsRoom() throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), north);
        site.up();
        PeerClient client = site.client("north");
        client.commit(insertStudents(0, 10));

        disk.fillUpTo(1 << 20);
        await("north notices", () -> client.get("/v1/status").has("problem"));
        assertError(() -> client.commit(insertStudents(10, 10)), 507, "disk is full");
        site.client("south").commit(insertStudents(100, 10));
        await("what south enters still arrives", () -> site.students("north") == 20);

        disk.fillUpTo(0);
        // More than fits into the space that the store has reserved for its log.
        site.client("south").commit(insertStudents(1000, 15_000));
        await("a write has failed", () -> client.status().state().equals("failed"));
        assertError(() -> client.commit(insertStudents(10, 10)), 507, "disk is full");
        assertThat(site.students("north")).isEqualTo(20);
        assertThat(run(1, "status", site.net())).contains("disk is full");

        disk.makeRoom();
        await("north is ready", () -> client.status().state().equals("ready"));
        client.commit(insertStudents(10, 10));
        site.settle();
        assertThat(List.of(site.students("north"), site.students("south"))).containsOnly(15_030);

        site.kill("north");
        disk.keepFull();
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("No space left");
        disk.makeRoom();
        site.up();
        assertThat(site.students("north")).isEqualTo(15_030);
    }

    @Test
    void aTornTailIsDroppedAndDamageBeforeItIsRefused() throws Exception {
        site.up();
        site.client("north").commit(insertStudents(0, 10));
        site.kill("north");
        Files.writeString(largest(".log"), "half of a record", StandardOpenOption.APPEND);
        site.up();
        // The log is compressed, and keeps only a name like no other as it is.
        String students = new String(insertStudents(10, 10), ISO_8859_1).replace("student 15", "Xanthe Wojcik-Quay");
        site.client("north").commit(students.getBytes(ISO_8859_1));
        site.settle();
        assertThat(site.students("north")).isEqualTo(20);

        site.kill("north");
        replace(largest(".log"), "Wojcik", "Wojkic");
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("the store is damaged");
        PrivateFiles.deleteAll(north);
        site.up();
        site.settle();
        assertThat(site.students("north")).isEqualTo(20);
    }

    @Test
    void damageToTheTablesIsMendedAndDamageToTheStoreIsReported() throws Exception {
        String name = "SELECT name FROM student WHERE id = 1234";
        site.up("north");
        site.client("north").commit(insertStudents(0, 2000));
        assertThat(site.students("north")).isEqualTo(2000);
        site.down();
        replace(north.resolve("tables/tables.db"), "student 1234", "student 4321");
        site.up("north");
        assertError(() -> site.rows("north", name), 503, "try again");
        assertThat(site.rows("north", name)).contains("student 1234");

        Path file = largest(".sst");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 3] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
        assertThat(run(1, "backup", site.net(), "north", folder.resolve("north.zip")))
                .contains("the store is damaged");
        await("north has failed", () -> site.client("north").status().state().equals("failed"));
        Thread.sleep(2500);
        assertError(() -> site.client("north").commit(insertStudents(2000, 1)), 503, "the store is damaged");
    }

    @Test
    void whatNoMappingSelectsComesBackFromANeighbourThatCannotReadIt() throws Exception {
        site.up("north");
        site.client("north").commit(insertStudents(1, 1));
        run(0, "sql", site.net(), "north", "INSERT INTO exam (student, course) VALUES (1, 'Confidential 101')");
        assertThat(site.client("north").status().onOneDisk()).isEqualTo(2);
        site.up();
        await("the log is on two disks", () -> site.client("north").status().onOneDisk() == 0);
        assertThat(contentsOf(site.data().resolve("south")))
                .contains("student 1")
                .doesNotContain("Confidential");

        site.kill("north");
        PrivateFiles.deleteAll(north);
        site.up();
        site.settle();
        assertThat(site.rows("north", "SELECT course FROM exam")).contains("Confidential 101");
    }

    private Path largest(String suffix) throws IOException {
        try (Stream<Path> files = Files.list(north.resolve("store"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static void replace(Path file, String text, String other) throws IOException {
        String contents = Files.readString(file, ISO_8859_1);
        assertThat(contents.contains(text)).as("%s has %s", file, text).isTrue();
        Files.writeString(file, contents.replace(text, other), ISO_8859_1);
    }

    private static String contentsOf(Path folder) throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                all.append(Files.readString(file, ISO_8859_1));
            }
        }
        return all.toString();
    }

    private static void assertError(ThrowingCallable call, int status, String words) {
        assertThatThrownBy(call)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.status()).isEqualTo(status));
    }
}
