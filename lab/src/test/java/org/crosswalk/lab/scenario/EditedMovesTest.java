package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South has moved north's exam. Whatever has happened to it since, north's tables stay as they are when it stops sending to south. */
class EditedMovesTest {
    private static final String STORY = """
            peer north: CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
              CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
            peer south: CREATE TABLE student (id INTEGER PRIMARY KEY, no TEXT NOT NULL UNIQUE, name TEXT);
              CREATE TABLE exam (student INTEGER REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
            trust at north: accept_deletes = ["south"]
            mapping students_out: north.student(no: s, name: n) -> south.student(id: i, no: s, name: n).
            mapping exams_out: north.exam(student: s, course: k, grade: g) -> south.student(id: i, no: s), south.exam(student: i, course: k, grade: g).
            mapping students_back: south.student(no: s, name: n) -> north.student(no: s, name: n).
            mapping exams_back: south.student(id: i, no: s), south.exam(student: i, course: k, grade: g) -> north.exam(student: s, course: k, grade: g).
            north commits: insert student ('R1', 'Ada'); insert exam ('R1', 'LAW', 7)
            south shows student: (?ada, 'R1', 'Ada')
            south commits: update exam (?ada, 'LAW') set (course: 'ART')
            things settle
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "things settle",
                "north commits: update exam ('R1', 'ART') set (grade: 9)",
                "south commits: update exam (?ada, 'ART') set (grade: 9)",
                "south commits: update student (?ada) set (no: 'R2')",
                "north commits: update student ('R1') set (no: 'R2')",
                "south commits: update exam (?ada, 'ART') set (course: 'BIO')",
                "north commits: update exam ('R1', 'ART') set (course: 'BIO')",
                "south commits: update student (?ada) set (id: 5)",
                "south commits: delete exam (?ada, 'ART')"
            })
    void theyStay(String sentence) throws IOException {
        Scenario scenario = new Scenario(
                Path.of("moved"), (STORY + sentence + "\nthings settle").lines().toList());
        Network network = scenario.virtualNetwork();
        History history = new History();
        EngineBackend backend = new EngineBackend(network, 0, history);
        scenario.play(new Story(network), backend, history, "before the drop", _ -> true);
        requireThatNorthKeepsAll(network, backend);
    }

    static List<Path> recordings() throws IOException {
        return Recording.filesIn(Path.of("src/test/resources/upgrades/518cc288/moves"));
    }

    /** These are the same stories on that release, which logged a move as a delete and an insert. */
    @ParameterizedTest
    @MethodSource("recordings")
    void alsoAfterAnUpgradeFromFormat17(Path file) throws IOException {
        Recording recording = Recording.read(file);
        Scenario scenario = new Scenario(file, recording.text());
        Network network = scenario.virtualNetwork();
        var playing = new UpgradePoint(scenario, network, recording.points().getLast(), UpgradePoint.Moment.AT_REST);
        playing.play();
        requireThatNorthKeepsAll(network, playing.backend());
    }

    private static void requireThatNorthKeepsAll(Network network, EngineBackend backend) {
        List<String> before = atNorth(backend);
        Cluster cluster = backend.cluster();
        Network next = new Network(
                network.peers(),
                network.mappings().stream()
                        .filter(mapping -> mapping.source().equals("south"))
                        .toList());
        cluster.hosts().forEach(host -> host.redefine(next));
        cluster.startAll();
        assertThat(atNorth(backend)).isEqualTo(before);

        for (Host host : cluster.hosts()) {
            host.wipe();
            host.start();
            assertThat(atNorth(backend)).isEqualTo(before);
        }
    }

    private static List<String> atNorth(EngineBackend backend) {
        backend.cluster().runUntilQuiet();
        return Contents.of(backend).lines().stream()
                .filter(line -> line.startsWith("north"))
                .toList();
    }
}
