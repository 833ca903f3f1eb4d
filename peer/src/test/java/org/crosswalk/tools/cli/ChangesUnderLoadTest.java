package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Peer processes go through one change after another while clients edit. North and east feed south, which feeds east too. */
@Timeout(300)
class ChangesUnderLoadTest {
    private static final int EAST = 1_000_000;

    private final Path net;
    private final Site site;
    private final TestNetwork network;

    ChangesUnderLoadTest(@TempDir Path folder) {
        net = folder.resolve("network");
        site = new Site(net, folder.resolve("data"));
        network = new TestNetwork(net);
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void everyRowEndsAsIfTheLastDefinitionHadAlwaysBeenThere() throws Exception {
        network.campus("north").campus("south").campus("east");
        network.students("north", "south").students("east", "south").students("south", "east");
        site.up();
        Clerk north = new Clerk(site.client("north"), 0);
        Clerk east = new Clerk(site.client("east"), EAST);
        awaitNextOf(east, "south");

        // A peer, a mapping and a column are added while east is away, and north's edits reach the new peer.
        run(0, "offline", net, "east");
        network.campus("west")
                .mapping("onward", "south.student(id: s, name: n, year: y) -> west.student(id: s, name: n, year: y)");
        addYear("south");
        addYear("west");
        run(0, "apply", net);
        site.up();
        awaitNextOf(north, "west");
        run(0, "online", net, "east");
        awaitNextOf(east, "west");

        // What is queued for south when its filter is narrowed never gets there.
        site.kill("south");
        int firstQueued = north.students.lastKey() + Clerk.STEP;
        await("rows are queued", () -> north.students.lastKey() > firstQueued + 100);
        network.mapping(
                "north_students_south", "north.student(id: s, name: n), s % 2 = 0 -> south.student(id: s, name: n)");
        run(0, "apply", net, "--drop-rows");
        site.up();
        awaitNextOf(north, "west");
        assertThat(students("south").subMap(firstQueued, EAST).keySet()).allMatch(id -> id % 2 == 0);
        east.stop();

        // East goes for good, with a backlog.
        site.kill("east");
        awaitNextOf(north, "west");
        PrivateFiles.deleteAll(net.resolve("peers/east"));
        Files.delete(net.resolve("mappings/east_students_south.map"));
        Files.delete(net.resolve("mappings/south_students_east.map"));
        run(0, "apply", net, "--drop-rows");
        awaitNextOf(north, "west");
        north.stop();
        site.settle();

        assertThat(students("north")).isEqualTo(north.students);
        for (String peer : List.of("south", "west")) {
            assertThat(students(peer)).isEqualTo(Maps.filterKeys(north.students, id -> id % 2 == 0));
            assertThat(site.rows(peer, "SELECT DISTINCT year FROM student")).isEqualTo("[[7]]");
            assertThat(site.client(peer).get("/v1/held").get("held")).isEmpty();
        }
        assertThat(site.client("south").get("/v1/status").get("links").findValues("backlog"))
                .hasSize(2)
                .allMatch(backlog -> backlog.asInt() == 0);
    }

    /** Waits for a transaction that the clerk has yet to make. No read meanwhile may have it in half. */
    private void awaitNextOf(Clerk clerk, String peer) throws Exception {
        int first = clerk.students.lastKey() / Clerk.STEP * Clerk.STEP + 2 * Clerk.STEP;
        String query = "SELECT count(*) FROM student WHERE id IN (%d, %d)".formatted(first, first + 2);
        await(peer + " has student " + first, () -> {
            String count = site.rows(peer, query);
            assertThat(count).isNotEqualTo("[[1]]");
            return count.equals("[[2]]");
        });
    }

    private void addYear(String peer) throws IOException {
        Path schema = net.resolve("peers/" + peer + "/schema.sql");
        Files.writeString(schema, Files.readString(schema).replace("NOT NULL);", "NOT NULL, year INTEGER DEFAULT 7);"));
    }

    private NavigableMap<Integer, String> students(String peer) throws IOException {
        NavigableMap<Integer, String> found = new TreeMap<>();
        for (JsonNode row :
                site.client(peer).query(List.of("SELECT id, name FROM student")).at("/0/rows")) {
            found.put(row.get(0).asInt(), row.get(1).asText());
        }
        return found;
    }

    /** Never retries. Each transaction enters five students, renames one of the last five, and deletes another. */
    private static final class Clerk implements Callable<Integer> {
        static final int STEP = 10;

        final NavigableMap<Integer, String> students = new ConcurrentSkipListMap<>();

        private final PeerClient peer;
        private final FutureTask<Integer> task = new FutureTask<>(this);
        private int next;
        private volatile boolean isStopped;

        Clerk(PeerClient peer, int first) throws IOException {
            this.peer = peer;
            next = first;
            commit();
            Thread.ofPlatform().daemon().start(task);
        }

        @Override
        public Integer call() throws IOException, InterruptedException {
            while (!isStopped) {
                commit();
                Thread.sleep(40);
            }
            return next;
        }

        void stop() throws Exception {
            isStopped = true;
            assertThat(task.get()).isGreaterThan(students.lastKey());
        }

        private void commit() throws IOException {
            List<String> edits = new ArrayList<>();
            Map<Integer, String> entered = new TreeMap<>();
            for (int id = next; id < next + 5; id++) {
                entered.put(id, "new");
                edits.add("{'op': 'insert', 'table': 'student', 'row': {'id': %d, 'name': 'new'}}".formatted(id));
            }
            int last = next - STEP;
            if (students.containsKey(last)) {
                entered.put(last, "renamed");
                edits.add("{'op': 'update', 'table': 'student', 'key': {'id': %d}, 'set': {'name': 'renamed'}}"
                        .formatted(last));
                edits.add("{'op': 'delete', 'table': 'student', 'key': {'id': %d}}".formatted(last + 4));
            }
            peer.commit(("{'edits': " + edits + "}").replace('\'', '"').getBytes(UTF_8));
            students.putAll(entered);
            students.remove(last + 4);
            next += STEP;
        }
    }
}
