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
