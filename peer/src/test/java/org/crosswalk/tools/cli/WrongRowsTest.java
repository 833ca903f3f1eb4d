package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code formats/make-wrong.sh} tells how the release of format 11 came to show an exam that north had deleted. */
@Timeout(300)
class WrongRowsTest {
    @Test
    void theUpgradeMendsThemAndKeepsTheOthers(@TempDir Path folder) throws IOException {
        Site site = EarlierRelease.FORMAT_11.unpackWrong(folder);
        try {
            site.up();
            site.settle();

            assertThat(site.rows("south", "SELECT * FROM exam")).isEqualTo("[[2,7]]");
            assertThat(site.rows("west", "SELECT * FROM exam")).isEqualTo("[[2,8]]");
            assertThat(run(0, "history", site.net(), "west", "exam", "id=1")).contains("delete grade 5");
        } finally {
            site.down();
        }
    }
}
