package org.crosswalk.lab.serial;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** All that a quiet peer tells its clients, a fact to a line. */
final class Answers {
    private static final HistoryQuery ALL =
            new HistoryQuery(null, null, null, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE), null);

    private Answers() {}

    static Set<String> tables(Host host) {
        Set<String> facts = new TreeSet<>(Contrast.rows(host.read()));
        Scene.holds(host.engine()).forEach(hold -> facts.add("holds " + hold.transaction()));
        return facts;
    }

    static Set<String> status(Host host) {
        Status status = host.engine().status();
        return Set.of(
                status.state(),
                status.held() + " held",
                status.placeholders() + " placeholders",
                status.collisions().count() + " collisions",
                status.orphans().count() + " orphans",
                "stopped " + status.stopped());
    }

    static Set<String> history(Host host) {
        Set<String> facts = new TreeSet<>();
        host.engine()
                .history(ALL)
                .orElseThrow()
                .forEachRemaining(page -> page.forEach(entry -> facts.add("%s: %s%s to %s"
                        .formatted(
                                entry.transaction(),
                                entry.after().table().name(),
                                Contrast.row(entry.before().row()),
                                Contrast.row(entry.after().row())))));
        return facts;
    }

    /** Without the witnesses, which only name rows for further questions. */
    static Set<String> why(Host host) {
        Set<String> facts = new TreeSet<>();
        Tables tables = host.read();
        for (Table table : tables.peer().tables().values()) {
            for (List<Value> key : tables.rows(table.name()).keySet()) {
                Explanation why = host.engine().why(table, key);
                String row = table.name() + Contrast.row(key);
                why.existence().forEach(source -> facts.add(row + text(source)));
                why.cells()
                        .forEach(cell ->
                                cell.sources().forEach(source -> facts.add(row + cell.column() + text(source))));
            }
        }
        return facts;
    }

    private static String text(Explanation.Source source) {
        return " %s of %s by %s is %s"
                .formatted(
                        Values.text(source.value()),
                        source.transaction(),
                        source.route(),
                        source.fate().state());
    }
}
