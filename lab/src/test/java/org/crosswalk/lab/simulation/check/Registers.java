package org.crosswalk.lab.simulation.check;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** North's exams go to west, which wants grades below 10 and each seat once. */
public final class Registers {
    public final Network network = NetworkReader.read(Map.of(
            "peers/north/peer.toml", "api = 'north:7001'\nlink = 'north:8001'",
            "peers/west/peer.toml", "api = 'west:7001'\nlink = 'west:8001'",
            "peers/north/schema.sql", "CREATE TABLE exam (id INT PRIMARY KEY, seat INT, grade INT);",
            "peers/west/schema.sql",
                    "CREATE TABLE exam (id INT PRIMARY KEY, seat INT UNIQUE, grade INT CHECK (grade < 10));",
            "mappings/all.map",
                    "mapping m: north.exam(id: i, seat: s, grade: g) -> west.exam(id: i, seat: s, grade: g)."));
    public final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    public Registers() {
        cluster.startAll();
    }

    /** North enters or changes exams, each given as id, seat and grade, in one transaction. Returns its id once all is quiet. */
    public String enter(int... cells) {
        Table exam = network.peer("north").tables().get("exam");
        List<Edit> edits = rows(cells).stream()
                .<Edit>map(row -> new Edit.Upsert(exam, Map.of(0, row.get(0), 1, row.get(1), 2, row.get(2))))
                .toList();
        Outcome outcome = cluster.commit("north", null, edits);
        cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    /** West's tables, had they just these exams. */
    public Tables west(int... cells) {
        Table exam = network.peer("west").tables().get("exam");
        Tables tables = new Tables(network.peer("west"));
        tables.apply(rows(cells).stream()
                .map(row -> new Step.Change(exam, row.subList(0, 1), row))
                .toList());
        return tables;
    }

    public Log log() {
        return Log.of(network, cluster);
    }

    private static List<List<Value>> rows(int... cells) {
        return Lists.partition(
                Arrays.stream(cells).<Value>mapToObj(Value.Int::new).toList(), 3);
    }
}
