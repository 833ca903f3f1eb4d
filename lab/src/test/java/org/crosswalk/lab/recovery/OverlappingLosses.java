package org.crosswalk.lab.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.recovery.SheetHistory.Row;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Six campuses and a laptop copy all sheets and their lines to each other, while disks are lost amid other faults. */
final class OverlappingLosses {
    private static final List<String> PEERS = List.of("a", "b", "c", "d", "e", "f", "lap");
    private static final List<String> SHAPES = List.of(
            "a-b b-c c-d d-e e-f f-a b-e a-lap", "a-b b-c c-d d-e e-f a-lap", "a-b b-c c-d d-e e-f f-a d-lap a-lap");
    private static final int EDITS_EVERY_MS = 200;
    private static final int FAULTS_EVERY_MS = 2_500;
    private static final int SHEETS_EACH = 4;
    private static final int LINES = 3;

    private final SplittableRandom random;
    private final SheetHistory history = new SheetHistory();
    private final Cluster cluster;
    private int transactions;

    OverlappingLosses(long seed) {
        random = new SplittableRandom(seed);
        cluster = new Cluster(
                NetworkReader.read(files(SHAPES.get((int) (seed % SHAPES.size())))), seed, Timing.USUAL, history);
        history.nowMs = cluster::nowMs;
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    /** Returns all that was wrong. */
    List<String> play(int seconds) {
        for (int ms = 0; ms < seconds * 1_000; ms += EDITS_EVERY_MS) {
            edit(cluster.host(any(PEERS)));
            cluster.runFor(random.nextInt(EDITS_EVERY_MS));
            if (random.nextInt(FAULTS_EVERY_MS) < EDITS_EVERY_MS) {
                strike(cluster.host(any(PEERS)), any(List.of(500, 3_000, 6_000, 9_000, 14_000)));
            }
            cluster.runFor(random.nextInt(EDITS_EVERY_MS));
        }
        cluster.runFor(20_000);
        cluster.runUntilQuiet();
        for (Host host : cluster.hosts()) {
            history.requireLatest(host.name(), host.read());
            host.engine().held(null, 1).forEach(hold -> history.breaches.add(host.name() + " holds " + hold.message()));
        }
        return history.breaches;
    }

    private static boolean isReady(Host host) {
        return host.isUp() && host.engine().status().state().equals("ready");
    }

    private void strike(Host victim, int ms) {
        String name = victim.name();
        String other = any(List.copyOf(victim.neighbours()));
        switch (random.nextInt(8)) {
            case 0 -> mute(name, other, ms);
            case 1 -> cut(name, other, ms);
            case 2 -> isolate(victim, ms);
            case 3 -> {
                victim.kill();
                cluster.after(ms, victim::start);
            }
            case 4 -> {
                wipe(victim);
                cluster.after(random.nextInt(500), () -> isolate(victim, ms));
            }
            case 5 -> List.of(victim, cluster.host(other)).forEach(this::wipe);
            default -> wipe(victim);
        }
    }

    private void mute(String from, String to, int ms) {
        cluster.setCut(from, to, true);
        cluster.after(ms, () -> cluster.setCut(from, to, false));
    }

    private void cut(String one, String other, int ms) {
        mute(one, other, ms);
        mute(other, one, ms);
    }

    private void isolate(Host host, int ms) {
        host.neighbours().forEach(other -> cut(host.name(), other, ms));
    }

    /** Unless it has a transaction that no other disk has. */
    private void wipe(Host victim) {
        Set<Tau> nowhereElse = onDisk(victim);
        cluster.hosts().stream().filter(host -> host != victim).forEach(host -> nowhereElse.removeAll(onDisk(host)));
        if (nowhereElse.isEmpty()) {

            victim.wipe();
            victim.start();
        }
    }

    private static Set<Tau> onDisk(Host host) {
        Set<Tau> stamps = new HashSet<>(Log.depositsOn(host.disk()));
        stamps.addAll(Log.on(host.disk()).keySet());
        return stamps;
    }

    /** Enters, edits or deletes a sheet with some of its lines. A row ends with the transactions that entered it and last wrote it. */
    private void edit(Host host) {
        if (!isReady(host)) {
            return;
        }
        int id = PEERS.indexOf(host.name()) * 10 + random.nextInt(SHEETS_EACH);
        Row sheet = new Row("sheet", numbers(id));
        boolean deletesAll = !history.latest(sheet).isEmpty() && random.nextInt(5) == 0;
        transactions++;
        Map<Row, List<Value>> writes = new LinkedHashMap<>();
        if (deletesAll || history.latest(sheet).isEmpty() || random.nextBoolean()) {
            writes.put(sheet, deletesAll ? List.of() : written(sheet));
        }
        for (int n = 0; n < LINES; n++) {
            Row line = new Row("line", numbers(id, n));
            if (!history.latest(line).isEmpty() && (deletesAll || random.nextInt(5) == 0)) {
                writes.put(line, List.of());
            } else if (!deletesAll && (writes.isEmpty() || random.nextBoolean())) {
                writes.put(line, written(line));
            }
        }
        List<Edit> edits = new ArrayList<>();
        writes.forEach((row, values) -> edits.add(edit(host, row, values)));
        history.note(writes);
        Outcome outcome = cluster.commit(host.name(), null, edits);
        if (!(outcome instanceof Outcome.Committed)) {
            history.breaches.add(host.name() + " answers " + outcome);
        }
    }

    private List<Value> written(Row row) {
        List<Value> before = history.latest(row);
        List<Value> values = new ArrayList<>(row.key());
        values.add(before.isEmpty() ? new Value.Int(transactions) : before.get(values.size()));
        values.add(new Value.Int(transactions));
        return values;
    }

    private Edit edit(Host host, Row row, List<Value> values) {
        Table table = requireNonNull(host.tables().peer().tables().get(row.table()));
        if (values.isEmpty()) {
            return new Edit.Delete(table, row.key());
        } else if (!history.latest(row).isEmpty()) {
            return new Edit.Update(table, row.key(), Map.of(values.size() - 1, values.getLast()));
        }
        Map<Integer, Value> cells = new HashMap<>();
        values.forEach(value -> cells.put(cells.size(), value));
        return new Edit.Insert(table, cells);
    }

    private static List<Value> numbers(int... numbers) {
        return Arrays.stream(numbers).<Value>mapToObj(Value.Int::new).toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Map<String, String> files(String shape) {
        Map<String, String> files = new HashMap<>();
        for (String peer : PEERS) {
            files.put("peers/" + peer + "/schema.sql", """
                    CREATE TABLE sheet (id INTEGER PRIMARY KEY, born INTEGER NOT NULL, v INTEGER NOT NULL);
                    CREATE TABLE line (
                        id INTEGER REFERENCES sheet, n INTEGER, born INTEGER NOT NULL, v INTEGER NOT NULL, PRIMARY KEY (id, n));
                    """);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"%s:1\"\n".formatted(peer) + (peer.equals("lap") ? "" : "link = \"%s:2\"".formatted(peer)));
        }
        for (String link : Splitter.on(' ').split(shape)) {
            List<String> ends = Splitter.on('-').splitToList(link);
            for (List<String> way : List.of(ends, ends.reversed())) {
                files.put("mappings/%s_%s.map".formatted(way.getFirst(), way.getLast()), """
                        mapping sheets_%1$s_%2$s: %1$s.sheet(id: i, born: b, v: v) -> %2$s.sheet(id: i, born: b, v: v).
                        mapping lines_%1$s_%2$s: %1$s.line(id: i, n: n, born: b, v: v) -> %2$s.line(id: i, n: n, born: b, v: v).
                        """.formatted(
                                way.getFirst(), way.getLast()));
            }
        }
        return files;
    }
}
