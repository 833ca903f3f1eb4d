package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** North feeds south, and gets a laptop while both run. */
@Timeout(300)
class AddedLaptopTest {
    @Test
    void onlyItsCampusReopensAndTheOtherCanStillTraceItsEdits(@TempDir Path folder) throws IOException {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
        try {
            site.up();
            assertThat(run(0, "laptop", site.net(), "north", "ada", "--api", "127.0.0.1:" + TestNetwork.freePort()))
                    .contains("Running the new definition: north, south");
            site.up("ada");
            String edit = site.client("ada")
                    .commit(TestNetwork.insertStudents(1, 1))
                    .path("transaction")
                    .asText();
            site.settle();

            assertThat(site.data().resolve("north.log")).content().contains("taking up a new definition");
            assertThat(site.data().resolve("south.log")).content().doesNotContain("taking up a new definition");
            assertThat(run(0, "why", site.net(), "south", "student", "id=1")).contains(edit, "ada_sends_student");
            assertThat(site.client("south")
                            .get("/v1/receipt?transaction=" + edit)
                            .path("state")
                            .asText())
                    .isEqualTo("shown");

            site.down();
            site.up("south");
            assertThat(site.students("south")).isEqualTo(1);
        } finally {
            site.down();
        }
    }
}
