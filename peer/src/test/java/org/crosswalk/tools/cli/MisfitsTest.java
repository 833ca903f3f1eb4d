package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No command gives a column a type that a value in it does not fit. */
@Timeout(300)
class MisfitsTest {
    @Test
    void neitherApplyNorTheStartOfANewPeer(@TempDir Path folder) throws IOException {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        TestNetwork network = new TestNetwork(site.net()).campus("north");
        Path schema = site.net().resolve("peers/north/schema.sql");
        String table = "CREATE TABLE fee (id INTEGER PRIMARY KEY, amount %s);";
        Files.writeString(schema, table.formatted("INTEGER"));
        try {
            site.up();
            run(0, "sql", site.net(), "north", "INSERT INTO fee VALUES (1, 9007199254740993)");
            network.campus("west");

            for (String type : List.of("DECIMAL(3,1)", "REAL")) {
                Files.writeString(schema, table.formatted(type));
                assertThat(run(1, "apply", site.net())).contains("too small for 1 of the values");
                assertThat(run(1, "up", site.net(), "--data", site.data())).contains("too small for 1 of the values");
            }
        } finally {
            site.down();
        }
    }
}
