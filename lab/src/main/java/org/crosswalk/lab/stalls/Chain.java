package org.crosswalk.lab.stalls;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.crosswalk.lab.process.Api;
import org.crosswalk.lab.process.Fleet;
import org.crosswalk.lab.process.Follower;
import org.crosswalk.lab.process.Ports;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/** Peers in a row. In the usual four, exams travel with their courses, and a release makes a result of each exam at the peer that it names. */
final class Chain implements AutoCloseable {
    static final List<String> PEERS = List.of("side", "origin", "relay", "far");

    private static final String SCHEMA = """
            CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER NOT NULL REFERENCES course,
                               grade INTEGER CHECK (grade < 100), remark TEXT);
            CREATE TABLE release (peer INTEGER PRIMARY KEY, factor INTEGER);
            CREATE TABLE result (peer INTEGER, exam INTEGER, points INTEGER, PRIMARY KEY (peer, exam));
            CREATE TABLE memo (id INTEGER PRIMARY KEY);
            """;
    private static final String MAPPINGS = """
            mapping FROM_exams: FROM.exam(id: i, course: c, grade: g, remark: r), FROM.course(code: c, credits: k)
              -> TO.exam(id: i, course: c, grade: g, remark: r), TO.course(code: c, credits: k).
            mapping FROM_releases: FROM.release(peer: p, factor: f) -> TO.release(peer: p, factor: f).
            mapping FROM_results: FROM.result(peer: p, exam: i, points: n) -> TO.result(peer: p, exam: i, points: n).
            mapping FROM_released: FROM.release(peer: INDEX, factor: f), FROM.exam(id: i, grade: g)
              -> TO.result(peer: INDEX, exam: i, points: g * f).
            """;

    private final Fleet fleet;

    Chain() throws IOException {
        this(PEERS, SCHEMA, _ -> MAPPINGS);
    }

    /** The mappings of each hop, counted from 0, lead from FROM to TO. */
    Chain(List<String> peers, String schema, IntFunction<String> mappings) throws IOException {
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < peers.size(); i++) {
            String peer = peers.get(i);
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(Ports.free(), Ports.free()));
            if (i + 1 < peers.size()) {
                files.put(
                        "mappings/" + peer + ".map",
                        mappings.apply(i)
                                .replace("FROM", peer)
                                .replace("TO", peers.get(i + 1))
                                .replace("INDEX", String.valueOf(i)));
            }
        }
        fleet = new Fleet(files, new Follower.Listener() {
            @Override
            public void startedOver(String peer, Tables tables) {}

            @Override
            public void stepped(String peer, Step step) {}
        });
        fleet.start(peers);
    }

    Api api(String peer) {
        return fleet.machine(peer).api();
    }

    /** All peers have the same tables, so any can commit it. The values are numbers or texts. */
    Edit upsert(String table, Object... values) {
        Map<Integer, Value> cells = new HashMap<>();
        for (Object value : values) {
            cells.put(
                    cells.size(),
                    value instanceof Integer number ? new Value.Int(number) : new Value.Text(value.toString()));
        }
        return new Edit.Upsert(
                requireNonNull(fleet.network().peer("origin").tables().get(table)), cells);
    }

    void commit(String peer, List<Edit> edits) throws IOException {
        Outcome outcome = api(peer).commit(null, edits);
        if (!(outcome instanceof Outcome.Committed)) {
            throw new IOException(peer + " answered " + outcome);
        }
    }

    long number(String peer, String sql) throws IOException {
        return api(peer).query(sql).getFirst().getFirst() instanceof Value.Decimal number
                ? number.value().longValue()
                : 0;
    }

    @Override
    public void close() throws IOException {
        fleet.close();
    }
}
