package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.host.rocks.RocksStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code formats/make-wrong.sh} tells how the release of format 11 came to show an exam that north had deleted. */
@Timeout(300)
class WrongRowsTest {
    @Test
    void theUpgradeMendsThemAndKeepsTheOthers(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_11.unpackWrong(folder);
        try {
            site.up();
            site.settle();

            assertThat(site.rows("south", "SELECT * FROM exam")).isEqualTo("[[2,7]]");
            assertThat(site.rows("west", "SELECT * FROM exam")).isEqualTo("[[2,8]]");
            assertThat(run(0, "history", site.net(), "west", "exam", "id=1")).contains("delete grade 5");
            for (String peer : List.of("south", "west")) {
                Path list = site.data().resolve(peer).resolve("changed-by-upgrade.csv");
                TestNetwork.await(peer + " has listed it", () -> list.toFile().length() > 40);
                assertThat(Files.readAllLines(list))
                        .hasSize(2)
                        .last()
                        .asString()
                        .contains("exam,removed", "id = 1, grade = 5");
            }
            assertThat(site.data().resolve("north/changed-by-upgrade.csv")).doesNotExist();
        } finally {
            site.down();
        }
    }

    /** In {@code formats/make-numbers.sh} a new number and a new code leave south, flat and west without exams, and north holding both. */
    @Test
    void theUpgradeBringsBackWhatANewNumberHadErased(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_17.unpackNumbers(folder);
        try {
            site.up();
            site.settle();

            assertThat(site.rows("north", "SELECT number FROM student ORDER BY 1"))
                    .isEqualTo("[[\"R1x\"],[\"R2\"]]");
            assertThat(site.rows("north", "SELECT * FROM grade ORDER BY 1")).isEqualTo("[[1,1,75],[2,1,60]]");
            assertThat(site.rows("south", """
                SELECT number, course.code, points FROM exam JOIN student ON student.id = exam.student
                JOIN section ON section.id = exam.section JOIN course ON course.id = section.course ORDER BY 1""")).isEqualTo("[[\"R1x\",\"LAW\",75],[\"R2\",\"ART1\",60]]");
            assertThat(site.rows("west", "SELECT code, room FROM course ORDER BY 1"))
                    .isEqualTo("[[\"ART1\",\"B2\"],[\"LAW\",null]]");
            awaitListed(site, "south", "exam,added", "points = 75", "points = 60");
            awaitListed(site, "west", "course,added", "ART1");
        } finally {
            site.down();
        }
    }

    private static void awaitListed(Site site, String peer, String... words) throws Exception {
        Path list = site.data().resolve(peer).resolve("changed-by-upgrade.csv");
        TestNetwork.await(peer + " has listed them", () -> list.toFile().length() > 40);
        assertThat(Files.readString(list)).contains(words);
    }

    /** A recovery sends only what its neighbours lack, so any event that the upgrade had left in its old form would be replaced now. */
    @Test
    void itLeavesTheEventsThatARecoveryWouldSend(@TempDir Path folder) throws IOException {
        Site site = EarlierRelease.FORMAT_11.unpackWrong(folder);
        List<String> upgraded = rowsOfWestAtRest(site);

        PrivateFiles.deleteAll(site.data().resolve("south"));

        assertThat(rowsOfWestAtRest(site)).isEqualTo(upgraded).isNotEmpty();
    }

    private static List<String> rowsOfWestAtRest(Site site) throws IOException {
        try {
            site.up();
            site.settle();
        } finally {
            site.down();
        }
        List<String> records = new ArrayList<>();
        NativeLibraries.load();
        try (RocksStore store = RocksStore.open(site.data().resolve("west/store"))) {
            new Batch(store)
                    .forEach(
                            Space.ROW.key(),
                            (_, record) -> records.add(HexFormat.of().formatHex(record)));
        }
        return records;
    }
}
