package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** North's exams go through south to west. Those two refuse one note each, and so hold the regrade that comes with it. */
@Timeout(300)
class HeldRegradesTest {
    private static final String COPY = "%s.exam(id: i, grade: g, note: n) -> %s.exam(id: i, grade: %s, note: n)";

    private Site site;
    private TestNetwork network;

    @Test
    void aFormulaChangesOnlyIfEachOldGradeCanBeShownByIt(@TempDir Path folder) throws Exception {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        network = new TestNetwork(site.net());
        for (String peer : new String[] {"north", "south", "west"}) {
            network.campus(peer);
            Files.writeString(
                    site.net().resolve("peers/" + peer + "/schema.sql"),
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, note TEXT CHECK (note <> '%s'));"
                            .formatted(peer));
        }
        network.mapping("out", COPY.formatted("north", "south", "g"))
                .mapping("on", COPY.formatted("south", "west", "g"));
        try {
            site.up();
            atNorth("INSERT INTO exam (id, grade) VALUES (1, 5), (2, 5)");

            atNorth("UPDATE exam SET grade = 0, note = 'south' WHERE id = 1");
            assertThat(apply(1, "g * 10")).contains("south holds an update of south.exam.grade");
            atNorth("UPDATE exam SET grade = 6, note = 'west' WHERE id = 1");
            assertThat(apply(1, "g * 10")).contains("west holds an update of west.exam.grade");
            atNorth("UPDATE exam SET grade = 7, note = 'south' WHERE id = 1");
            atNorth("UPDATE exam SET note = 'west' WHERE id = 2");
            apply(0, "g * 10");
            assertThat(gradesAt("south")).containsSubsequence("60", "50");

            assertThat(apply(1, "g * 20")).contains("nothing was changed", "Have that corrected or undone");
            atNorth("UPDATE exam SET note = 'fine' WHERE id = 1");
            apply(0, "g * 20");
            assertThat(gradesAt("south")).containsSubsequence("140", "100");
            assertThat(gradesAt("west")).containsSubsequence("140", "100");
        } finally {
            site.down();
        }
    }

    private void atNorth(String statement) throws Exception {
        run(0, "sql", site.net(), "north", statement);
        site.settle();
    }

    private String apply(int exitCode, String formula) throws Exception {
        network.mapping("out", COPY.formatted("north", "south", formula));
        String said = run(exitCode, "apply", site.net());
        site.settle();
        return said;
    }

    private String gradesAt(String peer) throws IOException {
        return run(0, "sql", site.net(), peer, "SELECT grade FROM exam ORDER BY id");
    }
}
