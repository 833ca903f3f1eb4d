package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole peers in this process, seen through their API. */
@Timeout(180)
class RunningPeerTest {
    @TempDir
    Path folder;

    private final Map<String, RunningPeer> peers = new HashMap<>();
    private Network network;
    private PeerClient north;
    private PeerClient south;

    private record Event(String id, String data) {}

    @BeforeEach
    void startBoth() throws Exception {
        network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .students("north", "south")
                .mapping("exams", "south.exam(student: s, course: c) -> north.exam(student: s, course: c)")
                .read();
        north = start("north");
        south = start("south");
    }

    @AfterEach
    void stopAll() throws IOException {
        for (RunningPeer peer : peers.values()) {
            peer.close();
        }
    }

    @Test
    void anEditShowsInTheNeighboursStreamAndThenInItsQueries() throws Exception {
        try (BufferedReader changes = changes(south, null)) {
            String transaction =
                    north.commit(students(7, 1)).path("transaction").asText();
            assertThat(next(changes).data())
                    .isEqualTo("{\"transactions\":[\"" + transaction + "\"],\"changes\":[{\"table\":\"student\","
                            + "\"key\":{\"id\":7},\"row\":{\"id\":7,\"name\":\"student 7\"}}]}");
            assertThat(rows(south, "SELECT id, name FROM student")).isEqualTo("[[7,\"student 7\"]]");
            assertThat(south.why("student", "{\"id\": 7}").toString()).contains(transaction, "north_students_south");
        }
    }

    @Test
    void aRefusedTransactionChangesNothingAndARepeatedOneGetsItsFirstAnswer() throws Exception {
        JsonNode first = north.commit(students(1, 1));
        assertError(() -> north.commit(students(0, 2)), 409, "duplicate_key");
        restart("north");
        assertThat(north.commit(students(1, 1))).isEqualTo(first);
        assertThat(rows(north, "SELECT id FROM student")).isEqualTo("[[1]]");
    }

    @Test
    void aStreamResumesAcrossARestartButNotFromAnEventThatIsNotKept() throws Exception {
        String lastId;
        try (BufferedReader changes = changes(north, null)) {
            north.commit(students(1, 1));
            lastId = next(changes).id();
        }
        north.commit(students(2, 1));
        restart("north");
        try (BufferedReader changes = changes(north, lastId)) {
            north.commit(students(3, 1));
            assertThat(next(changes).data()).contains("student 2");
            assertThat(next(changes).data()).contains("student 3");
        }
        for (String id : List.of(lastId + "00", "abc-1", "nonsense")) {
            assertError(() -> north.changes(id), 410, "gone");
        }
    }

    @Test
    void aReaderThatStallsMissesNothing() throws Exception {
        north.commit(students(0, 1));
        try (BufferedReader changes = changes(north, null)) {
            // Far more than the buffers of the stream and of both sockets hold.
            String course = "x".repeat(200_000);
            for (int i = 0; i < 80; i++) {
                north.commit(
                        ("{\"edits\": [{\"op\": \"insert\", \"table\": \"exam\", \"row\": {\"student\": 0, \"course\": \""
                                        + i + course + "\"}}]}")
                                .getBytes(UTF_8));
            }
            for (int i = 0; i < 80; i++) {
                assertThat(next(changes).data().contains("\"course\":\"" + i + "x"))
                        .as("event %d", i)
                        .isTrue();
            }
        }
    }

    @Test
    void offlineLastsAcrossARestartAndEditsFollowOnceOnline() throws Exception {
        north.setOffline(true);
        north.commit(students(1, 1));
        restart("north");
        Thread.sleep(1500);
        assertThat(north.status().offline()).isTrue();
        assertThat(south.status().links().getFirst().connected()).isFalse();
        assertThat(rows(south, "SELECT id FROM student")).isEqualTo("[]");
        north.setOffline(false);
        await(
                "south has the student",
                () -> rows(south, "SELECT id FROM student").equals("[[1]]"));
    }

    @Test
    void holdsArePaged() throws Exception {
        south.commit(students(1, 5));
        for (int student = 1; student <= 5; student++) {
            south.commit(("{\"edits\": [{\"op\": \"insert\", \"table\": \"exam\", \"row\": {\"student\": " + student
                            + "}}]}")
                    .getBytes(UTF_8));
        }
        await("north holds five", () -> north.status().held() == 5);
        List<Integer> pages = new ArrayList<>();
        List<String> keys = new ArrayList<>();
        String next = null;
        do {
            JsonNode page = north.held(next, 2);
            pages.add(page.path("held").size());
            page.path("held").forEach(hold -> keys.add(hold.path("reason").asText() + " " + hold.at("/key/student")));
            next = page.path("next").textValue();
        } while (next != null);
        assertThat(pages).containsExactly(2, 2, 1);
        assertThat(keys)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 5)
                        .mapToObj(i -> "foreign_key " + i)
                        .toList());
        assertError(() -> north.held("not a cursor", 2), 400, "malformed");
        assertError(() -> north.held(null, 0), 400, "malformed");
    }

    @Test
    void aPeerThatLostItsDiskAnswersOnlyItsStatusUntilItHasRecovered() throws Exception {
        north.commit(students(1, 1));
        await("the log is on two disks", () -> north.status().onOneDisk() == 0);
        peers.remove("north").close();
        peers.remove("south").close();
        PrivateFiles.deleteAll(folder.resolve("data/north"));
        start("north");

        assertThat(north.status().waitingFor()).containsExactly("south");
        assertError(() -> north.commit(students(2, 1)), 503, "recovering");
        assertError(() -> rows(north, "SELECT 1"), 503, "recovering");
        assertError(() -> north.changes(null), 503, "recovering");
        assertError(() -> north.get("/v1/health"), 503, "recovering");

        start("south");
        await("north has recovered", () -> north.status().state().equals("ready"));
        assertThat(rows(north, "SELECT id FROM student")).isEqualTo("[[1]]");
    }

    @Test
    void theStateGoesStraightFromRecoveringToReady() throws Exception {
        peers.remove("north").close();
        south.setOffline(true);
        PrivateFiles.deleteAll(folder.resolve("data/north"));
        start("north");
        List<String> states = new ArrayList<>(List.of(north.status().state()));

        south.setOffline(false);
        while (!states.getLast().equals("ready")) {
            states.add(north.status().state());
        }
        assertThat(states.stream().distinct()).containsExactly("recovering", "ready");
    }

    /** {@code up} gives no extra time to such a peer, but must to one that does not listen yet. */
    @Test
    void aPeerThatRefusesTheTokenIsToldFromOneThatIsNotThere(@TempDir Path copy) throws Exception {
        Path secrets = Files.createDirectories(copy.resolve("secrets/north"));
        Files.copy(folder.resolve("secrets/north/ca.crt"), secrets.resolve("ca.crt"));
        Files.writeString(secrets.resolve("token"), "outdated");
        PeerClient outdated = PeerClient.of(copy, network.peer("north"));

        assertThat(north.refusesToken()).isFalse();
        assertThat(outdated.answers()).isFalse();
        assertThat(outdated.refusesToken()).isTrue();

        peers.remove("north").close();
        assertThat(outdated.refusesToken()).isFalse();
    }

    @Test
    void aSecondCopyOfAPeerDoesNotStart() {
        assertThatThrownBy(() -> RunningPeer.start(folder, network, "north", folder.resolve("other")))
                .hasMessageContaining("cannot listen on 127.0.0.1:");
        assertThat(folder.resolve("other/store")).doesNotExist();
    }

    private PeerClient start(String name) throws Exception {
        peers.put(
                name,
                RunningPeer.start(folder, network, name, folder.resolve("data").resolve(name)));
        return PeerClient.of(folder, network.peer(name));
    }

    private void restart(String name) throws Exception {
        peers.remove(name).close();
        PeerClient client = start(name);
        await(
                name + " is ready",
                () -> client.answers() && client.status().state().equals("ready"));
    }

    private static byte[] students(int firstId, int count) {
        return TestNetwork.insertStudents(firstId, count);
    }

    private static String rows(PeerClient peer, String sql) throws IOException {
        return peer.query(List.of(sql)).at("/0/rows").toString();
    }

    private static BufferedReader changes(PeerClient peer, String lastId) throws IOException {
        return new BufferedReader(new InputStreamReader(peer.changes(lastId), UTF_8));
    }

    private static Event next(BufferedReader changes) throws IOException {
        Event event = block(changes);
        return event.data().isEmpty() ? next(changes) : event;
    }

    /** What comes before the next empty line, which may be an id without data. */
    private static Event block(BufferedReader changes) throws IOException {
        String id = changes.readLine().substring("id: ".length());
        String data = changes.readLine();
        if (data.isEmpty()) {
            return new Event(id, "");
        }
        assertThat(changes.readLine()).isEmpty();
        return new Event(id, data.substring("data: ".length()));
    }

    private static void assertError(ThrowingCallable call, int status, String code) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.status() + " " + error.code()).isEqualTo(status + " " + code));
    }
}
