package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/**
 * The changes that lead from the bases to some relations. They are one part if a transaction of the peer's can have that many, and
 * otherwise small parts in an order that foreign keys allow.
 */
final class Differences {
    /** The peer commits fewer than 2,048 rows in one turn. */
    private static final int ROWS_A_PART = 2_000;

    interface Reader {
        void read(List<RowChange> part) throws SQLException, IOException;
    }

    /** A reference to a table that comes later, or to its own, is set when all rows are there. */
    private enum Pass {
        DELETES,
        ROWS,
        LATE_REFERENCES
    }

    private final Session session;
    private final List<SharedTable> tables;
    private final Function<SharedTable, String> relation;
    private final Reader reader;
    private final List<RowChange> waiting = new ArrayList<>();
    private final int rowsOfAPart;
    private double room;
    private long done;
    private int parts;

    Differences(Session session, Installation installation, Function<SharedTable, String> relation, Reader reader) {
        this.session = session;
        this.tables = List.copyOf(installation.tables().values());
        this.relation = relation;
        this.reader = reader;
        room = installation.mostRows();
        rowsOfAPart = Math.min(ROWS_A_PART, installation.mostRows());
    }

    /** Gives the number of parts. */
    int read(String activity, Reporter reporter) throws SQLException, IOException {
        Map<SharedTable, Long> deletes = count(Pass.DELETES, tables.reversed());
        Map<SharedTable, Long> others = count(Pass.ROWS, tables);
        long total = Stream.concat(deletes.values().stream(), others.values().stream())
                .mapToLong(Long::longValue)
                .sum();
        for (Pass pass : Pass.values()) {
            for (SharedTable shared : (pass == Pass.DELETES ? deletes : others).keySet()) {
                List<Integer> late = lateColumns(shared);
                if (pass != Pass.LATE_REFERENCES || !late.isEmpty()) {
                    read(pass, shared, late, () -> reporter.progress(activity, done, total));
                }
            }
        }
        if (!waiting.isEmpty()) {
            reader.read(waiting);
            parts++;
        }
        return parts;
    }

    /** Leaves out the tables with no differences. */
    private Map<SharedTable, Long> count(Pass pass, List<SharedTable> inOrder) throws SQLException {
        Map<SharedTable, Long> counts = new LinkedHashMap<>();
        for (SharedTable shared : inOrder) {
            counts.put(
                    shared,
                    Long.valueOf(session.texts("SELECT count(*) " + from(pass, shared))
                            .getFirst()));
        }
        return Maps.filterValues(counts, count -> count > 0);
    }

    private String from(Pass pass, SharedTable shared) {
        return pass == Pass.DELETES
                ? "FROM %s v LEFT JOIN %s t ON %s WHERE %s"
                        .formatted(
                                shared.base(),
                                relation.apply(shared),
                                shared.sameKey(),
                                shared.each(shared.key(), "t.# IS NULL", " AND "))
                : "FROM %s v RIGHT JOIN %s t ON %s WHERE ROW(%s)::text <> ROW(%s)::text"
                        .formatted(
                                shared.base(),
                                relation.apply(shared),
                                shared.sameKey(),
                                shared.each(shared.all(), "v.#", ", "),
                                shared.each(shared.all(), "t.#", ", "));
    }

    private List<Integer> lateColumns(SharedTable shared) {
        List<String> later = Lists.transform(
                tables.subList(tables.indexOf(shared), tables.size()),
                other -> other.table().name());
        return shared.table().foreignKeys().stream()
                .filter(key -> later.contains(key.parent()))
                .flatMap(key -> key.columns().stream())
                .filter(column -> !shared.table().columns().get(column).notNull())
                .toList();
    }

    private void read(Pass pass, SharedTable shared, List<Integer> late, Runnable progress)
            throws SQLException, IOException {
        String query = "SELECT %s, %s %s ORDER BY %s"
                .formatted(
                        shared.each(shared.all(), "v.#", ", "),
                        shared.each(shared.all(), "t.#", ", "),
                        from(pass, shared),
                        shared.each(shared.key(), pass == Pass.DELETES ? "v.# DESC" : "t.#", ", "));
        try (ResultSet rows = session.open(query)) {
            while (rows.next()) {
                List<Value> before = shared.row(rows, 0);
                List<Value> after = shared.row(rows, shared.columns().size());
                List<Value> between = after == null ? null : new ArrayList<>(after);
                if (between != null) {
                    late.forEach(column -> between.set(column, before == null ? Value.NULL : before.get(column)));
                }
                RowKey key = shared.keyOf(Objects.requireNonNull(after == null ? before : after));
                add(
                        pass == Pass.LATE_REFERENCES
                                ? new RowChange(shared, key, between, after)
                                : new RowChange(shared, key, before, between));
                done += pass == Pass.LATE_REFERENCES ? 0 : 1;
                progress.run();
            }
        }
    }

    private void add(RowChange change) throws SQLException, IOException {
        if (!change.isEmpty()) {
            waiting.add(change);
            room -= Math.max(RowChange.weight(change.before()), RowChange.weight(change.after()));
        }
        if (room < 0) {
            for (List<RowChange> part : Lists.partition(waiting, rowsOfAPart)) {
                reader.read(part);
                parts++;
            }
            waiting.clear();
            room = rowsOfAPart - 1;
        }
    }
}
