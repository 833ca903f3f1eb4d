package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.host.rocks.RocksStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The oldest format is upgraded beside a change of definition, an absent laptop or a damaged record. {@code make-edits.sh} has the data. */
@Timeout(300)
class FormatFourTest {

    @TempDir
    Path folder;

    private Site site;

    @BeforeEach
    void unpack() throws IOException {
        site = EarlierRelease.FORMAT_4.unpackEdits(folder);
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void oldRowsShowTheDefaultOfAColumnThatCameWithTheUpgrade() throws Exception {
        replace("peers/laptop/schema.sql", "  PRIMARY KEY", "  term INTEGER NOT NULL DEFAULT 1,\n  PRIMARY KEY");
        run(0, "apply", site.net());
        site.up("laptop");
        JsonNode before = new ObjectMapper()
                .readTree(folder.resolve("before/laptop.grade.json").toFile());
        assertThat(site.rows("laptop", "SELECT term, count(*) FROM grade GROUP BY term"))
                .isEqualTo("[[1,%d]]".formatted(before.path("rows").size()));
        assertThat(site.client("laptop").status().held()).isZero();
    }

    @Test
    void aChangeOfDefinitionKeepsTheRowsOfAPeerThatIsNotUpgraded() throws Exception {
        String fromTheLaptop = "SELECT mark FROM exam JOIN course ON course = id WHERE student = 3 AND code = 'LAW2'";
        site.up("north", "south", "west");
        site.settle();
        assertThat(site.rows("south", fromTheLaptop)).isEqualTo("[[70]]");

        replace("mappings/campuses.map", "grade: g)\n  -> south", "grade: g), g >= 0\n  -> south");
        run(0, "apply", site.net(), "--drop-rows");
        site.settle();
        assertThat(site.rows("south", fromTheLaptop)).isEqualTo("[[70]]");
    }

    @Test
    void oldRowsGoAlthoughAPeerHasNothingToUpgradeAndEntersNothing() throws Exception {
        new TestNetwork(site.net())
                .laptop("office")
                .mapping("to_office", "north.student(id: s, name: n) -> office.student(id: s, name: n)");
        replace("mappings/laptop.map", "= 'LAW'", "= 'LAW', s <> 3");
        run(0, "apply", site.net(), "--drop-rows");
        site.up();
        run(0, "online", site.net(), "laptop");
        await(
                "the laptop has lost what is no longer selected",
                () -> site.rows("laptop", "SELECT * FROM grade WHERE student = 3 AND course = 'LAW1'")
                        .equals("[]"));
    }

    @Test
    void anAcceptedDeleteStaysWhileItsAuthorIsNotUpgraded(@TempDir Path other) throws Exception {
        site = EarlierRelease.FORMAT_4.unpackDeletes(other);
        site.up("north", "south");
        site.settle();
        assertThat(site.rows("north", "SELECT course FROM exam")).isEqualTo("[[\"ART1\"]]");
        assertThat(site.rows("south", "SELECT mark FROM exam")).isEqualTo("[[90]]");

        site.up();
        site.settle();
        assertThat(site.rows("north", "SELECT course FROM exam")).isEqualTo("[[\"ART1\"]]");
    }

    @Test
    void whatCannotBeReadIsRefusedAndLeftAsItWas() throws Exception {
        Map.Entry<byte[], byte[]> page = contents("south").lowerEntry(new byte[] {'l' + 1});
        try (RocksStore store = RocksStore.open(site.data().resolve("south/store"))) {
            store.write(List.of(new Store.Write(page.getKey(), Arrays.copyOf(page.getValue(), 20))));
            store.sync();
        }
        assertRefused("south", "cannot be read", "Nothing was changed");

        Path schema = site.net().resolve("peers/north/schema.sql");
        Files.writeString(schema, Files.readString(schema).replace("name    TEXT", "name VARCHAR(9)"));
        // As on a machine that is given the folder anew.
        Files.delete(site.net().resolve(".applied"));
        Files.delete(site.net().resolve("peers/.applied"));
        assertRefused("north", "cannot be removed, renamed, moved or given another type");
    }

    private void assertRefused(String peer, String... words) throws IOException {
        NavigableMap<byte[], byte[]> before = contents(peer);
        assertThat(run(1, "up", site.net(), "--data", site.data(), "--only", peer))
                .contains(words);
        assertThat(site.data().resolve(peer).resolve("crosswalk-data"))
                .content()
                .contains("format=4");
        assertThat(contents(peer).values()).containsExactlyElementsOf(before.values());
    }

    private void replace(String file, String old, String now) throws IOException {
        Path path = site.net().resolve(file);
        assertThat(path).content().contains(old);
        Files.writeString(path, Files.readString(path).replace(old, now));
    }

    private NavigableMap<byte[], byte[]> contents(String peer) throws IOException {
        NativeLibraries.load();
        NavigableMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);
        try (RocksStore store = RocksStore.open(site.data().resolve(peer).resolve("store"))) {
            store.scan(new byte[] {'A'}, new byte[] {'z' + 1}, (key, value) -> contents.put(key, value) == null);
        }
        return contents;
    }
}
