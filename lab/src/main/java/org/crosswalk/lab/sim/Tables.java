package org.crosswalk.lab.sim;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A reader's copy of one peer's visible rows, kept up by applying its steps. */
public final class Tables {
    private static final int PAGE_ROWS = 500;

    private final Peer peer;
    private final Map<String, Map<List<Value>, List<Value>>> rows = new HashMap<>();

    public Tables(Peer peer) {
        this.peer = peer;
    }

    /** What the engine has now, including steps that it has not yet published. */
    public static Tables readFrom(Engine engine, Peer peer) {
        Tables tables = new Tables(peer);
        for (Table table : peer.tables().values()) {
            List<Step.Change> page = engine.rows(table, null, PAGE_ROWS);
            while (!page.isEmpty()) {
                tables.apply(page);
                page = engine.rows(table, page.getLast().key(), PAGE_ROWS);
            }
        }
        return tables;
    }

    public Peer peer() {
        return peer;
    }

    public Tables copy() {
        Tables copy = new Tables(peer);
        rows.forEach((table, byKey) -> copy.rows.put(table, new LinkedHashMap<>(byKey)));
        return copy;
    }

    /** No step tells a reader that old rows have the default of a new column. */
    Tables copyFor(Peer definition) {
        Tables copy = new Tables(definition);
        definition
                .tables()
                .forEach((name, table) ->
                        rows(name).forEach((key, row) -> copy.apply(List.of(new Step.Change(table, key, row)))));
        return copy;
    }

    /** A table's rows by key. */
    public Map<List<Value>, List<Value>> rows(String table) {
        return Collections.unmodifiableMap(rows.getOrDefault(table, Map.of()));
    }

    public void apply(List<Step.Change> changes) {
        for (Step.Change change : changes) {
            var table = rows.computeIfAbsent(change.table().name(), _ -> new LinkedHashMap<>());
            List<Value> row = change.row();
            if (row == null) {
                table.remove(change.key());
            } else {
                table.put(change.key(), row);
            }
        }
    }

    /** Fails unless this copy, which was built from steps, equals what a direct read gave. */
    public void requireSameAs(Tables read) {
        for (String table : peer.tables().keySet()) {
            if (!rows(table).equals(read.rows(table))) {
                throw new AssertionError("%s.%s: the steps add up to %s, but a read gives %s"
                        .formatted(
                                peer.name(),
                                table,
                                rows(table).values(),
                                read.rows(table).values()));
            }
        }
    }
}
