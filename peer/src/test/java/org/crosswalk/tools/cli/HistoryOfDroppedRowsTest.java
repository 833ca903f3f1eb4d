package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** History lists each change that a peer has shown, also of rows that are gone. */
class HistoryOfDroppedRowsTest extends WithClerks {
    @Test
    void itStaysWhenTheRowsAreKept() throws IOException {
        assertThatItOutlastsItsMapping("--keep-rows");
    }

    @Test
    void itStaysWhenTheRowsAreDropped() throws IOException {
        assertThatItOutlastsItsMapping("--drop-rows");
    }

    private void assertThatItOutlastsItsMapping(String option) throws IOException {
        registry.commit("south", "INSERT INTO exam VALUES (2, 'L101', NULL, 2)");
        registry.commit("north", "UPDATE exam SET grade = 9 WHERE student = 2");
        String before = registry.ok("history", "north", "exam", "--format", "csv");
        assertThat(before).contains("update,grade,6,2", "update,grade,2,9");

        registry.stop("north");
        registry.stop("south");
        Site site = new Site(registry.folder, scratch);
        try {
            site.up();
            Files.delete(registry.folder.resolve("mappings/all.map"));
            registry.ok("apply", option);
            registry.ok("wait");
            assertThat(registry.ok("history", "north", "exam", "--format", "csv"))
                    .isEqualTo(before);
        } finally {
            site.down();
        }
    }
}
