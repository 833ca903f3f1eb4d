package org.crosswalk.tools.cli;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** West has kept the student that south had passed on from north. Another mapping of south's to that table stays in force. */
@Timeout(300)
class KeptSourcesTest {
    @Test
    void northsMappingIsDroppedOnlyOnceSouthHasItsDiskBack(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        describe(site);
        try {
            site.up();
            site.client("north").commit(TestNetwork.insertStudents(1, 1));
            site.settle();
            Files.delete(site.net().resolve("mappings/on.map"));
            run(0, "apply", site.net(), "--keep-rows");
            site.settle();
            site.kill("south");
            PrivateFiles.deleteAll(site.data().resolve("south"));
            Files.delete(site.net().resolve("mappings/out.map"));

            assertThat(run(1, "apply", site.net(), "--drop-rows")).contains("nothing was changed", "Start south");

            // The peers start, though the folder has an edit that needs an option.
            assertThat(run(1, "up", site.net(), "--data", site.data())).contains("1 started");
            site.settle();
            assertThat(run(1, "apply", site.net(), "--drop-rows")).contains("nothing was changed", "--copy-kept-rows");
            assertThat(site.students("south")).isEqualTo(1);
            run(0, "apply", site.net(), "--drop-rows", "--copy-kept-rows", folder.resolve("copies"));
            site.settle();
            assertThat(site.students("south")).isZero();
            assertThat(site.students("west")).isEqualTo(1);
        } finally {
            site.down();
        }
    }

    @Test
    void ifSouthLosesItsDiskOnlyAfterTheDropWestListsWhatHasGoneAndTheCopyPutsItBack(@TempDir Path folder)
            throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        describe(site);
        try {
            site.up();
            site.client("north").commit(TestNetwork.insertStudents(1, 1));
            site.settle();
            Files.delete(site.net().resolve("mappings/on.map"));
            run(0, "apply", site.net(), "--keep-rows");
            site.settle();
            // South runs the edition, but only north's wave would make it freeze the row.
            run(0, "offline", site.net(), "south");
            Files.delete(site.net().resolve("mappings/out.map"));
            run(0, "apply", site.net(), "--drop-rows", "--copy-kept-rows", folder.resolve("copies"));
            site.kill("south");
            PrivateFiles.deleteAll(site.data().resolve("south"));
            site.up();
            site.settle();

            Path list = site.data().resolve("west/changed-by-recovery.csv");
            TestNetwork.await(
                    "west has a list",
                    () -> Files.exists(list) && Files.readString(list).contains("removed"));
            assertThat(Files.readString(list)).contains("student(id = 1, name = ");

            try (Stream<Path> copies = Files.walk(folder.resolve("copies"))) {
                Path copy = copies.filter(Files::isRegularFile).collect(onlyElement());
                run(0, "import", site.net(), "west", "student", copy, "--upsert");
            }
            assertThat(site.students("west")).isEqualTo(1);
        } finally {
            site.down();
        }
    }

    @Test
    void aNewRankNeedsNoCopyOnceTheMappingIsPutBack(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        describe(site);
        try {
            site.up();
            site.client("north").commit(TestNetwork.insertStudents(1, 1));
            site.settle();
            Path mapping = site.net().resolve("mappings/on.map");
            String text = Files.readString(mapping);
            Files.delete(mapping);
            run(0, "apply", site.net(), "--keep-rows");
            Files.writeString(site.net().resolve("peers/south/peer.toml"), "[trust]\nrank = { north = 5 }\n", APPEND);

            assertThat(run(1, "apply", site.net())).contains("nothing was changed", "put that mapping back");

            Files.writeString(mapping, text);
            run(0, "apply", site.net());
            site.settle();
            assertThat(site.students("west")).isEqualTo(1);
        } finally {
            site.down();
        }
    }

    @Test
    void northsMappingIsDroppedOnlyOnceSouthsBundleHasEndedItsOwn(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        Site bundle = new Site(folder.resolve("bundle"), site.data());
        describe(site);
        run(0, "bundle", site.net(), "south", bundle.net());
        try {
            site.up();
            bundle.up();
            Files.delete(site.net().resolve("mappings/on.map"));
            run(0, "apply", site.net(), "--keep-rows");
            Files.delete(site.net().resolve("mappings/out.map"));
            Object[] drop = {"apply", site.net(), "--drop-rows", "--copy-kept-rows", folder.resolve("copies")};
            assertThat(run(1, drop)).contains("nothing was changed", "south still runs mapping on");

            Files.delete(bundle.net().resolve("mappings/on.map"));
            Files.copy(site.net().resolve("peers/.applied"), bundle.net().resolve("peers/.applied"), REPLACE_EXISTING);
            run(0, "apply", bundle.net(), "--keep-rows");
            run(0, drop);
        } finally {
            site.down();
        }
    }

    @Test
    void aNewRuleAtSouthWaitsUntilThatIsReadyAndNeedsNoCopy(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        describe(site);
        try {
            site.up();
            Files.delete(site.net().resolve("mappings/on.map"));
            run(0, "apply", site.net(), "--keep-rows");
            site.kill("south");
            Path schema = site.net().resolve("peers/south/schema.sql");
            Files.writeString(schema, TestNetwork.SCHEMA.replace("NOT NULL", "NOT NULL UNIQUE"));

            assertThat(run(1, "apply", site.net())).contains("nothing was changed", "Start south");

            site.up();
            run(0, "apply", site.net());
        } finally {
            site.down();
        }
    }

    private static void describe(Site site) throws IOException {
        new TestNetwork(site.net())
                .campus("north")
                .campus("south")
                .campus("west")
                .mapping("out", "north.student(id: i, name: n) -> south.student(id: i, name: n)")
                .mapping("on", "south.student(id: i, name: n), i < 10 -> west.student(id: i, name: n)")
                .mapping("other", "south.student(id: i, name: n), i >= 10 -> west.student(id: i, name: n)");
    }
}
