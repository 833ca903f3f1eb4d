package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An export that is imported again enters only what has been changed in it. */
@Timeout(180)
class ImportEchoTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/bands");
    }

    @Test
    void anUnchangedBandDoesNotRoundItsGrade() throws IOException {
        registry.commit(
                "north", "INSERT INTO exam VALUES (1, '2025-06-30', 71), (2, '2025-06-30', 76), (3, '2025-07-01', 81)");
        Path file = scratch.resolve("results.csv");
        registry.ok("export", "west", "result", file);
        assertThat(registry.ok("import", "west", "result", file, "--upsert", "--erase-empty"))
                .contains("Nothing was committed.", "had 3 of the file's rows");

        Files.writeString(
                file,
                Files.readString(file)
                        .replace("1,2025-06-30,7,", "1,2025-06-30,7,late")
                        .replace(",8,", ",9,"));
        assertThat(registry.ok("import", "west", "result", file, "--upsert")).contains("had 1 of the file's rows");
        registry.commit("west", "INSERT INTO result VALUES (4, '2025-07-01', 5, NULL)");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY id"))
                .containsExactly("71", "76", "90", "50");
        assertThat(registry.rows("west", "SELECT note FROM result WHERE id = 1"))
                .containsExactly("late");
    }

    @Test
    void everyTypeIsKnownAgain() throws IOException {
        registry.commit(
                "west",
                "INSERT INTO sample VALUES ('it''s', 0.1e0, 1.50, TRUE, '2025-06-30 14:05:00.25'),"
                        + " ('=1', 1e300, -7, FALSE, '2025-06-30 00:00'), ('', 3, NULL, NULL, NULL)");
        Path file = scratch.resolve("samples.csv");
        registry.ok("export", "west", "sample", file);
        assertThat(registry.ok("import", "west", "sample", file, "--upsert")).contains("had 3 of the file's rows");
    }
}
