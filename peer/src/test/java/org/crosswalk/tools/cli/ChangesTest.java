package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.freePort;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of definition on running peer processes. North feeds south. */
@Timeout(300)
class ChangesTest {
    private TestNetwork network;
    private Path net;
    private Site site;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        net = folder.resolve("network");
        site = new Site(net, folder.resolve("data"));
        network = new TestNetwork(net).campus("north").campus("south").students("north", "south");
        site.up();
        site.client("north").commit(insertStudents(1, 3));
        site.settle();
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void aPeerAMappingAndATableAreAddedToRunningProcesses() throws IOException {
        network.campus("west").students("south", "west");
        replace(
                "peers/north/schema.sql",
                "CREATE TABLE exam",
                "CREATE TABLE note (id INT PRIMARY KEY); CREATE TABLE exam");
        assertThat(run(0, "apply", net, "--preview"))
                .contains("Adds peers: west", "Adds tables: north.note", "Adds mappings: south_students_west")
                .contains("Rows may change in: west.student\n")
                .doesNotContain("answer nobody");
        assertThat(run(1, "sql", net, "north", "SELECT * FROM note")).contains("note");

        String pid = site.pid("north");
        assertThat(run(0, "apply", net)).contains("Running the new definition: north, south");
        site.up();
        site.settle();
        assertThat(site.pid("north")).isEqualTo(pid);
        assertThat(site.students("west")).isEqualTo(3);
        run(0, "sql", net, "north", "INSERT INTO note VALUES (1)");
    }

    @Test
    void noEditIsRefusedWhileAPeerTakesUpAChange() throws Exception {
        PeerClient north = site.client("north");
        replace("peers/north/schema.sql", "NOT NULL);", "NOT NULL, year INTEGER NOT NULL DEFAULT 7);");
        CompletableFuture<String> applying = CompletableFuture.supplyAsync(() -> run(0, "apply", net));
        int students = 3;
        while (!applying.isDone()) {
            north.commit(insertStudents(++students, 1));
            assertThat(north.query(List.of("SELECT count(*) FROM student"))
                            .at("/0/rows/0/0")
                            .asInt())
                    .isEqualTo(students);
        }
        assertThat(applying.get()).contains("Running the new definition: north, south");
        site.settle();
        assertThat(site.students("south")).isEqualTo(students);
        assertThat(site.rows("north", "SELECT DISTINCT year FROM student")).isEqualTo("[[7]]");
    }

    @Test
    void aMirrorOfTheStreamStaysExactAndReadsAgainOnlyForAColumnOrADefault() throws IOException {
        record Edit(String file, String text, String other, int rereads) {}
        String schema = "peers/south/schema.sql";
        List<Edit> edits = List.of(
                new Edit(schema, "NOT NULL);", "NOT NULL, year INTEGER DEFAULT 7);", 1),
                new Edit(schema, "DEFAULT 7", "DEFAULT 7, note TEXT", 1),
                new Edit(schema, "DEFAULT 7", "DEFAULT 8", 1),
                new Edit(schema, "note TEXT", "note TEXT, room INTEGER DEFAULT 1 CHECK (room > 0)", 1),
                new Edit(schema, "note TEXT", "note TEXT CHECK (id <> 4)", 0),
                new Edit(schema, "CREATE TABLE exam", "CREATE TABLE hall (id INT PRIMARY KEY); CREATE TABLE exam", 0),
                new Edit("mappings/north_students_south.map", "name: n).", "name: upper(n), note: n).", 0));
        int students = 3;
        try (StudentMirror mirror = new StudentMirror(site.client("south"))) {
            for (Edit edit : edits) {
                int before = mirror.rereads();
                replace(edit.file(), edit.text(), edit.other());
                apply();
                site.client("north").commit(insertStudents(++students, 1));
                mirror.requireExactWith(students);
                assertThat(mirror.rereads() - before).as(edit.other()).isEqualTo(edit.rereads());
            }
        }
        assertThat(site.students("south")).isEqualTo(students - 1);
    }

    @Test
    void aPeerMovesToOtherAddresses() throws IOException {
        Files.writeString(
                net.resolve("peers/south/peer.toml"),
                "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(freePort(), freePort()));
        assertThat(apply()).contains("Running the new definition: north, south");
        site.client("north").commit(insertStudents(4, 1));
        site.settle();
        assertThat(site.students("south")).isEqualTo(4);
    }

    @Test
    void aPeerThatIsAwayIsNamedAsBehindAndItsEditsAreTranslated() throws Exception {
        run(0, "offline", net, "north");
        site.client("north").commit(insertStudents(4, 1));
        site.kill("north");
        network.mapping(
                "north_students_south",
                "north.student(id: s, name: n), s > 1 -> south.student(id: s, name: upper(n), year: s)");
        replace("peers/south/schema.sql", "NOT NULL);", "NOT NULL, year INTEGER);");
        assertThat(run(0, "apply", net, "--drop-rows"))
                .contains("Changes tables: south.student", "Changes mappings: north_students_south")
                .contains("Running the new definition: south", "will take it up when started: north");
        site.settle();
        assertThat(run(1, "status", net)).contains("older definition at north");
        assertThat(site.students("south")).isEqualTo(3);

        site.up();
        assertThat(run(0, "status", net)).contains("no link to north").doesNotContain("definition");
        run(0, "online", net, "north");
        site.settle();
        assertThat(site.rows("south", "SELECT * FROM student ORDER BY id"))
                .isEqualTo("[[2,\"STUDENT 2\",2],[3,\"STUDENT 3\",3],[4,\"STUDENT 4\",4]]");
        assertThat(run(0, "status", net)).doesNotContain("definition");
    }

    @Test
    void derivedRowsShowTheDefaultOfANewColumnWhileTheirSourceIsAway() throws IOException {
        run(0, "offline", net, "north");
        run(0, "sql", net, "north", "DELETE FROM student WHERE id = 3");
        replace("peers/south/schema.sql", "NOT NULL);", "NOT NULL, year INTEGER NOT NULL DEFAULT 7);");
        apply();
        String query = "SELECT id, year FROM student ORDER BY id";
        assertThat(site.rows("south", query)).isEqualTo("[[1,7],[2,7],[3,7]]");

        replace("peers/south/schema.sql", "DEFAULT 7", "DEFAULT 8");
        apply();
        run(0, "online", net, "north");
        site.settle();
        assertThat(site.rows("south", query)).isEqualTo("[[1,8],[2,8]]");
    }

    @Test
    void distrustAndARemovedMappingTakeRowsAwayAndUndoingThemBringsThemBack() throws IOException {
        String distrust = "[trust]\ndistrust = [\"north\"]\n";
        Path toml = net.resolve("peers/south/peer.toml");
        Files.writeString(toml, Files.readString(toml) + distrust);
        assertThat(apply("--drop-rows")).contains("Changes the trust of: south");
        assertThat(site.students("south")).isZero();

        replace("peers/south/peer.toml", distrust, "");
        apply();
        assertThat(site.students("south")).isEqualTo(3);

        Files.delete(net.resolve("mappings/north_students_south.map"));
        assertThat(apply("--drop-rows"))
                .contains("Removes mappings: north_students_south", "Rows that would go: 3 in south.student");
        assertThat(site.students("south")).isZero();
    }

    @Test
    void aRetiredPeersRowsCanBeKept() throws Exception {
        PrivateFiles.deleteAll(net.resolve("peers/north"));
        PrivateFiles.deleteAll(net.resolve("mappings"));
        assertThat(apply("--keep-rows")).contains("stays as it is: peer north is retired");
        site.kill("south");
        run(0, "up", net, "--data", site.data());
        run(0, "sql", net, "south", "DELETE FROM student WHERE id = 1");
        assertThat(site.students("south")).isEqualTo(2);
    }

    @Test
    void anUnsafeChangeIsRefusedAndRetiringNeedsConsent() throws Exception {
        replace("peers/north/schema.sql", "VARCHAR(20)", "VARCHAR(10)");
        assertThat(run(1, "apply", net)).contains("unsafe", "north.student, column 2 is no longer name VARCHAR(20)");
        assertThat(run(1, "up", net, "--data", site.data())).contains("unsafe");
        site.client("north").commit(insertStudents(4, 1));
        site.settle();

        PrivateFiles.deleteAll(net.resolve("peers/north"));
        PrivateFiles.deleteAll(net.resolve("mappings"));
        assertThat(run(1, "apply", net)).contains("Removes peers: north", "--drop-rows");
        assertThat(run(1, "up", net, "--data", site.data())).contains("--drop-rows");
        assertThat(run(1, "peer", net, "south", "--data", net.resolveSibling("empty")))
                .contains("cannot listen");
        assertThat(site.students("south")).isEqualTo(4);
        run(0, "apply", net, "--drop-rows");
        site.settle();
        assertThat(site.students("south")).isZero();
        await(
                "north has stopped",
                () -> Files.readString(site.data().resolve("north.log")).contains("is retired"));
    }

    @Test
    void oneCommandMakesALaptopThatRunsFromItsBundle() throws Exception {
        run(0, "sql", net, "north", "INSERT INTO exam (student, course) VALUES (1, 'L1'), (1, 'A1'), (2, 'L1')");
        assertThat(run(1, "laptop", net, "north", "ada", "--where", "exam: cours = 'L1'"))
                .contains("--where", "cours")
                .doesNotContain("ada.map");
        assertThat(run(1, "laptop", net, "north", "ada", "--where", "exam: TRUE), (TRUE"))
                .contains("not a condition");
        assertThat(net.resolve("peers/ada")).doesNotExist();

        Path bundle = net.resolveSibling("bundle");
        run(
                0,
                "laptop",
                net,
                "north",
                "ada",
                "--where",
                "student: id = 1",
                "--where",
                "exam: course LIKE 'L%'",
                "--may-delete",
                "--api",
                "127.0.0.1:" + freePort(),
                "--bundle",
                bundle);
        assertThat(bundle.resolve("secrets").toFile().list()).containsExactly("ada");
        new Site(bundle, site.data()).up("ada");
        site.settle();
        assertThat(site.rows("ada", "SELECT student, course FROM exam")).isEqualTo("[[1,\"L1\"]]");
        assertThat(run(0, "status", bundle)).contains("ada").doesNotContain("no answer");

        run(0, "offline", bundle, "ada");
        run(0, "sql", bundle, "ada", "UPDATE student SET name = 'Ada'; DELETE FROM exam");
        run(0, "online", bundle, "ada");
        site.settle();
        assertThat(site.rows("south", "SELECT name FROM student WHERE id = 1")).isEqualTo("[[\"Ada\"]]");
        assertThat(site.rows("north", "SELECT count(*) FROM exam")).isEqualTo("[[2]]");
    }

    private String apply(String... options) {
        String said = run(
                0, Stream.concat(Stream.of("apply", net), Stream.of(options)).toArray());
        site.settle();
        return said;
    }

    private void replace(String file, String text, String other) throws IOException {
        Files.writeString(net.resolve(file), Files.readString(net.resolve(file)).replace(text, other));
    }
}
