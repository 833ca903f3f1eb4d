package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client is told stays true after a change of definition. */
@Timeout(300)
class ClientsAfterAChangeTest {
    private TestNetwork network;
    private Site site;

    @BeforeEach
    void write(@TempDir Path scratch) throws IOException {
        site = new Site(scratch.resolve("net"), scratch.resolve("data"));
        network = new TestNetwork(site.net()).campus("north");
    }

    @AfterEach
    void stop() {
        site.down();
    }

    private String insert(String id, String table, String cells) throws IOException {
        String request =
                "{'id': '%s', 'edits': [{'op': 'insert', 'table': '%s', 'row': {%s}}]}".formatted(id, table, cells);
        return site.client("north")
                .commit(request.replace('\'', '"').getBytes(UTF_8))
                .path("transaction")
                .asText();
    }

    private void alter(String statements) throws IOException {
        Path schema = site.net().resolve("peers/north/schema.sql");
        Files.writeString(schema, Files.readString(schema) + statements);
        Site.run(0, "apply", site.net());
    }

    @Test
    void aRepeatGetsItsFirstAnswerAfterColumnsWereWidened() throws IOException {
        Files.writeString(
                site.net().resolve("peers/north/schema.sql"),
                "CREATE TABLE exam (id SERIAL PRIMARY KEY, grade INTEGER, weight INTEGER);");
        site.up();
        String first = insert("first", "exam", "'grade': 8, 'weight': 2");
        alter("ALTER TABLE exam ALTER COLUMN grade TYPE DECIMAL(3,1); ALTER TABLE exam RENAME TO result;");
        String second = insert("second", "result", "'grade': 6.25, 'weight': 2");
        alter(
                "ALTER TABLE result ALTER COLUMN grade TYPE DECIMAL(4,2); ALTER TABLE result ALTER COLUMN weight TYPE REAL;");

        assertThat(insert("first", "result", "'grade': 8, 'weight': 2")).isEqualTo(first);
        assertThat(insert("second", "result", "'grade': 6.25, 'weight': 2")).isEqualTo(second);
        assertThatThrownBy(() -> insert("first", "result", "'grade': 8.25, 'weight': 2"))
                .hasMessageContaining("other edits");
        assertThat(site.rows("north", "SELECT count(*) FROM result")).isEqualTo("[[2]]");
    }

    @Test
    void aLaptopsEditsAreTracedAlsoIfTheyStayThereOrItIsRetired() throws Exception {
        network.campus("south")
                .laptop("pad")
                .students("north", "south")
                .students("north", "pad")
                .students("pad", "north");
        site.up();
        String kept = site.client("pad")
                .commit(TestNetwork.insertStudents(1, 1))
                .path("transaction")
                .asText();
        site.settle();
        String local = Site.run(0, "sql", site.net(), "pad", "INSERT INTO exam (student) VALUES (1)")
                .replaceFirst("(?s).*(pad:\\d+).*", "$1");
        site.settle();
        assertThat(Site.run(0, "arrived", site.net(), local)).contains("shown at 1 of 3");

        Site.system(
                "rm",
                "-r",
                site.net().resolve("peers/pad"),
                site.net().resolve("mappings/north_students_pad.map"),
                site.net().resolve("mappings/pad_students_north.map"));
        assertThat(Site.run(0, "apply", site.net(), "--preview")).contains("--keep-rows");
        Site.run(0, "apply", site.net(), "--keep-rows");
        site.settle();

        assertThat(Site.run(0, "arrived", site.net(), kept)).contains("shown at 2 of 2");
        assertThat(Site.run(0, "why", site.net(), "south", "student", "id=1")).doesNotContain("is not the id");
        assertThat(Site.run(1, "arrived", site.net(), "nobody:17")).contains("is not the id");
    }
}
