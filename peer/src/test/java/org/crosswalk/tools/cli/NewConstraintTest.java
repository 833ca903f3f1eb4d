package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Promise 3: once a peer runs a definition, every read satisfies it. */
@Timeout(300)
class NewConstraintTest {
    private static final int STUDENTS = 30_000;

    @Test
    void noQueryShowsAnOldRowThatBreaksIt(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("net"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south").students("south", "north");
        site.up("north");
        try {
            site.client("north").commit(TestNetwork.insertStudents(0, STUDENTS));
            site.client("north").commit(TestNetwork.insertStudents(STUDENTS, 1));
            String before = site.client("north").status().definition();
            Files.writeString(
                    site.net().resolve("peers/north/schema.sql"),
                    TestNetwork.SCHEMA.replace("NOT NULL", "NOT NULL, CHECK (id < " + STUDENTS + ")"));
            CompletableFuture<String> apply = CompletableFuture.supplyAsync(() -> Site.run(0, "apply", site.net()));

            TestNetwork.await("north runs it", () -> runsAnother(site, before));

            assertThat(site.students("north")).isEqualTo(STUDENTS);
            apply.join();
        } finally {
            site.down();
        }
    }

    private static boolean runsAnother(Site site, String definition) {
        try {
            return !site.client("north").status().definition().equals(definition);
        } catch (IOException _) {
            // It is opening its data again.
            return false;
        }
    }
}
