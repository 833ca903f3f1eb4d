package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** South invents the ids of north's courses, and its rows are salvaged. */
@Timeout(300)
class SalvageTest {
    private static final String SCHEMA = """
            CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course, grade INTEGER%s);
            """;

    @TempDir
    Path folder;

    private TestNetwork network;
    private Site site;

    @BeforeEach
    void start() throws IOException {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        network = new TestNetwork(site.net()).campus("north");
        define("north", "");
        addReceiver("south");
        site.up();
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void whatAHeldOwnTransactionHasEnteredIsWrittenToo() throws Exception {
        run(0, "sql", site.net(), "south", "INSERT INTO exam (id, grade) VALUES (4711, 11), (4712, 6)");
        define("south", " CHECK (grade <= 10)");
        run(0, "apply", site.net());

        assertThat(salvage()).contains("0 rows of exam", "held/edits.csv");
        assertThat(folder.resolve("out/held/edits.csv"))
                .content()
                .containsPattern("4711.*grade,11")
                .containsPattern("4712.*grade,6");
    }

    @Test
    void aCommitThatHasComeInPartKeepsNoRowBack() throws Exception {
        site.client("south").commit("""
                {"more": true, "edits": [{"op": "insert", "table": "exam", "row": {"id": 1}}]}""".getBytes(StandardCharsets.UTF_8));

        assertThat(salvage()).contains("1 row of exam");
    }

    @Test
    void aRefusalLeavesNothingInTheWayOfTheNextTry() throws Exception {
        assertThat(run(1, "salvage", site.net(), "south", folder.resolve("out"), "--data", site.data()))
                .contains("in use");

        assertThat(salvage()).contains("0 rows of exam");
    }

    @Test
    void theFolderOfUpWillDo() throws Exception {
        site.settle();
        site.kill("south");

        assertThat(run(0, "salvage", site.net(), "south", folder.resolve("out"), "--data", site.data()))
                .contains("0 rows of exam");
    }

    @Test
    void whatAHeldTransactionHasOnlySeenIsNot() throws Exception {
        network.mapping(
                "exams",
                "south.exam(id: i, course: c, grade: g), south.course(id: c, code: k)"
                        + " -> north.exam(id: i, course: d, grade: g), north.course(id: d, code: k)");
        run(0, "apply", site.net());
        run(0, "sql", site.net(), "north", "INSERT INTO course VALUES (1, 'L101')");
        site.settle();
        run(0, "sql", site.net(), "south", "INSERT INTO exam SELECT 4711, id, 11 FROM course");
        define("south", " CHECK (grade <= 10)");
        run(0, "apply", site.net());

        salvage();

        assertThat(folder.resolve("out/held/edits.csv"))
                .content()
                .containsPattern("4711.*grade,11")
                .doesNotContain("L101");
    }

    @Test
    void anOwnRowThatRefersToAPlaceholderIsImportedIntoANewPeer() throws Exception {
        for (int i = 0; i < 40; i++) {
            run(0, "sql", site.net(), "north", "INSERT INTO course VALUES (%d, 'L%1$d')".formatted(i));
        }
        site.settle();
        for (int i = 0; i < 40; i++) {
            run(
                    0,
                    "sql",
                    site.net(),
                    "south",
                    "INSERT INTO exam (id, course) SELECT %d, id FROM course WHERE code = 'L%1$d'".formatted(i));
        }
        salvage();
        PrivateFiles.deleteAll(site.net().resolve("peers/south"));
        addReceiver("south2");
        run(0, "apply", site.net(), "--drop-rows");
        site.up();
        site.settle();

        run(0, "import", site.net(), "south2", "course", folder.resolve("out/course.csv"), "--upsert");
        run(0, "import", site.net(), "south2", "exam", folder.resolve("out/exam.csv"), "--upsert");
        assertThat(site.rows(
                        "south2",
                        "SELECT count(*) FROM exam e JOIN course c ON c.id = e.course WHERE c.code = 'L' || e.id"))
                .isEqualTo("[[40]]");
        assertThat(site.rows("south2", "SELECT count(*) FROM course")).isEqualTo("[[40]]");
    }

    @Test
    void aFolderThatWasRecoveringGivesWhatWasEnteredThere() throws Exception {
        loseTheDiskWhileANeighbourIsDown();
        beginToRecover();

        assertThat(salvage()).contains("was recovering");
        assertThat(folder.resolve("out/exam.csv")).content().contains("4711,,8");
        assertThat(folder.resolve("out/held/edits.csv")).content().containsPattern("4712.*grade,9");
    }

    @Test
    void andAlsoWhatItsBackupHad() throws Exception {
        loseTheDiskWhileANeighbourIsDown();
        run(0, "restore", folder.resolve("south.zip"), "--data", site.data());
        beginToRecover();

        assertThat(salvage()).contains("was recovering");
        assertThat(folder.resolve("out/exam.csv")).content().contains("4711,,8");
        assertThat(folder.resolve("out/exam.csv")).content().containsPattern("4712,.+,9");
        assertThat(folder.resolve("out/course.csv")).content().contains("L101");
    }

    private void loseTheDiskWhileANeighbourIsDown() throws Exception {
        run(0, "sql", site.net(), "north", "INSERT INTO course VALUES (1, 'L101')");
        site.settle();
        run(0, "sql", site.net(), "south", "INSERT INTO exam (id, grade) VALUES (4711, 8)");
        run(0, "sql", site.net(), "south", "INSERT INTO exam SELECT 4712, id, 9 FROM course");
        network.campus("west").mapping("exams", "south.course(code: k) -> west.course(id: c, code: k)");
        define("west", "");
        run(0, "apply", site.net());
        site.up();
        site.settle();
        run(0, "backup", site.net(), "south", folder.resolve("south.zip"));
        site.kill("west");
        site.kill("south");
        PrivateFiles.deleteAll(site.data().resolve("south"));
    }

    private void beginToRecover() throws Exception {
        site.up("south");
        TestNetwork.await(
                "south has its log from north",
                () -> site.client("south").status().waitingFor().equals(List.of("west")));
    }

    @Test
    void aFilledIdOfAColumnThatAMappingLeavesOutStays() throws Exception {
        fillInAnExaminer();

        salvage();

        assertThat(folder.resolve("out/thesis.csv")).content().contains("1,77");
    }

    @Test
    void alsoIfAllSecretsAreLost() throws Exception {
        fillInAnExaminer();
        site.kill("north");
        site.kill("south");
        assertThatItStaysWithoutNetworkKeys();
    }

    @Test
    void andTheCopyForSqlToo() throws Exception {
        fillInAnExaminer();
        site.down();
        PrivateFiles.deleteAll(site.data().resolve("south/tables"));
        assertThatItStaysWithoutNetworkKeys();
    }

    @Test
    void aFolderThatWasRecoveringListsItInstead() throws Exception {
        fillInAnExaminer();
        loseTheDiskWhileANeighbourIsDown();
        run(0, "restore", folder.resolve("south.zip"), "--data", site.data());
        beginToRecover();
        site.down();
        for (String holder : List.of("north", "south", "west", "_authority")) {
            Files.delete(Credentials.of(site.net(), holder).folder().resolve("network.key"));
        }

        assertThat(salvageStopped()).contains("held/fills.csv");

        assertThat(folder.resolve("out/held/fills.csv")).content().containsPattern("south:\\d+,.+,77");
    }

    @Test
    void aDamagedNetworkKeyIsPassedOver() throws Exception {
        fillInAnExaminer();
        PrivateFiles.deleteAll(site.net().resolve("secrets/_authority"));
        Path key = Credentials.of(site.net(), "north").folder().resolve("network.key");
        String digits = Files.readString(key);
        Files.writeString(key, (digits.startsWith("0") ? "1" : "0") + digits.substring(1));

        salvage();

        assertThat(folder.resolve("out/thesis.csv")).content().contains("1,77");
    }

    @Test
    void aGoodOneIsTakenFromBesideADamagedPeerKey() throws Exception {
        fillInAnExaminer();
        site.down();
        PrivateFiles.deleteAll(site.data().resolve("south/tables"));
        PrivateFiles.deleteAll(site.net().resolve("secrets/north"));
        PrivateFiles.deleteAll(site.net().resolve("secrets/_authority"));
        Files.writeString(site.net().resolve("secrets/south/peer.key"), "");

        salvageStopped();

        assertThat(folder.resolve("out/thesis.csv")).content().contains("1,77");
    }

    private void assertThatItStaysWithoutNetworkKeys() throws Exception {
        for (String holder : List.of("north", "south", "_authority")) {
            Files.delete(Credentials.of(site.net(), holder).folder().resolve("network.key"));
        }

        assertThat(salvageStopped()).contains("network.key");

        assertThat(folder.resolve("out/thesis.csv")).content().contains("1,77");
    }

    private void fillInAnExaminer() throws Exception {
        define(
                "south",
                "); CREATE TABLE staff (id INTEGER PRIMARY KEY); CREATE TABLE thesis (id INTEGER PRIMARY KEY, examiner INTEGER NOT NULL REFERENCES staff");
        network.mapping("theses", "north.exam(id: i) -> south.thesis(id: i)");
        run(0, "apply", site.net());
        run(0, "sql", site.net(), "north", "INSERT INTO exam (id) VALUES (1)");
        site.settle();
        run(0, "sql", site.net(), "south", "UPDATE staff SET id = 77");
    }

    private String salvage() throws Exception {
        site.kill("south");
        return salvageStopped();
    }

    private String salvageStopped() {
        return run(
                0,
                "salvage",
                site.net(),
                "south",
                folder.resolve("out"),
                "--data",
                site.data().resolve("south"));
    }

    private void addReceiver(String name) throws IOException {
        network.campus(name).mapping("courses", "north.course(code: k) -> %s.course(id: c, code: k)".formatted(name));
        define(name, "");
    }

    private void define(String peer, String check) throws IOException {
        Files.writeString(site.net().resolve("peers/" + peer + "/schema.sql"), SCHEMA.formatted(check));
    }
}
