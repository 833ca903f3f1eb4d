package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** The scenarios have every kind of mapping and fault, so they judge history too. */
class ScenarioHistoriesTest {
    /** All of them take two minutes. */
    private static final int ONE_IN = 7;

    @TestFactory
    List<DynamicTest> eachRowsChangesLeadToItsPresent() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        for (Path file : Scenario.filesIn(Path.of("..", "scenarios"))) {
            String name = file.getFileName().toString();
            Scenario scenario = new Scenario(file);
            if (name.hashCode() % ONE_IN == 0
                    && scenario.runsOn(Mode.VIRTUAL_TIME)
                    && scenario.knownGap().isEmpty()) {
                tests.add(DynamicTest.dynamicTest(name, () -> play(scenario)));
            }
        }
        return tests;
    }

    @Test
    void aRowThatShowedIsListedAfterALateEditHasTakenItBack(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("late.scenario"), """
                peer laptop:
                  CREATE TABLE visit (student INTEGER PRIMARY KEY);
                peer home:
                  CREATE TABLE visit (student INTEGER PRIMARY KEY);
                  CREATE TABLE exam (student INTEGER PRIMARY KEY, grade INTEGER);
                peer host:
                  CREATE TABLE exam (student INTEGER PRIMARY KEY, grade INTEGER);
                mapping visits: laptop.visit(student: s) -> home.visit(student: s).
                mapping exams: home.visit(student: s), home.exam(student: s, grade: g) -> host.exam(student: s, grade: g).

                laptop commits: insert visit (7)
                home shows visit: (7)
                laptop goes offline
                laptop commits: delete visit (7)
                home shows visit: (7)
                home commits: insert exam (7, 8)
                host shows exam: (7, 8)
                laptop goes online
                host shows exam: nothing
                """);

        assertThat(entries(play(new Scenario(file)).cluster().host("host").engine(), null, null, null))
                .hasSize(2);
    }

    private static EngineBackend play(Scenario scenario) throws IOException {
        Network network = scenario.virtualNetwork();
        History steps = new History();
        EngineBackend backend = new EngineBackend(network, 0, steps);
        Map<String, Set<List<Object>>> listed = new HashMap<>();
        scenario.play(new Story(network), backend, steps, "seed 0", _ -> {
            requireStillListed(backend, listed);
            return true;
        });
        requireStillListed(backend, listed);
        for (Host host : backend.cluster().hosts()) {
            if (host.isUp() && host.engine().status().state().equals("ready")) {
                check(host.engine(), network.peer(host.name()));
            }
        }
        return backend;
    }

    /** Each insert, delete and value that a peer has ever listed, with its transaction. */
    private static void requireStillListed(EngineBackend backend, Map<String, Set<List<Object>>> listed) {
        for (Host host : backend.cluster().hosts()) {
            if (!host.isUp() || !host.engine().status().state().equals("ready")) {
                listed.remove(host.name());
                continue;
            } else if (!host.engine().status().idle()) {
                // What comes back of a transaction is part of its entry.
                continue;
            }
            Set<List<Object>> now = entries(host.engine(), null, null, null).stream()
                    .flatMap(ScenarioHistoriesTest::facts)
                    .collect(Collectors.toCollection(HashSet::new));
            // What is taken back while a peer recovers cannot be kept.
            List<Object> life = List.of(host.engine().stepSeries());
            now.add(life);
            if (listed.put(host.name(), now) instanceof Set<List<Object>> before && before.contains(life)) {
                assertThat(Sets.difference(before, now))
                        .as("lost at " + host.name())
                        .isEmpty();
            }
        }
    }

    private static Stream<List<Object>> facts(HistoryQuery.Entry entry) {
        List<Value> before = entry.before().row();
        List<Value> after = entry.after().row();
        Stream<Object> given = after == null
                ? Stream.of("deleted")
                : IntStream.range(0, after.size())
                        .filter(c -> after.get(c).isReal()
                                && (before == null || !before.get(c).equals(after.get(c))))
                        .mapToObj(c -> List.of(c, after.get(c)));
        return given.filter(_ -> entry.after().key().stream().allMatch(Value::isReal))
                .map(fact -> List.of(
                        entry.transaction(),
                        entry.after().table().name(),
                        entry.after().key(),
                        fact));
    }

    private static void check(Engine engine, Peer peer) {
        var all = entries(engine, null, null, null);
        for (int i = 0; i < all.size(); i += 1 + all.size() / 5) {
            assertThat(entries(engine, null, null, all.get(i).cursor())).isEqualTo(all.subList(i + 1, all.size()));
        }
        for (Table table : peer.tables().values()) {
            var ofTable = entries(engine, table, null, null);
            assertThat(ofTable)
                    .isEqualTo(all.stream()
                            .filter(entry -> entry.after().table().name().equals(table.name()))
                            .toList());
            Map<List<Value>, List<Value>> rows = new HashMap<>();
            for (var entry : ofTable) {
                assertThat(entry.before().row())
                        .as(
                                "%s.%s%s before %s",
                                peer.name(), table.name(), entry.before().key(), entry.transaction())
                        .isEqualTo(rows.get(entry.before().key()));
                rows.compute(entry.after().key(), (_, _) -> entry.after().row());
            }
            assertThat(rows).as(peer.name() + "." + table.name()).isEqualTo(present(engine, table));
            ofTable.stream()
                    .collect(Collectors.groupingBy(entry -> entry.after().key()))
                    .forEach((key, byTime) ->
                            assertThat(told(entries(engine, table, key, null))).isEqualTo(told(byTime)));
        }
    }

    private static List<String> told(List<HistoryQuery.Entry> entries) {
        return entries.stream()
                .map(entry -> entry.transaction() + " " + entry.before().row() + " to "
                        + entry.after().row())
                .toList();
    }

    private static Map<List<Value>, List<Value>> present(Engine engine, Table table) {
        Map<List<Value>, List<Value>> rows = new HashMap<>();
        for (var page = engine.rows(table, null, 1000);
                !page.isEmpty();
                page = engine.rows(table, page.getLast().key(), 1000)) {
            page.forEach(row -> rows.put(row.key(), row.row()));
        }
        return rows;
    }

    private static List<HistoryQuery.Entry> entries(Engine engine, Table table, List<Value> key, String after) {
        List<HistoryQuery.Entry> all = new ArrayList<>();
        engine.history(new HistoryQuery(table, key, null, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE), after))
                .orElseThrow()
                .forEachRemaining(all::addAll);
        return all;
    }
}
