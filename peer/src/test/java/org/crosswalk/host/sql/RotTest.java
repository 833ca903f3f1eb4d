package org.crosswalk.host.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.sql.FakeEngine.ask;
import static org.crosswalk.host.sql.FakeEngine.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.api.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that rots changes a file's bytes and not its time. */
@Timeout(120)
class RotTest {
    private static final String SECOND = "SELECT name FROM student WHERE id = 2";
    private static final String ALL = "SELECT * FROM student ORDER BY id";

    private final FakeEngine engine = new FakeEngine();

    @TempDir
    private Path folder;

    @Test
    void aFlippedBitIsNeitherServedNorWrittenOn() throws Exception {
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(students(1, 3, 0)));
            for (int round = 0; round < 2; round++) {
                // These push the first rows out of SQLite's caches.
                tables.publish(engine.step(students(1000 + round * 5000, 5000, 800)));
                awaitFile(tables);
                ask(tables, "SELECT 1");
                replace("tables.db", "student 2.", "student 3.");
                if (round == 0) {
                    assertThatThrownBy(() -> ask(tables, SECOND)).hasMessageContaining("try again");
                }
                tables.publish(engine.step(put("student", 1, "round " + round)));
                awaitFile(tables);
                assertThat(ask(tables, SECOND)).contains("student 2.");
            }
        }
    }

    @Test
    void norIsOneInTheMiddleOfALongText() throws Exception {
        String name = "x".repeat(50_000) + "middle" + "x".repeat(50_000);
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(put("student", 2, name)));
            awaitFile(tables);
            ask(tables, "SELECT 1");
            replace("tables.db", "middle", "muddle");
            assertThatThrownBy(() -> ask(tables, SECOND)).hasMessageContaining("try again");
            assertThat(ask(tables, SECOND)).contains(name);
        }
    }

    @Test
    void norIsOneInTheLog() throws Exception {
        try (SqlTables tables = openWithoutCheckpoints(folder)) {
            tables.publish(engine.step(students(1, 3, 0)));
            ask(tables, "SELECT 1");
            replace("tables.db-wal", "student 2.", "student 3.");
            assertThatThrownBy(() -> ask(tables, SECOND)).hasMessageContaining("try again");
            assertThat(ask(tables, SECOND)).contains("student 2.");
        }
    }

    /** SQLite would map it, and check nothing that it reads there. */
    @Test
    void theIndexOfTheLogIsInNoFile() throws Exception {
        try (SqlTables tables = openWithoutCheckpoints(folder)) {
            tables.publish(engine.step(students(1, 3, 0)));

            assertThat(ask(tables, SECOND)).contains("student 2.");
            assertThat(folder.resolve("tables.db-wal")).exists();
            assertThat(folder.resolve("tables.db-shm")).doesNotExist();
        }
    }

    @Test
    void norIsAWriteThatTheDiskHasLost() throws Exception {
        try (SqlTables tables = engine.open(folder)) {
            tables.publish(engine.step(students(1, 3, 0)));
            awaitFile(tables);
            byte[] earlier = Files.readAllBytes(folder.resolve("tables.db"));
            tables.publish(engine.step(put("student", 2, "Bo")));
            awaitFile(tables);
            ask(tables, "SELECT 1");
            rot(folder.resolve("tables.db"), bytes -> {
                // The page of the step's number is one of the others, so only the row is old.
                int page = new String(earlier, ISO_8859_1).indexOf("student 2.")
                        / Checksums.PAGE_BYTES
                        * Checksums.PAGE_BYTES;
                System.arraycopy(earlier, page, bytes, page, Checksums.PAGE_BYTES);
                return bytes;
            });
            assertThatThrownBy(() -> ask(tables, SECOND)).hasMessageContaining("try again");
            assertThat(ask(tables, SECOND)).contains("Bo");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "tables.db", "tables.db-wal"})
    void whatIsRemovedWhileItRunsIsMadeAgain(String name) throws Exception {
        Path place = folder.resolve("tables");
        try (SqlTables tables = openWithoutCheckpoints(place)) {
            for (int round = 0; round < 3; round++) {
                tables.publish(engine.step(students(round * 10, 10, 0)));
                assertThat(askTwice(tables)).contains("student 0.", "student " + round * 10 + ".");
                if (round == 0) {
                    PrivateFiles.deleteAll(place.resolve(name));
                }
            }
        }
    }

    /** A crash can come after a checkpoint and before the log is emptied. SQLite then replays the log up to the damage. */
    @Test
    void halfOfALogIsNotLaidOverTheFileThatHasAllOfIt() throws Exception {
        byte[] log;
        try (SqlTables tables = openWithoutCheckpoints(folder)) {
            for (int i = 0; i < 20; i++) {
                tables.publish(engine.step(students(i * 50, 50, 100)));
                ask(tables, "SELECT 1");
            }
            log = Files.readAllBytes(folder.resolve("tables.db-wal"));
        }
        log[log.length / 2] ^= 1;
        Files.write(folder.resolve("tables.db-wal"), log);
        try (SqlTables tables = engine.open(folder)) {
            assertThat(ask(tables, "SELECT count(*), count(DISTINCT name) FROM student"))
                    .isEqualTo("[[1000,1000]]");
            assertThat(engine.pagesRead).as("it is rebuilt").hasPositiveValue();
        }
    }

    @Test
    void noBitOfAnyFileChangesAnAnswer(@TempDir Path image) throws Exception {
        List<String> files =
                List.of("tables.db", "tables.db-wal", "tables.db" + Checksums.SUFFIX, "tables.db" + SavedCopy.SUFFIX);
        try (SqlTables tables = engine.open(image)) {
            tables.publish(engine.step(students(0, 300, 100)));
            awaitFile(tables);
        }
        Random random = new Random(1);
        try (SqlTables running = openWithoutCheckpoints(image)) {
            running.publish(engine.step(students(290, 20, 9000)));
            String right = ask(running, ALL);
            for (int round = 0; round < 120; round++) {
                Path copy = Files.createDirectory(folder.resolve("round " + round));
                for (String file : files) {
                    Files.copy(image.resolve(file), copy.resolve(file));
                }
                int within = round / files.size() % 2 == 0 ? 100 : Integer.MAX_VALUE;
                rot(copy.resolve(files.get(round % files.size())), bytes -> {
                    bytes[random.nextInt(Math.min(within, bytes.length))] ^= (byte) (1 << random.nextInt(8));
                    return bytes;
                });
                try (SqlTables tables = engine.open(copy)) {
                    assertThat(askTwice(tables).equals(right))
                            .as("round " + round)
                            .isTrue();
                }
            }
        }
    }

    private static String askTwice(SqlTables tables) {
        try {
            return ask(tables, ALL);
        } catch (QueryException e) {
            assertThat(e).hasMessageContaining("try again");
            return ask(tables, ALL);
        }
    }

    private SqlTables openWithoutCheckpoints(Path place) throws IOException {
        return new SqlTables(
                place, FakeEngine.NORTH, 1, engine.lastStep(), engine, Duration.ofHours(1), Duration.ofSeconds(30));
    }

    private void awaitFile(SqlTables tables) throws Exception {
        TestNetwork.await("it is in the file", () -> tables.durableStep() == engine.lastStep());
    }

    private void replace(String file, String text, String other) throws IOException {
        rot(folder.resolve(file), bytes -> {
            String contents = new String(bytes, ISO_8859_1);
            assertThat(contents.indexOf(text)).isPositive();
            return contents.replace(text, other).getBytes(ISO_8859_1);
        });
    }

    private static void rot(Path file, UnaryOperator<byte[]> damage) throws IOException {
        FileTime time = Files.getLastModifiedTime(file);
        Files.write(file, damage.apply(Files.readAllBytes(file)), WRITE);
        Files.setLastModifiedTime(file, time);
    }

    private static Step.Change[] students(int firstId, int count, int padding) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(id -> put("student", id, "student " + id + "." + "x".repeat(padding)))
                .toArray(Step.Change[]::new);
    }
}
